package playlist

import (
	"maps"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/version"
)

// No archive has a playlist group's log. It has an hourly backup, and a checkpoint of each channel after every change but a segment's.
// So a restore, and the emptying of a lost cell, go on from a handover, as a move does.

// An Adoption is a handover for the archive. One that came from another cell has its move's epoch, and a checkpoint has 0.
type Adoption struct {
	Channel string
	*pb.Adopt
}

// noteChange has a checkpoint made of a channel at the end of the batch.
func (m *Machine) noteChange(ch *channel) {
	if m.version < version.V9 || ch.placement.released || !ch.hasBroadcast() && len(ch.wrongOutputs) == 0 {
		return
	}
	if m.changed == nil {
		m.changed = map[string]*channel{}
	}
	m.changed[ch.name] = ch
}

// comesWithEachSegment is true of the commands that are too many for checkpoints.
func comesWithEachSegment(cmd *pb.Command) bool {
	return SegmentOf(cmd) != nil || cmd.GetAddSlate() != nil || cmd.GetHoldWindow() != nil || cmd.GetPost() != nil || cmd.GetSkip() != nil || cmd.GetUploadClaim() != nil
}

// takeCheckpoints leaves out usage, sessions and notices of gaps. Those can be large, and the archive gets each piece as it comes.
func (m *Machine) takeCheckpoints() (all []Adoption) {
	if len(m.changed) == 0 {
		return nil
	}
	waiting := m.outbox.BroadcastNotices(func(channel string) bool { return m.changed[channel] != nil })
	for _, name := range slices.Sorted(maps.Keys(m.changed)) {
		ch := m.changed[name]
		ch.checkpoints++
		c := ch.lasting(waiting[name])
		c.usage, c.sessions = History{}, sessionLog{}
		all = append(all, Adoption{name, &pb.Adopt{Handover: c.encode()}})
	}
	m.changed = nil
	return all
}

// AdoptOffline is for a restore. It may be given a handover again, and in any order. ResumeOffline must follow the last.
func (m *Machine) AdoptOffline(a Adoption) error {
	handed, err := decodeHandover(a.Handover)
	if err != nil || handed == nil {
		return err
	}
	if ch, refusal := m.channel(a.Channel, true); refusal == 0 {
		m.adoptOffline(ch, handed, a.Epoch != 0)
	}
	return nil
}

func (m *Machine) adoptOffline(ch, handed *channel, hasMoved bool) {
	own := *ch
	if handed.isNewerThan(ch) {
		m.takeOver(ch, handed)
	} else if hasMoved {
		ch.addLogsOf(handed)
	}
	if !hasMoved {
		// The leap is reckoned from the backup's positions, so that a later restore with fewer files leaps further. The money group
		// repeats its orders, and may have lost the last. No checkpoint has the settings that come with each listing.
		ch.shown, ch.pending, ch.control, ch.reconnect.ReconnectSettings = own.shown, own.pending, own.control, own.reconnect.ReconnectSettings
		if ch.heard = max(ch.heard, own.heard); handed.isNewerThan(&own) {
			ch.wrongOutputs = handed.wrongOutputs
		}
	} else if next := max(own.next(), handed.next()); ch.next() < next {
		ch.shown.leap(next)
		ch.pending = nil
	}
	m.indexWrongOutputs(ch)
	m.timerHeap.schedule(ch, m.version)
}

// ResumeOffline ends the broadcast that a channel's newest handover has on air, after the notices that it has as waiting.
// It follows Repost, which needs their numbers to be free.
func (m *Machine) ResumeOffline(name string) {
	ch := m.channels[name]
	if ch == nil || ch.placement.released {
		return
	}
	m.requeue(ch)
	backup := m.date
	m.date = max(m.date, ch.startedUnixMs) // No end is dated before its start.
	m.loseBroadcast(ch)
	m.settle(ch, &Outcome{})
	m.date = backup
}
