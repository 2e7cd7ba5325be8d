package pipeline

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

// This file adds one fault each to a cueStory that has none, and so shows how viewers still miss an item of metadata, or get it twice.

func (s *cueStory) playUntil(done func() bool) {
	for s.playFrame(); !done(); s.playFrame() {
		require.Less(s, s.nowMs, storyMs, "the story has no moment for its fault")
	}
}

// requireEachItemInTopRung leaves out what that rung has withdrawn.
func (s *cueStory) requireEachItemInTopRung(withdrawn ...playview.ResultID) {
	isServed := func(r playview.Rendition) bool {
		return r.Name == proof.DefaultLadder()[0].Name && !slices.Contains(withdrawn, r.ResultID)
	}
	times := map[string]int{}
	for _, e := range s.shown {
		for _, c := range e.sealed {
			if slices.ContainsFunc(e.Renditions, isServed) {
				times[string(c.Data)]++
			}
		}
	}
	for _, text := range slices.Concat(s.postedItems, s.items) {
		n := times[string(cues.TextTag("", text))]
		require.NotZero(s, n, "the top rung lacks an item: %s", text)
		require.Equal(s, 1, n, "the top rung repeats an item: %s", text)
	}
}

func playShortage(t *testing.T, ms int) {
	s := newCueStory(t, 0, 0)
	s.playUntil(func() bool {
		s.leased.fate, s.leased.missingRungs = listedInPart, 1
		return s.nowMs >= ms
	})
	s.playToTheEnd()
	s.requireEachItemInTopRung()
}

func TestARungThatIsMissingFor20SecondsGetsEveryItem(t *testing.T) { playShortage(t, 20_000) }

func TestARungThatIsMissingForAMinuteGetsEveryItem(t *testing.T) {
	if knownbug.Fails(t, "the top rung lacks an item") {
		return
	}
	playShortage(t, 60_000)
}

func TestAnItemOutlastsItsWithdrawnRendition(t *testing.T) {
	if knownbug.Fails(t, "the top rung lacks an item") {
		return
	}
	s := newCueStory(t, 0, 0)
	s.playUntil(func() bool {
		return len(s.shown) > 0 && cues.Find(s.shown[len(s.shown)-1].sealed, proof.Metadata) != nil
	})
	e := s.shown[len(s.shown)-1]
	wrong := e.Renditions[0].ResultID
	s.apply(&pb.Command{Op: &pb.Command_Withdraw{Withdraw: &pb.Withdraw{Position: uint64(e.Position), ResultIds: [][]byte{wrong[:]}}}})
	require.True(t, s.view().Withdrawn(e.Position, wrong))
	s.playToTheEnd()
	s.requireEachItemInTopRung(wrong)
}

func TestAnItemIsListedOnceThoughASwitchShowsItsVideoTwice(t *testing.T) {
	if knownbug.Fails(t, "the top rung repeats an item") {
		return
	}
	s := newCueStory(t, 0, 0)
	s.playUntil(func() bool {
		return s.standby != nil && len(s.standby.spares) > 0 && s.onAir.cutMs >= s.standby.cutMs &&
			cues.Find(proof.CuesOfSource(s.standby.spares[len(s.standby.spares)-1].Data), proof.Metadata) != nil
	})
	// The standby begins with a whole segment, as it must if it can cut only at a keyframe.
	s.start(playlist.Switch{Reason: playlist.Failover, Replaces: s.broadcast.Number})
	s.onAir, s.standby = s.standby, nil
	s.submit(s.onAir.spares[len(s.onAir.spares)-1], s.onAir.cutMs)
	s.playToTheEnd()
	s.requireEachItemInTopRung()
}
