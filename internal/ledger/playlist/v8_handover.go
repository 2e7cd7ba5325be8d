package playlist

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
)

// adoptAtVersion8 is frozen, so that a log of that version replays to the state that it gave.
func (m *Machine) adoptAtVersion8(ch, handed *channel, cmd *pb.Adopt) {
	undelivered := handed.undelivered
	handed.undelivered = nil
	if cmd.Lost == nil {
		m.goOnFrom(ch, handed)
		return
	}
	for _, n := range undelivered {
		m.post(outbox.Notice{Subject: ch.name, Creation: n.Creation, Broadcast: n.Broadcast, Turn: n.Turn, Times: n.Times, Backup: n.Backup})
	}
	if handed.broadcast.Number > ch.broadcast.Number {
		m.goOnFrom(ch, handed)
	}
}
