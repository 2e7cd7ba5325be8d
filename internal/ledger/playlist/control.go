package playlist

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// A ChannelControl holds the money group's end, suspend, access and recording orders for a channel. The playlist group enforces it, since a gateway may be paused or dead.
type ChannelControl struct {
	// Ends rises whenever the broadcast on air must end, as it does at each suspension.
	Ends      uint64
	Suspended bool
	// Fresh, which only a command has, says that the order is not from before there were channel controls. So it also ends a broadcast that is.
	Fresh bool
	// Access has an order of its own, by its version.
	Access playview.Access
	// So has Recording, which only a command has. A channel keeps the log, and never changes one in place.
	Recording    RecordingOrder
	recordingLog *pb.RecordingLog
}

func (b ChannelControl) follows(other ChannelControl) bool {
	return b.Ends > other.Ends || b.Ends == other.Ends && other.Suspended && !b.Suspended
}

// HasControl reports whether a channel has this channel control or a later one.
func (m *Machine) HasControl(channel string, control ChannelControl) bool {
	var has ChannelControl
	if ch := m.channels[channel]; ch != nil {
		has = ch.control
	}
	return !m.withStaleControl[channel] && !control.follows(has) && control.Access.Version <= has.Access.Version && !m.isNewOrder(has.recordingLog, control.Recording)
}

// Enforced returns whether a channel is suspended, and the Ends that a control must pass to end its broadcast. Both may yet change if isStale.
func (m *Machine) Enforced(channel string) (control ChannelControl, isStale bool) {
	if ch := m.channels[channel]; ch != nil {
		control = ChannelControl{Ends: max(ch.control.Ends, ch.arbiter.ends), Suspended: ch.control.Suspended}
	}
	return control, m.withStaleControl[channel]
}

func (m *Machine) applyControl(ch *channel, control ChannelControl) Result {
	if m.version >= version7 {
		// A deletion and the next creation can come as one channel control. The end frees a position, so it goes first.
		m.order(ch, control)
	} else {
		control.Access.Deleted, control.Access.Recreated = false, false
	}
	if control.Access.Version > ch.control.Access.Version && m.version >= version6 {
		ch.setAccess(control.Access)
	}
	m.orderRecording(ch, control.Recording)
	m.order(ch, control)
	return Result{}
}

// order ends or suspends a channel's broadcast, unless the channel control is an old one.
func (m *Machine) order(ch *channel, control ChannelControl) {
	if !control.follows(ch.control) {
		return
	}
	if control.Ends > ch.control.Ends && ch.broadcast.Number > 0 && (ch.beganUnderControl || control.Suspended || control.Fresh) {
		until := ch.broadcast.Next // An order may come after the broadcast that followed it.
		if control.Ends > ch.arbiter.ends {
			if !control.Suspended { // After a suspension an uploader may go on.
				m.noteOrder(ch)
				ch.oldSenders.banish()
			}
			m.end(ch, &pb.End{Broadcast: ch.broadcast.Number, Stopped: true})
			until = ch.next()
		}
		for i := 0; i < len(ch.pending) && ch.pending[i].entry.Position < until; i++ {
			ch.gap(m.now, i) // Or it would be listed later, or hide until then what is decided behind it.
		}
	}
	ch.control.Ends, ch.control.Suspended = control.Ends, control.Suspended
}
