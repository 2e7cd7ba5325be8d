package playlist

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// A streamer sends to a channel with reconnect settings.
type streamer struct {
	*leader
	t        *testing.T
	settings ReconnectSettings
	starts   int
}

func newStreamer(t *testing.T, settings ReconnectSettings) *streamer {
	s := &streamer{leader: newLeader(), t: t, settings: settings}
	s.connect(false)
	s.send(5)
	return s
}

func (s *streamer) connect(backup bool) {
	s.starts++
	cmd := newStart("news", fmt.Sprint(s.starts))
	cmd.GetStart().Announce, cmd.GetStart().Sender = uint32(AnnounceAll), Sender{Switch: Switch{Backup: backup, Reports: true}}.Proto()
	require.Zero(s.t, s.apply(cmd).Results[0].Refusal)
}

func (s *streamer) view() *playview.View { return s.machine.View("news") }

func (s *streamer) nextOpen() *pb.Command {
	v := s.view()
	return s.openOf("news", v.Broadcast, v.Next(), fmt.Sprint(v.Next()), 1, 0)
}

func (s *streamer) decide(open *pb.Command) Result {
	cmd := decideOf(open, listingBy("one"), s.machine.Now()+12_000)
	cmd.GetDecide().Reconnect = s.settings.Proto()
	return s.apply(cmd).Results[0]
}

func (s *streamer) send(segments int) {
	for range segments {
		s.wait(2000)
		require.False(s.t, s.decide(s.nextOpen()).Entry.Gap())
	}
}

func (s *streamer) finish() { s.apply(newEnd("news", s.view().Broadcast, s.view().Next())) }

// pass lets time go by, with a restart from a snapshot in the middle.
func (s *streamer) pass(d time.Duration) {
	s.wait(d.Milliseconds() / 2)
	s.restart(s.t)
	s.wait(d.Milliseconds() - d.Milliseconds()/2)
}

func (s *streamer) events() (turns []string) {
	for _, n := range s.deliver(outbox.BroadcastQueue) {
		turns = append(turns, fmt.Sprint(n.Broadcast, n.Turn))
	}
	return turns
}

var waysToLeave = map[outbox.Turn]func(*streamer){outbox.Finished: (*streamer).finish, outbox.Lost: func(*streamer) {}}

func TestAReconnectWindowKeepsOneBroadcastAndItsLastSegments(t *testing.T) {
	for turn, leave := range waysToLeave {
		s := newStreamer(t, ReconnectSettings{Window: 300 * time.Second})
		before, _ := s.machine.Describe("news")
		leave(s)
		s.pass(299 * time.Second)
		require.True(t, s.view().Reconnecting)
		require.False(t, s.view().Ended)
		require.Len(t, s.view().Entries, playview.MinEntries)
		away, _ := s.machine.Describe("news")
		require.True(t, away.Reconnecting && s.view().SenderHasLeft())
		require.False(t, away.Live, "staff would be told that its video has stopped")

		s.connect(false)
		require.True(t, s.view().Reconnecting, "recorders must wait for its first segment")
		s.send(1)
		v := s.view()
		require.Len(t, v.Entries, playview.MinEntries)
		require.True(t, v.Entries[2].Reconnected && v.Entries[2].Discontinuity && !v.Reconnecting)
		s.send(1)
		require.False(t, s.view().EntryAt(v.Next()).Reconnected)
		back, _ := s.machine.Describe("news")
		require.Equal(t, []uint64{before.Broadcast, before.StartedUnixMs}, []uint64{back.Broadcast, back.StartedUnixMs})

		leave(s)
		s.pass(300*time.Second - time.Millisecond)
		require.False(t, s.view().Ended)
		s.wait(1)
		require.True(t, s.view().Ended && !s.view().Reconnecting)
		require.Equal(t, []string{fmt.Sprint(1, outbox.Started), fmt.Sprint(1, turn)}, s.events())

		s.connect(false)
		s.send(1)
		require.False(t, s.view().Entries[0].Reconnected)
		require.Equal(t, []string{fmt.Sprint(3, outbox.Started)}, s.events())
	}
}

func TestAnOrderClosesTheReconnectWindow(t *testing.T) {
	for _, leave := range waysToLeave {
		for _, suspended := range []bool{false, true} {
			s := newStreamer(t, ReconnectSettings{Window: 300 * time.Second})
			leave(s)
			s.pass(100 * time.Second)
			s.apply(newControl("news", ChannelControl{Ends: 1, Suspended: suspended}))
			require.True(t, s.view().Ended && !s.view().Reconnecting)
			require.Equal(t, []string{fmt.Sprint(1, outbox.Started), fmt.Sprint(1, outbox.Stopped)}, s.events())
		}
	}
}

func TestAShortWindowLeavesASilentSenderItsMinute(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{Window: 5 * time.Second})
	s.pass(playview.Silence - time.Second)
	require.False(t, s.view().Ended)
	s.send(1)
	s.finish()
	s.pass(4 * time.Second)
	s.finish() // A repeat does not put the close back.
	s.wait(1000)
	require.True(t, s.view().Ended)
}

func TestAWindowThatIsTurnedOffOnAirHoldsNothingOpen(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{Window: time.Minute})
	s.settings = ReconnectSettings{}
	s.send(1)
	s.finish()
	require.True(t, s.view().Ended)
	require.Equal(t, []string{fmt.Sprint(1, outbox.Started), fmt.Sprint(1, outbox.Finished)}, s.events())
}

func TestABackupThatComesWithinTheWindowIsAnnounced(t *testing.T) {
	s := newStreamer(t, ReconnectSettings{Window: time.Minute})
	s.finish()
	s.connect(false)
	s.send(1)
	s.finish()
	s.connect(true)
	s.send(1)
	require.Equal(t, []string{fmt.Sprint(1, outbox.Started), fmt.Sprint(1, outbox.Replaced), fmt.Sprint(3, outbox.Resumed)}, s.events())
}
