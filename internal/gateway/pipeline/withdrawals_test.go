package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

func TestAWrongOutputSpoilsOnlyWhatWasMadeWithIt(t *testing.T) {
	view := &playlist.View{Entries: make([]playlist.Entry, 1), Parts: make([]playlist.Part, 3)}
	// Each has its whole, and then its parts. The last part of "remade" is a gap.
	for name, hashes := range map[string][]byte{"high": {10, 11, 12, 13}, "low": {20, 21, 22, 23}, "remade": {30, 31, 32}} {
		view.Entries[0].Renditions = append(view.Entries[0].Renditions, playlist.Rendition{Name: name, Hash: proof.Hash{hashes[0]}})
		for i, hash := range hashes[1:] {
			view.Parts[i].Renditions = append(view.Parts[i].Renditions, playlist.PartRendition{Name: name, Hash: proof.Hash{hash}})
		}
	}
	spoiled := func(wrong byte) (all []byte) {
		for _, hash := range spoiledBy(view, 0, proof.Hash{wrong}) {
			all = append(all, hash[0])
		}
		return all
	}
	for wrong, want := range map[byte][]byte{12: {12, 13, 10}, 20: {21, 22, 23, 20}, 31: {31, 32}, 30: nil, 99: nil} {
		require.Equal(t, want, spoiled(wrong), wrong)
	}
	view.Entries = nil
	require.Equal(t, []byte{12, 13}, spoiled(12), "before the listing")
}
