package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

var eight = &pb.Witnesses{Version: 1, Addresses: []string{"a", "b", "c", "d", "e", "f", "g", "h"}}

func tallyThatHears(now time.Time, addresses ...string) *Tally {
	tally := new(Tally)
	tally.Lead(now, 1)
	for _, address := range addresses {
		tally.Note(now, Read{Address: address, Version: 10})
	}
	return tally
}

func TestANewLeaderWaitsOnlyALeaseForWitnessesThatTheLogShowsToBeGone(t *testing.T) {
	began := time.Now()
	tally := tallyThatHears(began, "a", "b", "c")
	require.Equal(t, eight.Addresses[3:], tally.Quiet(began, eight))
	tally.NoteGone(began, began, eight.Addresses[3:])
	require.NotEmpty(t, tally.Unconfirmed(began.Add(Lease-time.Second), 10, nil, eight), "they may have testified just before they left")
	require.Empty(t, tally.Unconfirmed(began.Add(Lease+time.Second), 10, nil, eight))
}

func TestAProcessThatStartsWhileTheLogIsReadIsNotTakenForGone(t *testing.T) {
	began := time.Now()
	tally := tallyThatHears(began.Add(time.Millisecond), "a")
	tally.NoteGone(began, began.Add(2*time.Millisecond), []string{"a"})
	require.Equal(t, []string{"a"}, tally.Leased(began.Add(time.Second), 11, nil))
}

func TestWitnessesThatLeaveAreDroppedAtOnceWhileThreeRemain(t *testing.T) {
	now := time.Now()
	for stay, listed := range map[int]int{4: 4, 3: 3, 2: 3, 1: 3} {
		tally := tallyThatHears(now, eight.Addresses[:stay]...)
		for _, address := range eight.Addresses[stay:] {
			tally.Note(now, Read{Address: address, Version: 10, Left: true})
		}
		next := tally.NextList(now, eight).GetAddresses()
		require.Len(t, next, listed)
		require.Subset(t, next, eight.Addresses[:stay])
	}
}
