package playlist

import "github.com/tombola-live/tombola/internal/ledger/playview"

// This file keeps the decisions of package standby: which encoder went on air, and why.

// A Reason says why a sender asks for the channel. Its number is stored.
type Reason uint8

// The reasons. The first two are a newcomer's, and the rest a standby's.
const (
	// Newest takes the channel from whoever has it, who is disconnected.
	Newest Reason = iota
	// Vacant says that the sender on air had stopped sending.
	Vacant
	// Failover replaces a sender that is silent or gone.
	Failover
	// Failback replaces a backup encoder with the primary.
	Failback
)

func (r Reason) fromStandby() bool { return r == Failover || r == Failback }

// A Switch says how an encoder comes to be on air.
type Switch struct {
	Reason Reason
	// Replaces is the broadcast that a standby has judged. It takes the place of no other.
	Replaces uint64
	// Backup says that the encoder came by a backup URL, and Reports that its process reports it several times a second.
	Backup, Reports bool
}

// EncoderRole is what users call an encoder, by the URL that it came by.
func EncoderRole(backup bool) string {
	if backup {
		return "backup"
	}
	return "primary"
}

// admitStandby is admit for a standby. Of several that saw the same failure, the first wins.
func (ch *channel) admitStandby(now playview.Time, cmd *start) playview.Refusal {
	if cmd.Sender.Replaces != ch.broadcast.Number || cmd.Sender.Ends < ch.control.Ends {
		return playview.ErrFenced
	}
	ch.senders.setNewest(now, cmd)
	// A gateway has died with the encoder's process. Nobody will send its segments again, so the playlist need not wait for their deadlines.
	for i := range ch.pending {
		if s := &ch.pending[i]; s.opened() && s.holder == cmd.Displaces && s.holder != 0 {
			ch.gap(now, i)
		}
	}
	return 0
}

// FirstHolder returns the clock of the gateway that a channel's playlist waits for, or 0.
func (m *Machine) FirstHolder(channel string) uint64 {
	if ch := m.channels[channel]; ch != nil && len(ch.pending) > 0 {
		return ch.pending[0].holder
	}
	return 0
}
