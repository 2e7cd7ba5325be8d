package pipeline

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

func TestWhichCuesAListingIsSealedWith(t *testing.T) {
	start, item := cues.BreakStart(1, 4000), proof.Cue{Kind: proof.Metadata, Data: cues.TextTag("", "goal")}
	ownStart, ownItem := cues.BreakStart(2, 4000), proof.Cue{Kind: proof.Metadata, Data: cues.TextTag("", "own")}
	source := &fleet.Source{Expect: &validate.Expectation{Data: proof.CuePackets([]proof.Cue{ownStart, ownItem})}} // As an earlier release's publisher sends it.
	seg := &transcoding{plan: &plan{channel: &registry.Channel{Renditions: proof.DefaultLadder()}}}
	var whole []rendition
	for _, rung := range proof.DefaultLadder() {
		whole = append(whole, rendition{Rendition: playview.Rendition{Name: rung.Name}})
	}
	due := playlist.DueCues{Cues: []proof.Cue{item, start}, ItemIDs: []uint64{7}}
	require.Equal(t, []proof.Cue{ownStart, ownItem, item}, seg.chooseCues(due, source, whole[1:]).all, "version 8 gives nothing to a later segment")

	due.PlansBreaks = true
	chosen := seg.chooseCues(due, source, whole)
	require.Equal(t, []proof.Cue{ownItem, item, start}, chosen.all)
	require.Equal(t, due.ItemIDs, chosen.told.SealedItems)
	require.Equal(t, ownStart, chosen.told.Marks[0].Cue)

	chosen = seg.chooseCues(due, source, whole[1:])
	require.Equal(t, []proof.Cue{start}, chosen.all)
	require.Empty(t, chosen.told.SealedItems)
	require.Equal(t, ownItem.Data, chosen.told.UnlistedItems[0].Cue.Data)

	due.ItemRenditions = []string{"a rung of an earlier ladder", whole[1].Name}
	require.True(t, slices.Equal(due.ItemIDs, seg.chooseCues(due, source, whole[1:]).told.SealedItems))
}

func TestALastPartIsSealedAgainWithOtherCues(t *testing.T) {
	p, seg, _, err := markClip(t, nil)
	require.NoError(t, err)
	last, made := seg.marked[len(seg.marked)-1], madePart{audioRendition(seg.marked[0].Expect, []byte("sound"))}
	first := p.sealPart(seg, last, made)
	made = slices.Clone(made)
	made[0].cues = []proof.Cue{cues.BreakStart(1, 4000)}
	require.NotEqual(t, first.Seal, p.sealPart(seg, last, made).Seal)
}
