package lab

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/s3server"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

// A slow store takes slowWrite longer for each write, and a tenth of that for each read.
const slowWrite = 8 * time.Second

// A store is the recorders': the cluster's folder, or an S3 server behind a proxy that makes its faults.
type store struct {
	location string
	key      recording.Credentials
	fault    atomic.Pointer[scenario.Action]
	close    func()
}

// openStore gives the recorders the store that the plan asks for.
func (h *Host) openStore(ctx context.Context) error {
	if len(h.Cluster.Recorders) == 0 {
		return nil
	}
	folder := h.Cluster.Recordings()
	h.store = &store{location: folder, close: func() {}}
	if h.Plan.Network.Store != scenario.S3 {
		return nil
	}
	server, err := s3server.Start(ctx, folder)
	if err != nil {
		return err
	}
	target, _ := url.Parse(server.Endpoint)
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy := httptest.NewServer(h.store.withFaults(forward))
	h.store.location, h.store.key = s3server.URL(proxy.URL), s3server.Key
	h.store.close = func() { proxy.CloseClientConnections(); proxy.Close(); server.Stop() }
	for _, n := range h.Cluster.Recorders {
		settings := cluster.Settings{"store": h.store.location, "access_key": h.store.key.AccessKey, "secret_key": h.store.key.SecretKey}
		maps.Copy(settings, n.Settings)
		n.Settings = settings
		err = errors.Join(err, n.WriteConfig())
	}
	return err
}

func (h *Host) closeStore() {
	if h.store != nil {
		h.store.close()
	}
}

func (s *store) withFaults(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch fault := s.fault.Load(); {
		case fault == nil:
		case *fault == scenario.Kill:
			panic(http.ErrAbortHandler)
		case *fault == scenario.Slow && r.Method == http.MethodPut:
			pace.Sleep(r.Context(), slowWrite)
		case *fault == scenario.Slow:
			pace.Sleep(r.Context(), slowWrite/10)
		case rand.IntN(2) == 0: // Half of the requests fail, and half of those take effect all the same.
			if rand.IntN(2) == 0 {
				next.ServeHTTP(httptest.NewRecorder(), r)
			}
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// breakStore makes one of the store's faults. A folder has only one, which is to be gone.
func (h *Host) breakStore(ctx context.Context, f scenario.Fault) (err error) {
	e := &record.Fault{Node: scenario.Store, Do: string(f.Do), Began: h.clock.Now()}
	slog.Info("fault", "do", f.Do, "node", e.Node, "at", e.Began.Round(time.Millisecond), "for", f.For.Round(time.Millisecond))
	if s := h.store; h.Plan.Network.Store == scenario.S3 {
		s.fault.Store(&f.Do)
		h.clock.Sleep(ctx, e.Began+f.For)
		s.fault.CompareAndSwap(&f.Do, nil)
	} else if err = os.Rename(s.location, s.location+".away"); err == nil {
		h.clock.Sleep(ctx, e.Began+f.For)
		err = os.Rename(s.location+".away", s.location)
	}
	e.Ended = h.clock.Now()
	h.record.Write(e)
	return err
}
