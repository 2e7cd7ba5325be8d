package playlist

import (
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// AppendActive appends the channels that are on air, or still have entries or wrong outputs.
func (m *Machine) AppendActive(names []string) []string {
	for _, ch := range m.timerHeap {
		names = append(names, ch.name)
	}
	for _, ch := range m.withWrongOutputs {
		if ch.place == 0 {
			names = append(names, ch.name)
		}
	}
	return m.appendWithForgotten(names)
}

// AppendHeard appends the channels that are no longer active, and were on air within that time. It looks at every channel.
func (m *Machine) AppendHeard(names []string, within time.Duration) []string {
	for _, ch := range m.channels {
		if ch.place == 0 && ch.hasBroadcast() && ch.heard.Add(within) > m.now {
			names = append(names, ch.name)
		}
	}
	return names
}

// A Feed is what one who follows a channel's listings needs.
type Feed struct {
	Now playview.Time
	// Change is nil if the channel has never broadcast, and has no wrong outputs. It has no parts, and its withdrawals are those outputs.
	Change []byte
	// Lifetime is how long before its Until an entry was listed.
	Lifetime playview.Time
	// BroadcastStart is the first position of the newest broadcast.
	BroadcastStart proof.Position
	// Heard is when that last opened one.
	Heard playview.Time
	// HasWithdrawals says that Change has some.
	HasWithdrawals bool
	// Access says which channel of the name this is about. Nothing of an earlier one is fed.
	Access playview.Access
	// Recorded says that some position is known to have been listed while recording was on.
	Recorded bool
}

// Feed is for a follower that has every position before next.
func (m *Machine) Feed(channel string, next proof.Position) Feed {
	ch := m.channels[channel]
	if !ch.hasBroadcast() && m.withWrongOutputs[channel] == nil {
		return Feed{Now: m.now}
	}
	shown, access := ch.shown, ch.control.Access
	shown.Withdrawals = nil
	next = max(next, access.FirstOwn)
	change := shown.withForgottenFrom(next, shown.encode(playview.Cursor{Position: next}, nil))
	log := ch.control.recordingLog
	change = pbconv.Append(change, &pb.Change{Withdrawals: pbconv.Slice(ch.wrongOutputs, playview.WrongOutput.Proto), RecordingLog: log})
	recorded := slices.ContainsFunc(log.GetSteps(), func(s *pb.RecordingLog_Step) bool { return s.On && s.From < uint64(shown.next()) })
	return Feed{m.now, change, ch.lifetime, max(ch.broadcast.Next, access.FirstOwn), ch.heard, len(ch.wrongOutputs) > 0, access, recorded}
}
