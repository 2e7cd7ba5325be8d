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

// lead has a leader hold windows for so long.
func (s *streamer) lead(roster *Roster, d time.Duration, anyGateway, newcomer bool) {
	for range d / AskForSlatesEvery {
		s.wait(AskForSlatesEvery.Milliseconds())
		now := time.UnixMilli(int64(s.machine.Now()))
		if newcomer {
			roster.Take(now, s.machine, []*pb.EncoderReport{{Channel: "news", Id: 1, Sequence: uint64(s.machine.Now()), Newcomer: true}})
		}
		for _, channel := range roster.WindowsToHold(now, s.machine, anyGateway) {
			s.apply(&pb.Command{Channel: channel, Op: &pb.Command_HoldWindow{HoldWindow: new(pb.HoldWindow)}})
			s.restart(s.t)
		}
	}
}

func TestAWindowWaitsForAnEncoderThatMayBeBack(t *testing.T) {
	const window = 15 * time.Second
	for turn, leave := range waysToLeave {
		open := map[outbox.Turn]time.Duration{outbox.Finished: window, outbox.Lost: playview.Silence}[turn]
		for name, meanwhile := range map[string]func(*streamer, *Roster){
			"it is slow to start": func(s *streamer, r *Roster) { s.lead(r, 10*time.Second, true, true) },
			"no gateway is up": func(s *streamer, r *Roster) {
				s.lead(r, 10*time.Second, false, false)
				s.lead(r, 3*time.Second, true, false)
			},
		} {
			s, roster := newStreamer(t, ReconnectSettings{Window: window}), new(Roster)
			leave(s)
			s.lead(roster, open-time.Second, true, false)
			meanwhile(s, roster)
			require.True(t, s.view().Reconnecting, name)
			require.Len(t, s.view().Entries, playview.MinEntries, name)
			s.connect(false)
			s.send(1)
			require.Equal(t, []string{fmt.Sprint(1, outbox.Started)}, s.events(), name)
		}
	}
}

func TestAWindowIsHeldForAMinuteAtMostAndForNoOtherCause(t *testing.T) {
	for anyGateway, lasts := range map[bool]time.Duration{true: 15 * time.Second, false: 75 * time.Second} {
		s, roster := newStreamer(t, ReconnectSettings{Window: 15 * time.Second}), new(Roster)
		s.finish()
		s.lead(roster, lasts-AskForSlatesEvery, anyGateway, false)
		require.False(t, s.view().Ended)
		s.lead(roster, AskForSlatesEvery, anyGateway, false)
		require.True(t, s.view().Ended)
	}
}
