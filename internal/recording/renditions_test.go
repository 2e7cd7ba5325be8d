package recording_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

func TestWhichRenditionsAreKept(t *testing.T) {
	ladder := []proof.Profile{{Name: "source"}, {Name: "720p", Height: 720}, {Name: "360p", Height: 360}, {Name: "audio"}}
	const all = "source 720p 360p audio"
	for _, c := range []struct{ wanted, listed, kept, rungs string }{
		{"", all, all, all},
		{"720p audio", all, "720p audio", "720p audio"},
		{"720p", "", "", "720p"},
		{"720p", "source 360p audio", "360p", "720p 360p"},
		{"720p", "audio", "audio", "720p audio"},
		{"720p audio", "audio", "audio", "720p audio"},
		{"audio", all, "audio", "audio"},
		{"audio", "720p", "720p", "720p audio"},
		// 480p is of the next broadcast's ladder.
		{"480p", all, all, all},
		{"480p audio", all, all, all},
		{"480p 360p", all, "360p", "360p"},
	} {
		var listing playview.Listing
		for name := range strings.FieldsSeq(c.listed) {
			listing.Renditions = append(listing.Renditions, playview.Rendition{Name: name})
		}
		renditions, profiles := recording.Kept(listing, ladder, strings.Fields(c.wanted))
		var kept, rungs []string
		for _, r := range renditions {
			kept = append(kept, r.Name)
		}
		for _, rung := range profiles {
			rungs = append(rungs, rung.Name)
		}
		assert.Equal(t, []string{c.kept, c.rungs}, []string{strings.Join(kept, " "), strings.Join(rungs, " ")}, "%q of %q", c.wanted, c.listed)
	}
}
