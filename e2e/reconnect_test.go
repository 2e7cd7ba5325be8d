package e2e

import (
	"flag"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
)

var encoderAway = flag.Duration("encoder-away", 85*time.Second, "how long an encoder stays away. The default outlasts all that is kept without a reconnect window")

// waysToLeave has an encoder that is sent this long a film leave after 14 s.
var waysToLeave = map[string]float64{"finished": 14, "killed": 40}

func (n *network) describeChannel(name string) (c manage.Channel) {
	n.tombola("channel", "show", name, "--json").into(&c)
	return c
}

func (h *hooks) broadcastEvents(channel string) []string {
	return slices.DeleteFunc(h.ids(), func(id string) bool {
		return !strings.HasPrefix(id, "broadcast.") || !strings.Contains(id, "/"+channel+"/")
	})
}

func hasEnded(m *m3u8.Media) bool { return m.Endlist }

func TestViewersStayThroughAReconnectWindow(t *testing.T) {
	for way, seconds := range waysToLeave {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			h, spec := startHooks(t)
			spec.Ledgers, spec.Gateways, spec.Workers, spec.Recorders = 1, 2, 2, 1
			n := startRecordingNetwork(t, spec)
			c := n.createChannel("news", "--ladder", "240p:240:400", "--reconnect-window-s", "300", "--recording", "automatic")
			players, own := openStockPlayers(t), openPlayer(t, c.WatchURL)
			encoder := playFilm(t, 0, seconds, "-f", "flv", c.RTMPURL)
			awaitSegments(t, c, 3)
			players.watch(c)
			before := n.describeChannel("news")
			awaitSegments(t, c, 7)
			encoder.Kill()

			time.Sleep(*encoderAway)
			away := n.describeChannel("news")
			require.Equal(t, []any{"live", true}, []any{away.State, away.Reconnecting})
			for _, segment := range awaitPlaylist(t, c.PlaylistURL, "240p", "an open playlist", func(m *m3u8.Media) bool { return !m.Endlist }).Segments {
				status, _ := httpGet(t, beside(c.PlaylistURL, segment.URI))
				require.Equal(t, http.StatusOK, status)
			}

			playFilm(t, 30, 40, "-f", "flv", c.RTMPURL)
			for name, report := range players.reach(36) {
				require.Empty(t, report.Error, name)
			}
			own.playsOn("after the reconnect")
			back := n.describeChannel("news")
			require.Equal(t, []any{before.Broadcast, before.StartedAt, false}, []any{back.Broadcast, back.StartedAt, back.Reconnecting})
			var recorded manage.Recordings
			n.tombola("recording", "list", "news", "--json").into(&recorded)
			require.Len(t, recorded.Recordings, 1)
			n.tombola("verify", c.PlaylistURL).ok()

			n.tombola("channel", "end", "news").ok()
			awaitPlaylist(t, c.PlaylistURL, "240p", "the end", hasEnded)
			require.Equal(t, "stopped", h.await("broadcast.ended/news/1")["reason"])
			require.Equal(t, []string{"broadcast.started/news/1", "broadcast.ended/news/1"}, h.broadcastEvents("news"))
		})
	}
}
