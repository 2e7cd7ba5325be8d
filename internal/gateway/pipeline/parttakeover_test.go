package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

func TestAnotherGatewaysPartsAreHeldAgainstAWholeWhoseWorkerSignedNone(t *testing.T) {
	p, seg, source, err := markClip(t, nil)
	require.NoError(t, err)
	builtin, err := engine.New(p.Network)
	require.NoError(t, err)
	profile := seg.Ladder[0]
	whole, err := engine.Run(t.Context(), builtin, source, profile)
	require.NoError(t, err)
	listing := []rendition{renditionOf(profile.Name, &scheduler.Output{Data: whole, Receipt: proof.Receipt{Job: proof.Job{Profile: profile}}})}

	committed := playview.CommittedParts{Input: playview.PartInput{Hash: proof.Sum(nil), Engines: []string{""}}}
	for index, part := range seg.marked[:3] {
		shown := playview.PartRendition{Name: profile.Name, Hash: proof.Sum(part.Media(profile, whole))}
		committed.Parts = append(committed.Parts, playview.Part{Index: index, Renditions: []playview.PartRendition{shown}})
	}
	require.Empty(t, seg.mismatches(committed, seg.cutEarlierParts(committed, listing), source.Data))
	committed.Parts[1].Renditions[0].Hash[0]++
	found := seg.mismatches(committed, seg.cutEarlierParts(committed, listing), source.Data)
	require.Len(t, found, 1)
	require.Equal(t, 1, found[0].shown.Index)
}
