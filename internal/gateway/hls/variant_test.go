package hls

import (
	"slices"
	"strings"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// viewOf lists four segments of the default ladder, with the source and the audio. change gets each rendition.
func viewOf(change func(segment int, r *playview.Rendition)) *playview.View {
	view := &playview.View{Ladder: slices.Concat(
		[]proof.Profile{{Name: proof.SourceRendition}}, proof.DefaultLadder(), []proof.Profile{{Name: proof.AudioRendition}})}
	for i := range 4 {
		entry := playview.Entry{Position: proof.Position(i), DurationMs: 2000}
		for _, p := range view.Ladder {
			r := playview.Rendition{Name: p.Name, Bytes: p.Kbps * 200, Width: p.Height * 2, Height: p.Height, Codecs: "avc1.640015,mp4a.40.2", FrameRate: 3000}
			switch p.Name {
			case proof.SourceRendition:
				r.Bytes, r.Width, r.Height = 1_500_000, 1920, 1080
			case proof.AudioRendition:
				r.Bytes, r.Codecs, r.FrameRate = 35_000, "mp4a.40.2", 0
			}
			change(i, &r)
			entry.Renditions = append(entry.Renditions, r)
		}
		view.Entries = append(view.Entries, entry)
	}
	return view
}

func indexOf(t *testing.T, view *playview.View) (index m3u8.Multivariant) {
	t.Helper()
	require.NoError(t, index.Unmarshal(renderMultivariant(view, standard)))
	return index
}

func offered(t *testing.T, change func(int, *playview.Rendition)) string {
	t.Helper()
	var names []string
	for _, v := range indexOf(t, viewOf(change)).Variants {
		names = append(names, strings.TrimSuffix(v.URI, ".m3u8"))
	}
	return strings.Join(names, " ")
}

func TestSubstitutesAreNotOffered(t *testing.T) {
	substitute := func(from int, names ...string) func(int, *playview.Rendition) {
		return func(i int, r *playview.Rendition) {
			if i >= from && slices.Contains(names, r.Name) {
				r.Flags = playview.Substitute
			}
		}
	}
	require.Equal(t, "source 360p 240p audio", offered(t, substitute(0, "720p", "480p")))
	require.Equal(t, "source 720p 480p 360p 240p audio", offered(t, substitute(1, "720p", "480p")), "the source may grow again")
	require.Equal(t, "source 720p 480p 360p 240p audio", offered(t, substitute(3, "source")))
	require.Equal(t, "720p 480p 360p 240p audio", offered(t, substitute(2, "source")))
	require.Equal(t, "audio", offered(t, func(_ int, r *playview.Rendition) { r.Width, r.Height, r.Codecs = 0, 0, "mp4a.40.2" }))
}

func TestDeclarationsHoldStillAndRiseWithTheRung(t *testing.T) {
	moving := indexOf(t, viewOf(func(_ int, r *playview.Rendition) {
		if r.Name == "720p" {
			r.Codecs = "avc1.640020,mp4a.40.2"
		}
	})).Variants
	// A still picture from a slower source, on which a smaller rendition takes more bytes.
	still := indexOf(t, viewOf(func(i int, r *playview.Rendition) {
		if r.Height > 0 {
			r.Bytes, r.Codecs = 50_000-uint32(r.Height), []string{"avc1.64000d,mp4a.40.2", "avc1.640015,mp4a.40.2"}[i%2]
		}
	})).Variants
	for i, v := range still[1:] {
		require.Equal(t, moving[i+1].Codecs, v.Codecs)
		require.Equal(t, moving[i+1].Bandwidth, v.Bandwidth)
		require.Greater(t, still[i].Bandwidth, v.Bandwidth)
		require.Greater(t, *still[i].AverageBandwidth, *v.AverageBandwidth)
	}
	require.Equal(t, []string{"avc1.640020", "mp4a.40.2"}, still[1].Codecs)
	require.GreaterOrEqual(t, moving[0].Bandwidth, 6_000_000)
}

func TestTheFormOfTheVideoIsDeclared(t *testing.T) {
	view := viewOf(func(i int, r *playview.Rendition) {
		switch {
		case r.Name == proof.SourceRendition && i == 0:
			r.Flags, r.FrameRate = playview.PQ, 5994
		case r.Name == "720p":
			r.Flags = playview.HLG
		}
	})
	text := string(renderMultivariant(view, standard))
	require.Contains(t, text, "\n#EXT-X-INDEPENDENT-SEGMENTS\n")
	require.Contains(t, text, "FRAME-RATE=59.940,VIDEO-RANGE=PQ\nsource.m3u8")
	require.Contains(t, text, "FRAME-RATE=30.000,VIDEO-RANGE=HLG\n720p.m3u8")
	require.Contains(t, text, "FRAME-RATE=30.000,VIDEO-RANGE=SDR\n480p.m3u8")
	require.Contains(t, text, "CODECS=\"mp4a.40.2\"\naudio.m3u8")

	view.Entries[1].Captions, view.Entries[2].Renditions[1].Flags = 0b101, playview.Dependent
	index := indexOf(t, view)
	require.False(t, index.IndependentSegments)
	require.Len(t, index.Renditions, 2)
	require.Equal(t, "CC3", *index.Renditions[1].InStreamID)
	require.Equal(t, index.Renditions[0].GroupID, index.Variants[1].ClosedCaptions)
}

func TestEachSegmentHasItsDate(t *testing.T) {
	view := viewOf(func(int, *playview.Rendition) {})
	view.Entries[1].Time, view.Entries[2].Time, view.Entries[2].Renditions = 1_800_000_000_050, 1_800_000_002_050, nil
	var media m3u8.Media
	require.NoError(t, media.Unmarshal(renderMedia(view, proof.DefaultLadder()[0], standard)))
	require.Nil(t, media.Segments[0].DateTime)
	require.WithinDuration(t, time.UnixMilli(1_800_000_000_050), *media.Segments[1].DateTime, 0)
	require.WithinDuration(t, time.UnixMilli(1_800_000_002_050), *media.Segments[2].DateTime, 0)
}

func TestABroadcastThatOpensOnASlateDeclaresTheAverageThatWillFollow(t *testing.T) {
	slate := indexOf(t, viewOf(func(_ int, r *playview.Rendition) { r.Bytes = 20_000 })).Variants
	for i, rung := range proof.DefaultLadder() {
		require.InEpsilon(t, rung.Kbps*1000+128_000, *slate[1+i].AverageBandwidth, 0.1, rung.Name)
		require.Less(t, *slate[1+i].AverageBandwidth, slate[1+i].Bandwidth)
	}
}
