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

// abandonHolder makes gaps of the positions that a gateway has opened. It has died with an encoder's process,
// so nobody will send those segments again, and the playlist need not wait for their deadlines.
func (ch *channel) abandonHolder(now playview.Time, gateway uint64) {
	for i := range ch.pending {
		if s := &ch.pending[i]; s.opened() && s.holder == gateway && s.holder != 0 {
			ch.gap(now, i)
		}
	}
}

// FirstHolder returns the clock of the gateway that a channel's playlist waits for, or 0.
func (m *Machine) FirstHolder(channel string) uint64 {
	if ch := m.channels[channel]; ch != nil && len(ch.pending) > 0 {
		return ch.pending[0].holder
	}
	return 0
}
