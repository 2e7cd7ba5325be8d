package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/proof"
)

func TestAListingThatLacksARungHasPostedBreaksButNoPostedItems(t *testing.T) {
	_, seg, source, err := markClip(t, nil)
	require.NoError(t, err)
	start, item := cues.BreakStart(1, 4000), proof.Cue{Kind: proof.Metadata, Data: cues.TextTag("", "goal")}
	posted := playlist.PostedCues{Cues: []proof.Cue{item, start}, ItemIDs: []uint64{7}, ItemRenditions: []string{"a rung of an earlier ladder"}}
	var listing []rendition
	for _, rung := range seg.Ladder {
		listing, posted.ItemRenditions = append(listing, rendition{Rendition: playview.Rendition{Name: rung.Name}}), append(posted.ItemRenditions, rung.Name)
	}
	require.Equal(t, sealedCues{posted.Cues, posted.ItemIDs}, seg.chooseCues(posted, source, listing))
	require.Equal(t, sealedCues{all: []proof.Cue{start}}, seg.chooseCues(posted, source, listing[1:]))
}
