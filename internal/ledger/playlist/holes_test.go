package playlist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func TestHolesAreCountedAsTheyLeave(t *testing.T) {
	l := newLeader()
	l.apply(newStart("c", "a"))
	const listed = "pgsGSppppp" // Picture, gap or sound. A capital has a discontinuity.
	var copied *playview.View
	for i, kind := range listed {
		cmd, listing := l.openOf("c", 1, proof.Position(i), fmt.Sprint(i), 1, 0), listingBy("gw1")
		SegmentOf(cmd).Discontinuity = kind == 'G' || kind == 'S'
		listing.Renditions = listing.Renditions[:1]
		if listing.Renditions[0].Height = 0; kind == 'p' {
			listing.Renditions[0].Height = 720
		} else if kind == 'g' || kind == 'G' {
			listing = playview.Listing{}
		}
		require.Zero(t, l.apply(decideOf(cmd, listing, l.machine.Now()+1)).Results[0].Refusal)
		l.restart(t)
		copied, _ = l.machine.change("c", proof.Position(i)).Merge(copied)
		if i >= 4 {
			inherited := *copied
			inherited.Access.FirstOwn = 5
			hidden := inherited.Own()
			require.Equal(t, playview.Holes{Sound: 1, Picture: 2}, hidden.Holes)
		}
	}
	require.Greater(t, copied.First, proof.Position(4))
}
