package hls

import (
	"net/http"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func parse[T any, P interface {
	*T
	Unmarshal([]byte) error
}](t *testing.T, o *origin, file string) P {
	t.Helper()
	w, parsed := o.get(file), P(new(T))
	require.Equal(t, http.StatusOK, w.Code, w.Body)
	require.Equal(t, "application/vnd.apple.mpegurl", w.Header().Get("Content-Type"))
	require.NoError(t, parsed.Unmarshal(w.Body.Bytes()))
	return parsed
}

func TestRenditionsLineUp(t *testing.T) {
	o := newOrigin()
	entries := o.entries(40, 5)
	entries[0].Discontinuity, entries[0].DurationMs = true, proof.MaxDurationMs
	entries[1].Renditions = entries[1].Renditions[1:]
	entries[2] = playview.Entry{Position: 42, Discontinuity: true}
	entries[4].DurationMs = 33
	o.show(playview.View{First: 40, Discontinuities: 3, Entries: entries})

	for _, profile := range proof.DefaultLadder() {
		media := parse[m3u8.Media](t, o, profile.Name+".m3u8")
		require.Equal(t, []int{2, 40, 3}, []int{media.TargetDuration, media.MediaSequence, *media.DiscontinuitySequence})
		require.True(t, media.ServerControl.CanBlockReload)
		require.False(t, media.Endlist)
		require.Len(t, media.Segments, 5)
		for i, s := range media.Segments {
			require.InDelta(t, []time.Duration{2499, 2000, 2000, 2000, 33}[i]*time.Millisecond, s.Duration, 1)
			require.Equal(t, i == 0 || i == 2, s.Discontinuity)
			require.Equal(t, i == 2 || i == 1 && profile.Name == "720p", s.Gap)
			if w := o.get(s.URI); s.Gap {
				require.Equal(t, http.StatusNotFound, w.Code)
			} else {
				require.Equal(t, content(entries[i].Position, profile.Name), w.Body.Bytes())
			}
		}
	}

	o.show(playview.View{First: 44, Entries: entries[4:], Ended: true})
	require.True(t, parse[m3u8.Media](t, o, "240p.m3u8").Endlist)
}

func TestMultivariantIsMeasured(t *testing.T) {
	o := newOrigin()
	entries := o.entries(0, 4)
	for i, size := range []uint32{750_000, 1_500_000, 150_000, 750_000} {
		entries[i].Renditions[0].Bytes = size
		entries[i].Renditions = entries[i].Renditions[:3]
	}
	entries[2].DurationMs = 100 // Too short to be a peak by itself.
	entries[0].Renditions[0].Codecs = "hvc1.1.6.L93.B0"
	entries[3].Renditions[0].Codecs = "avc1.640028,mp4a.40.2,x\"\n#EXT-X-ENDLIST"
	entries[3].Renditions[0].Width = 1680
	o.show(playview.View{First: 1, Removed: entries[:1], Entries: entries[1:]})

	variants := parse[m3u8.Multivariant](t, o, "index.m3u8").Variants
	require.Len(t, variants, 3, "a rendition with nothing to measure is left out")
	require.Equal(t, &m3u8.MultivariantVariant{
		URI: "720p.m3u8", Resolution: "1680x720", Codecs: []string{"avc1.640028", "mp4a.40.2"},
		// The peak of 6.29 Mbit/s is over the rung's 3.76, and is rounded up to a step.
		Bandwidth: 3_760_000 * 5 / 4 * 5 / 4 * 5 / 4, AverageBandwidth: new(3_150_000*8000/6100 + 1),
	}, variants[0])
}

func TestMultivariantWithoutVideo(t *testing.T) {
	o := newOrigin()
	entries := o.entries(0, 1)
	entries[0].Renditions = []playview.Rendition{{Name: "240p", Bytes: 32_000, Codecs: "mp4a.40.2"}}
	o.show(playview.View{Entries: entries})
	require.Equal(t, []*m3u8.MultivariantVariant{{URI: "240p.m3u8", Codecs: []string{"mp4a.40.2"}, Bandwidth: 152_587, AverageBandwidth: new(128_000)}},
		parse[m3u8.Multivariant](t, o, "index.m3u8").Variants)
}
