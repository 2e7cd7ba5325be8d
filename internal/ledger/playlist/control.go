package playlist

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// A ChannelControl holds the money group's end, suspend, access and recording orders for a channel. The playlist group enforces it, since a gateway may be paused or dead.
type ChannelControl struct {
	// Ends rises whenever the broadcast on air must end, as it does at each suspension. These three are the catalog's.
	Ends      uint64
	Suspended bool
	Counted   []CountedEnd
	// CellOrders are the cell's own, until the catalog has them. A channel never changes either list in place.
	CellOrders []CellOrder
	// Settled, which only a command has, names those of them whose outcome the catalog's three include.
	Settled []uint64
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
	if _, released := m.HasReleased(channel); released && len(control.CellOrders) > 0 { // Its next cell would not hear of them.
		return false
	}
	return !m.withStaleControl[channel] && !control.follows(has) && has.hasCellOrdersOf(control) &&
		control.Access.Version <= has.Access.Version && !m.isNewOrder(has.recordingLog, control.Recording)
}

// Enforced is for a cell's order of version 8. It returns whether a channel is suspended, and the Ends that a control must pass to end its broadcast. Both may yet change if isStale.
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
	m.takeCellOrders(ch, control)
	return Result{}
}

// order ends or suspends a channel's broadcast, unless the channel control is an old one.
func (m *Machine) order(ch *channel, control ChannelControl) {
	if !control.follows(ch.control) {
		return
	}
	if ch.control.lacksEndAfter(ch.control.Ends, control) && (ch.beganUnderControl || control.Suspended || control.Fresh) {
		// An order may come after the broadcast that followed it.
		m.stop(ch, ch.control.lacksEndAfter(max(ch.control.Ends, ch.arbiter.ends), control), control.Suspended)
	}
	ch.control.Ends, ch.control.Suspended, ch.control.Counted = control.Ends, control.Suspended, control.Counted
}

// lacksEndAfter reports whether a control has an end beyond that count which no order of the cell's has carried out.
func (b ChannelControl) lacksEndAfter(ends uint64, control ChannelControl) bool {
	carriedOut := slices.DeleteFunc(slices.Clone(control.Counted), func(e CountedEnd) bool { return e.Ends <= ends || !b.holds(e.OrderID) })
	return control.Ends > ends+uint64(len(carriedOut))
}

// stop makes gaps of the positions that are undecided: those before the newest broadcast, or if it ends that too, all.
func (m *Machine) stop(ch *channel, endsNewest, suspends bool) {
	if ch.broadcast.Number == 0 {
		return
	}
	until := ch.broadcast.Next
	if endsNewest {
		if !suspends { // After a suspension an uploader may go on.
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
