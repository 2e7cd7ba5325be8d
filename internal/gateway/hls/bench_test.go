package hls

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

type discard http.Header

func (d discard) Header() http.Header       { return http.Header(d) }
func (discard) Write(p []byte) (int, error) { return len(p), nil }
func (discard) WriteHeader(int)             {}

// With -cpu 1, these are reads per core. The playlist group is left out.
func BenchmarkPlaylistRead(b *testing.B) {
	const path = "/hls/news/720p.m3u8?_HLS_msn=1005"
	o := newOrigin()
	o.show(playview.View{First: 1000, Entries: o.entries(1000, 6)})
	request := httptest.NewRequest(http.MethodGet, path, nil)
	views := [2]playview.View{*o.view, *o.view}
	run := func(name string, read func(n int)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for n := 0; b.Loop(); n++ {
				read(n)
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reads/s")
		})
	}
	run("rendered before", func(int) { o.handler.ServeHTTP(discard{}, request) })
	run("rendered anew", func(n int) {
		o.view = &views[n%2]
		o.handler.ServeHTTP(discard{}, request)
	})

	server := httptest.NewServer(o.handler)
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(b, err)
	defer conn.Close()
	reader, body := bufio.NewReader(conn), make([]byte, o.get("720p.m3u8").Body.Len())
	run("over HTTP with its client", func(int) {
		_, err := io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: gateway\r\n\r\n")
		for line := []byte(nil); err == nil && !bytes.Equal(line, []byte("\r\n")); {
			line, err = reader.ReadSlice('\n')
		}
		if err == nil {
			_, err = io.ReadFull(reader, body)
		}
		if err != nil {
			b.Fatal(err)
		}
	})
}
