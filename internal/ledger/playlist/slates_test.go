package playlist

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
)

// A slateWorld has a streamer, a leader's roster, and gateways that ask it for slates.
type slateWorld struct {
	*streamer
	roster   Roster
	sequence uint64
	// reports says that the sender's process is running.
	reports bool
	// makers ask in this order, and those in broken make nothing.
	makers []uint64
	broken map[uint64]bool
	madeBy []uint64
}

func newSlateWorld(t *testing.T) *slateWorld {
	w := &slateWorld{streamer: newStreamer(t, ReconnectSettings{Window: 300 * time.Second, Slate: true}), reports: true, makers: []uint64{1, 2}}
	w.run(5 * time.Second)
	w.send(1)
	w.run(AskForSlatesEvery)
	return w
}

func (w *slateWorld) now() time.Time { return time.UnixMilli(int64(w.machine.Now())) }

func (w *slateWorld) report(gone bool) {
	w.sequence++
	w.roster.Take(w.now(), w.machine, []*pb.EncoderReport{{Channel: "news", Id: 1, Sequence: w.sequence, Broadcast: w.view().Broadcast, Gone: gone}})
	w.reports = !gone
}

func (w *slateWorld) addSlate(order *pb.SlateOrder, maker uint64) Result {
	listing, ch := listingBy("one"), w.machine.channels["news"]
	listing.Slate = true
	cmd := w.openOf("news", order.Broadcast, ch.next(), fmt.Sprint("slate", order.Position), maker, 0)
	segment := SegmentOf(cmd)
	segment.Position = order.Position
	cmd.Op = &pb.Command_AddSlate{AddSlate: &pb.AddSlate{Segment: segment, Listing: listing.Proto(), Until: uint64(w.machine.Now() + 12_000), Reconnect: w.settings.Proto()}}
	if w.roster.SenderIsGone(w.now(), w.machine, "news") {
		cmd.Displaces = maker
	}
	r := w.apply(cmd).Results[0]
	if len(r.Cues) > 0 {
		cmd.GetAddSlate().Listing.BreakCues = pbconv.Slice(r.Cues, playview.CueProto)
		r = w.apply(cmd).Results[0]
	}
	return r
}

// run returns how many slates were listed in that time.
func (w *slateWorld) run(d time.Duration) int {
	before := len(w.madeBy)
	for range d / AskForSlatesEvery {
		if w.wait(AskForSlatesEvery.Milliseconds()); w.reports {
			w.report(false)
		}
		for _, maker := range w.makers {
			for _, order := range w.roster.SlateOrders(w.now(), w.machine, maker) {
				if !w.broken[maker] && w.addSlate(order, maker).Entry != nil {
					w.madeBy = append(w.madeBy, maker)
				}
			}
		}
	}
	return len(w.madeBy) - before
}

func TestSlatesKeepRealTimeUntilTheWindowCloses(t *testing.T) {
	for _, leave := range waysToLeave {
		w := newSlateWorld(t)
		leave(w.streamer)
		w.report(true)
		require.Equal(t, 1, w.run(time.Second))
		w.restart(t)
		require.Equal(t, 50, w.run(100*time.Second))
		require.True(t, w.view().Reconnecting && w.view().EntryAt(w.view().Next()-1).Slate)
		require.Equal(t, 99, w.run(300*time.Second))
		require.True(t, w.view().Ended)
		require.NotContains(t, w.madeBy, uint64(2), "one gateway keeps making them")
	}
}

func TestAStalledSenderKeepsItsPositions(t *testing.T) {
	w := newSlateWorld(t)
	require.Zero(t, w.run(19*time.Second))
	late := &pb.SlateOrder{Broadcast: 1, Position: uint64(w.view().Next())}
	require.Equal(t, playview.ErrConflict, w.addSlate(late, 1).Refusal)
	w.send(1)
}

func TestAnOutageOfAllGatewaysIsNoCauseForASlate(t *testing.T) {
	w := newSlateWorld(t)
	w.wait(20_000)
	w.reports = false // Its process takes a moment to find a gateway that is back.
	require.Zero(t, w.run(3*time.Second))
	w.reports = true
	require.Zero(t, w.run(10*time.Second))
}

func TestADeadProcessLeavesItsGapAndGetsSlates(t *testing.T) {
	w := newSlateWorld(t)
	begun := w.nextOpen()
	w.apply(as("lease", begun))
	w.reports = false
	require.Zero(t, w.run(3500*time.Millisecond))
	require.Equal(t, 1, w.run(500*time.Millisecond))
	last := w.view().Entries[len(w.view().Entries)-2:]
	require.True(t, last[0].Gap() && last[1].Slate)

	// It was only frozen. It is told to start again, which keeps its encoder connected, and then no slate can follow.
	next := w.openOf("news", 1, last[1].Position, "its next", 1, 0)
	require.Equal(t, playview.ErrTooFarAhead, w.apply(as("lease", next)).Results[0].Refusal)
	require.Equal(t, playview.ErrTooFarAhead, w.decide(next).Refusal)
	w.connect(false)
	require.Equal(t, playview.ErrFenced, w.addSlate(&pb.SlateOrder{Broadcast: 1, Position: uint64(w.view().Next())}, 1).Refusal)
	w.send(1)
	require.Len(t, w.events(), 1)
}

func TestAnotherGatewayMakesTheSlateThatOneDoesNot(t *testing.T) {
	for _, dies := range []bool{true, false} {
		w := newSlateWorld(t)
		w.report(true)
		w.run(10 * time.Second)
		if w.broken = map[uint64]bool{1: true}; dies {
			w.makers = w.makers[1:]
		}
		require.Equal(t, 10, w.run(20*time.Second))
	}
}

func TestTurningTheSlateOffStopsItsOrders(t *testing.T) {
	w := newSlateWorld(t)
	w.report(true)
	w.run(10 * time.Second)
	w.settings.Slate = false
	require.Zero(t, w.run(4*time.Second))
	w.wait(5000)
	require.Empty(t, w.roster.SlateOrders(w.now(), w.machine, 1))
	require.False(t, w.view().Ended)
}

func TestASlateEndsABreakOnTime(t *testing.T) {
	w := newSlateWorld(t)
	start := w.listWith(cues.BreakStart(1, 10_000)).Position
	w.report(true)
	w.run(14 * time.Second)
	for p := start + 1; p < w.view().Next(); p++ {
		require.Equal(t, p == start+5, w.view().EntryAt(p).EndedBreak != nil, "%d after its start", p-start)
	}
}

func TestNoSlateIsListedOnceAnEncoderHasConnectedAgain(t *testing.T) {
	w := newSlateWorld(t)
	w.finish()
	w.report(true)
	require.NotZero(t, w.run(10*time.Second))
	newcomer := func(id uint64, gone bool) {
		w.sequence++
		require.Empty(t, w.roster.Take(w.now(), w.machine, []*pb.EncoderReport{{Channel: "news", Id: id, Sequence: w.sequence, Newcomer: true, Gone: gone}}))
	}
	for range 5 {
		for id := range uint64(MaxStandbys) {
			newcomer(10+id, false)
		}
		require.Zero(t, w.run(time.Second))
	}
	status := w.roster.Take(w.now(), w.machine, []*pb.EncoderReport{{Channel: "news", Id: 2, Sequence: 1}, {Channel: "news"}})
	require.Zero(t, status[0].Surplus, "newcomers are no standbys")
	require.Len(t, status[1].Encoders, 1)

	w.roster.Take(w.now(), w.machine, []*pb.EncoderReport{{Channel: "news", Id: 2, Sequence: 2, Gone: true}})
	for id := range uint64(MaxStandbys) {
		newcomer(10+id, true)
	}
	require.NotZero(t, w.run(AskForSlatesEvery))
}

func TestASegmentThatASlateCutShortFollowsItIfItIsStillInTime(t *testing.T) {
	for ageMs, inTime := range map[uint32]bool{3000: true, 5500: false} {
		w := newSlateWorld(t)
		begun := w.nextOpen()
		w.apply(as("lease", begun))
		w.reports = false
		require.Equal(t, 1, w.run(4*time.Second))
		begun.AgeMs = ageMs
		if r := w.apply(begun).Results[0]; inTime {
			require.Equal(t, playview.ErrTooFarAhead, r.Refusal, "its sender starts another broadcast with it")
		} else {
			require.True(t, r.Entry.Gap())
		}
	}
}
