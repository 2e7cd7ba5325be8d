package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestTheTracksOnAirAreThoseSinceTheLastDiscontinuity(t *testing.T) {
	entry := func(codecs string, discontinuity bool) (e playview.Entry) {
		e.Discontinuity, e.Renditions = discontinuity, []playview.Rendition{{Width: 640, Codecs: codecs}}
		return e
	}
	const both, silent = "avc1.64001e,mp4a.40.2", "avc1.64001e"
	for name, c := range map[string]struct {
		entries []playview.Entry
		audio   bool
	}{
		"a last moment has no sound": {[]playview.Entry{entry(both, false), entry(silent, false)}, true},
		"gaps follow":                {[]playview.Entry{entry(both, false), {Discontinuity: true}}, true},
		"the sound was given up":     {[]playview.Entry{entry(both, false), entry(silent, true)}, false},
	} {
		video, audio := TracksOf(&playview.View{Entries: c.entries})
		require.Equal(t, []bool{true, c.audio}, []bool{video, audio}, name)
	}
}
