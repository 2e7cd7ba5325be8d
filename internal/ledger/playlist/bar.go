package playlist

import pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"

// A Bar is what the money group has ordered for a channel. The playlist group enforces it, since a gateway may be paused or dead.
type Bar struct {
	// Ends rises whenever the broadcast on air must end, as it does at each suspension.
	Ends      uint64
	Suspended bool
	// Fresh, which only a command has, says that the order is not from before there were bars. So it also ends a broadcast that is.
	Fresh bool
	// Access has an order of its own, by its version.
	Access Access
	// So has Recording, which only a command has. A channel keeps the log, and never changes one in place.
	Recording    RecordingOrder
	recordingLog *pb.RecordingLog
}

func (b Bar) follows(other Bar) bool {
	return b.Ends > other.Ends || b.Ends == other.Ends && other.Suspended && !b.Suspended
}

// Barred reports whether a channel has this bar or a later one.
func (m *Machine) Barred(channel string, bar Bar) bool {
	var has Bar
	if ch := m.channels[channel]; ch != nil {
		has = ch.bar
	}
	return !bar.follows(has) && bar.Access.Version <= has.Access.Version && !m.isNewOrder(has.recordingLog, bar.Recording)
}

func (m *Machine) bar(ch *channel, bar Bar) Result {
	if m.version >= version7 {
		// A deletion and the next creation can come as one bar. The end frees a position, so it goes first.
		m.order(ch, bar)
	} else {
		bar.Access.Deleted, bar.Access.Recreated = false, false
	}
	if bar.Access.Version > ch.bar.Access.Version && m.version >= version6 {
		ch.setAccess(bar.Access)
	}
	m.orderRecording(ch, bar.Recording)
	m.order(ch, bar)
	return Result{}
}

// order ends or suspends a channel's broadcast, unless the bar is an old one.
func (m *Machine) order(ch *channel, bar Bar) {
	if !bar.follows(ch.bar) {
		return
	}
	if bar.Ends > ch.bar.Ends && ch.broadcast.Number > 0 && (ch.beganUnderBar || bar.Suspended || bar.Fresh) {
		until := ch.broadcast.Next // An order may come after the broadcast that followed it.
		if bar.Ends > ch.senders.ends {
			if !bar.Suspended { // After a suspension an uploader may go on.
				ch.uploadLog.noteOrder(ch.broadcast.Number)
				ch.senders.banish()
			}
			m.end(ch, &pb.End{Broadcast: ch.broadcast.Number, Stopped: true})
			until = ch.next()
		}
		for i := 0; i < len(ch.pending) && ch.pending[i].entry.Position < until; i++ {
			ch.gap(m.now, i) // Or it would be listed later, or hide until then what is decided behind it.
		}
	}
	ch.bar.Ends, ch.bar.Suspended = bar.Ends, bar.Suspended
}
