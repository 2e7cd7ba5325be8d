package crash_test

import (
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/tombola-live/tombola/internal/process/crash"
)

func plantedBug() { panic("planted") }

func handler(do func()) http.Handler {
	return http.HandlerFunc(func(http.ResponseWriter, *http.Request) { do() })
}

// get makes one request of a server with that handler.
func get(h http.Handler, options ...func(*httptest.Server)) error {
	server := httptest.NewUnstartedServer(h)
	server.Config.ErrorLog = crash.ServerLog()
	for _, option := range options {
		option(server)
	}
	server.StartTLS()
	defer server.Close()
	response, err := server.Client().Get(server.URL + "/x")
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func http2(s *httptest.Server) { s.EnableHTTP2 = true }

// This also holds the libraries to the wording that ServerLog knows.
func TestAPanicEndsTheProcessWithItsStack(t *testing.T) {
	places := map[string]func(){
		"http":  func() { _ = get(handler(plantedBug)) },
		"http2": func() { _ = get(handler(plantedBug), http2) },
		"hook": func() {
			_ = get(handler(func() {}), func(s *httptest.Server) {
				s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
					if state == http.StateActive {
						plantedBug()
					}
				}
			})
		},
		"collector": func() {
			registry := prometheus.NewRegistry()
			registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "x"}, func() float64 { plantedBug(); return 0 }))
			_ = get(promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorLog: crash.ServerLog()}))
		},
		"errgroup": func() {
			var group errgroup.Group
			group.Go(func() error { plantedBug(); return nil })
			<-t.Context().Done()
		},
		"singleflight": func() {
			<-new(singleflight.Group).DoChan("", func() (any, error) { plantedBug(); return 0, nil })
		},
		"behind a held lock": func() {
			var mu sync.Mutex
			defer mu.Lock()
			defer crash.OnPanic()
			mu.Lock()
			plantedBug()
		},
		"called by a parser": func() {
			_ = crash.Contain(func() error { defer crash.OnPanic(); plantedBug(); return nil })
		},
	}
	if place, ok := places[os.Getenv("PANIC_IN")]; ok {
		place()
		// An HTTP/2 server resets the stream before it logs the panic, so the client can be done first.
		time.Sleep(30 * time.Second)
		return
	}
	for name := range places {
		var stderr strings.Builder
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name(), "-test.timeout", "1m")
		cmd.Env, cmd.Stderr = append(os.Environ(), "PANIC_IN="+name), &stderr
		require.Error(t, cmd.Run(), name)
		assert.Equal(t, crash.ExitCode, cmd.ProcessState.ExitCode(), name)
		assert.Regexp(t, `(?s)^panic: [^\n]*planted.*crash_test.plantedBug`, stderr.String(), name)
	}
}

func TestAnAbortedHandlerEndsOnlyItsRequest(t *testing.T) {
	abort := handler(func() { panic(http.ErrAbortHandler) })
	require.Error(t, get(abort))
	require.Error(t, get(abort, http2))
}

func TestAPeerCannotPassOffItsTextAsAPanic(t *testing.T) {
	require.NoError(t, crash.ServerLog().Output(0, fmt.Sprintf("http2: error reading preface from client: %s", "\nhttp: panic serving")))
}

func TestAParsersPanicIsAnError(t *testing.T) {
	require.ErrorIs(t, crash.Contain(func() error { plantedBug(); return nil }), crash.ErrParser)
	require.ErrorIs(t, crash.Contain(func() error { return fs.ErrInvalid }), fs.ErrInvalid)
}

func TestNothingElseRecovers(t *testing.T) {
	// The simulator reports a panic as a failed run. The disk's code makes Pebble's into an error, on which the node stops.
	exempt := []string{"crash.go", "sim.go", "failure.go"}
	require.NoError(t, filepath.WalkDir("../../..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || slices.Contains(exempt, entry.Name()) {
			return err
		}
		data, err := os.ReadFile(path)
		source := string(data)
		assert.Zero(t, strings.Count(source, "recover()"), "%s must use package crash", path)
		servers := 0
		for _, server := range []string{"http.Server{", "http.Serve(", "http.ListenAndServe", "promhttp.Handler"} {
			servers += strings.Count(source, server) - strings.Count(source, server+"Opts")
		}
		assert.GreaterOrEqual(t, strings.Count(source, "crash.ServerLog()"), servers, "each server in %s needs crash.ServerLog as its ErrorLog", path)
		return err
	}))
}
