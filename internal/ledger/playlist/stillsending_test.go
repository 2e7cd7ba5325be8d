package playlist

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// refuse has a leader hear a report every other second, and no segment, for so long. It returns how many holds that took.
func (s *streamer) refuse(d time.Duration, report func() *pb.EncoderReport) (holds int) {
	roster := new(Roster)
	for range d / (2 * time.Second) {
		s.wait(2000)
		now := time.UnixMilli(int64(s.machine.Now()))
		roster.Take(now, s.machine, []*pb.EncoderReport{report()})
		for _, channel := range roster.StillSending(now, s.machine) {
			s.apply(&pb.Command{Channel: channel, Op: &pb.Command_HoldWindow{HoldWindow: &pb.HoldWindow{StillSending: true}}})
			s.restart(s.t)
			holds++
		}
	}
	return holds
}

func (s *streamer) connected() *pb.EncoderReport {
	return &pb.EncoderReport{Channel: "news", Id: 1, Sequence: uint64(s.machine.Now()), Broadcast: s.view().Broadcast}
}

func (s *streamer) refusedWord() *pb.EncoderReport {
	return &pb.EncoderReport{Channel: "news", Broadcast: s.view().Broadcast, Refused: true}
}

func TestAPlaylistStaysOpenWithItsLastEntriesWhileItsSenderIsRefused(t *testing.T) {
	for _, window := range []time.Duration{0, 90 * time.Second} {
		for _, report := range []func(*streamer) *pb.EncoderReport{(*streamer).connected, (*streamer).refusedWord} {
			s := newStreamer(t, ReconnectSettings{Window: window})
			holds := s.refuse(10*time.Minute, func() *pb.EncoderReport {
				require.False(t, s.view().Ended)
				require.GreaterOrEqual(t, len(s.view().Entries), playview.MinEntries)
				return report(s)
			})
			require.Equal(t, 30, holds)
			for range 5 {
				s.send(1)
				require.GreaterOrEqual(t, len(s.view().Entries), playview.MinEntries)
			}
		}
	}
}

func TestARefusedSenderThatLeavesGetsTheUsualTime(t *testing.T) {
	for _, window := range []time.Duration{0, 90 * time.Second} {
		s, usual := newStreamer(t, ReconnectSettings{Window: window}), max(window, playview.Silence)
		s.refuse(150*time.Second, s.connected)
		s.pass(usual - time.Second)
		require.False(t, s.view().Ended)
		require.Len(t, s.view().Entries, playview.MinEntries)
		s.pass(sendingHold)
		require.True(t, s.view().Ended)

		s = newStreamer(t, ReconnectSettings{Window: window})
		s.refuse(150*time.Second, s.connected)
		s.finish()
		s.pass(window)
		require.True(t, s.view().Ended, "after a finish")
	}
}

func TestOnlyTheBroadcastsOwnSenderHoldsItsPlaylist(t *testing.T) {
	for name, change := range map[string]func(*pb.EncoderReport){
		"gone":    func(r *pb.EncoderReport) { r.Gone = true },
		"silent":  func(r *pb.EncoderReport) { r.SilentMs = 15_000 },
		"standby": func(r *pb.EncoderReport) { r.Broadcast = 0 },
	} {
		s := newStreamer(t, ReconnectSettings{})
		require.Zero(t, s.refuse(playview.Silence, func() *pb.EncoderReport { r := s.connected(); change(r); return r }), name)
		require.True(t, s.view().Ended, name)
	}
}

func TestAPlaylistOutlastsARefusalOfOverHalfAnHour(t *testing.T) {
	if knownbug.Fails(t, "it ended on a connected encoder") {
		return
	}
	s := newStreamer(t, ReconnectSettings{})
	s.refuse(playview.MaxReconnectWindow+playview.Silence, s.connected)
	require.False(t, s.view().Ended, "it ended on a connected encoder")
}
