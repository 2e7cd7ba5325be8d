package ingest_test

import (
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

func TestSRTCallersStayWithTheListenerThatHandsOverItsPort(t *testing.T) {
	t.Parallel()
	path, _ := samples.Named("hevc.ts").Make(t)
	for dial, listen := range map[string]string{"127.0.0.1": "127.0.0.1", "127.0.0.2": "0.0.0.0", "127.0.0.3": "", "127.0.0.4": "::"} {
		t.Run("listening on "+listen, func(t *testing.T) {
			t.Parallel()
			port, state := "0", ""
			var pipelines []*pipeline
			var encoders []*exec.Cmd
			for finish := func(bool) {}; len(pipelines) < 3; {
				listener, err := srt.ListenAfter(net.JoinHostPort(listen, port), state)
				require.NoError(t, err)
				finish(true)
				_, port, _ = net.SplitHostPort(listener.Addr().String())
				p := new(pipeline)
				go srt.Serve(t.Context(), ingest.NewServer(p), listener) //nolint:errcheck // It ends with the test.
				encoder := exec.CommandContext(t.Context(), "ffmpeg", "-re", "-i", path, "-c", "copy", "-f", "mpegts", srt.URL(net.JoinHostPort(dial, port), key))
				require.NoError(t, encoder.Start())
				pipelines, encoders = append(pipelines, p), append(encoders, encoder)
				await(t, "the broadcast", func() bool { p.mu.Lock(); defer p.mu.Unlock(); return p.current.Number > 0 })

				_, finish, err = listener.PrepareHandOver()
				require.NoError(t, err)
				finish(false)
				_, err = srt.Listen(net.JoinHostPort(listen, port))
				require.ErrorContains(t, err, "in use", "only a successor may bind the port")
				state, finish, err = listener.PrepareHandOver()
				require.NoError(t, err)
				if len(pipelines) == 3 {
					finish(true) // Its successor has died at once.
				}
			}
			for i, p := range pipelines {
				require.NoError(t, encoders[i].Wait())
				await(t, "the end", p.ended)
				assert.Equal(t, 120, p.frames())
			}
		})
	}
}
