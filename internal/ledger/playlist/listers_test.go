package playlist

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func (l *leader) decideAt(p proof.Position, gateway uint64, listing playview.Listing) Result {
	return l.apply(decideOf(l.openOf("news", 1, p, fmt.Sprint(p), gateway, 0), listing, l.machine.Now()+30_000)).Results[0]
}

// outcomeOf asks as a gateway does, through the result's encoding.
func (l *leader) outcomeOf(t *testing.T, p proof.Position) Result {
	lookUp := &pb.LookUp{Position: uint64(p), Digest: SegmentOf(l.openOf("news", 1, p, fmt.Sprint(p), 1, 0)).Digest}
	r, err := DecodeResult(l.apply(&pb.Command{Channel: "news", Op: &pb.Command_LookUp{LookUp: lookUp}}).Results[0].Encode())
	require.NoError(t, err)
	return r
}

func TestAListingsAnswerSaysWhetherItShows(t *testing.T) {
	l := onAirWithNotices(t)
	require.Equal(t, Waiting, l.decideAt(2, 1, listingBy("one")).Visibility)
	require.Equal(t, Waiting, l.outcomeOf(t, 2).Visibility)
	require.Equal(t, Shown, l.decideAt(1, 1, listingBy("one")).Visibility)
	require.EqualValues(t, 3, l.machine.View("news").Next())
	require.Equal(t, Shown, l.outcomeOf(t, 2).Visibility)
	require.Equal(t, Shown, l.decideAt(2, 1, listingBy("one")).Visibility, "a repeat")
}

func TestTheGroupSaysWhoListedAPositionThatHasLeftThePlaylist(t *testing.T) {
	l := onAirWithNotices(t)
	listers := map[proof.Position]uint64{1: 1, 2: 1, 3: 2, 4: 0, 5: 2, 6: 2, 7: 1}
	for _, p := range []proof.Position{2, 1, 3, 4, 6, 5, 7} {
		if listers[p] == 0 {
			l.decideAt(p, 2, playview.Listing{})
		} else {
			l.decideAt(p, listers[p], listingBy("any"))
		}
	}
	l.decideAt(3, 3, listingBy("too late"))
	l.wait((10 * time.Minute).Milliseconds())
	l.restart(t)
	for p, lister := range listers {
		outcome := l.outcomeOf(t, p)
		require.Nil(t, outcome.Entry)
		require.Equal(t, lister, outcome.Lister, "position %d", p)
		require.NotEqual(t, Waiting, outcome.Visibility)
	}
}

func TestNobodyHasListedWhatALeapTakesAwayUnseen(t *testing.T) {
	for _, leaps := range []bool{true, false} {
		l := onAirWithNotices(t)
		l.decideAt(1, 1, listingBy("one"))
		l.apply(l.openOf("news", 1, 2, "undecided", 1, 0))
		l.decideAt(3, 1, listingBy("one"))
		l.elect(2*playview.MaxAhead*2000, 0)
		require.EqualValues(t, 4, l.machine.View("news").Next())
		require.Equal(t, Waiting, l.outcomeOf(t, 3).Visibility, "its sender's next segment may leap")
		if leaps {
			l.apply(leapTo(2 * playview.MaxAhead))
		} else {
			l.wait(time.Minute.Milliseconds())
		}
		require.EqualValues(t, 1, l.outcomeOf(t, 1).Lister)
		require.Equal(t, leaps, l.outcomeOf(t, 3).Lister == 0)
		require.NotEqual(t, Waiting, l.outcomeOf(t, 3).Visibility)
	}
}

func TestListersAreBounded(t *testing.T) {
	var steady, moving listers
	for p := range proof.Position(2 * maxListedRanges) {
		steady.add(playview.Time(p), p, 1)
		moving.add(playview.Time(p), p, 1+uint64(p%2))
	}
	require.Len(t, steady, 1)
	require.Len(t, moving, maxListedRanges)
	moving.add(playview.Time(0).Add(2*listersKeptFor), 2*maxListedRanges, 1)
	require.Len(t, moving, 1)
}
