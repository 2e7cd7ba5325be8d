package pipeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

func TestDemandOutlastsAnElectionAndWaitsForReportsOnceItIsTurnedOn(t *testing.T) {
	var d demandState
	start, watched := time.Now(), &playlist.Demand{Renditions: []string{"720p"}}
	require.Nil(t, d.take(start, true, nil), "with no word, all are made")
	require.Same(t, watched, d.take(start, true, watched))
	require.Same(t, watched, d.take(start.Add(2*time.Second), true, nil))

	require.Nil(t, d.take(start.Add(4*time.Second), false, new(playlist.Demand)))
	require.Nil(t, d.take(start.Add(6*time.Second), true, new(playlist.Demand)), "gateways did not report while it was off")
	require.Same(t, watched, d.take(start.Add(10*time.Second), true, watched))
}

func TestARungWithNoOutputListsTheNearestLowerOneOnlyOnDemand(t *testing.T) {
	ladder := proof.DefaultLadder()
	seg := &transcoding{plan: &plan{channel: &registry.Channel{Ladder: ladder}, makers: ladder}}
	listed := func(made ...proof.Profile) (names []string) {
		for _, rung := range ladder {
			names = append(names, seg.listedAs(rung, made).Name)
		}
		return names
	}
	require.Equal(t, []string{"720p", "480p", "360p", "240p"}, listed(ladder[3]))
	seg.onDemand = true
	require.Equal(t, []string{"480p", "480p", "240p", "240p"}, listed(ladder[1], ladder[3]))
	require.Equal(t, []string{"720p", "480p", "360p", "240p"}, listed(ladder[0]), "no rung lists more bits than it declares")
}
