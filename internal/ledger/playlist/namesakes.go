package playlist

import "github.com/tombola-live/tombola/internal/ledger/playview"

// A group knows channels by name, and a name can outlive its channel: by a deletion, or by a restore that loses its creation.
// So each Start says which channel it is of. See journal/bugs/restores/events-and-usage-of-a-namesake.md.

// AccountUsage is what a name has used, and the account that used it. That is empty if none has broadcast since version 8.
type AccountUsage struct {
	Account string
	History
}

func (ch *channel) accountUsage() AccountUsage { return AccountUsage{ch.creation.Account, ch.usage} }

// startAs runs a Start of this one of the name's channels.
func (m *Machine) startAs(ch *channel, creation playview.Creation, cmd *start, out *Outcome) Result {
	if !creation.IsKnown() || creation == ch.creation {
		return m.start(ch, cmd)
	}
	if ch.creation.IsKnown() {
		// The word of the last one's deletion may still be on its way. All of its notices must be made before the name passes on.
		control := ch.control
		m.order(ch, ChannelControl{Ends: cmd.Sender.catalogEnds()})
		ch.control = control // No gateway's word may lift a suspension.
		m.settle(ch, out)
	}
	last := ch.broadcast.Number
	result := m.start(ch, cmd)
	if ch.broadcast.Number != last {
		ch.passTo(creation)
	}
	return result
}

// passTo gives a name to another channel. Usage stays within its account, whose bill has that of its deleted channels too.
func (ch *channel) passTo(creation playview.Creation) {
	if ch.creation.IsKnown() && ch.creation.Account != creation.Account {
		ch.usage, ch.unseen = History{}, unseenUsage{}
	}
	ch.creation = creation
}
