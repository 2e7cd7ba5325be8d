package sim

import (
	"bytes"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// A ban is the suspect's conviction. It has no id while the suspect is free.
type ban struct {
	id        []byte
	heldUntil uint64
	forfeited bool
}

func (k *bank) convict(evidence []byte, result money.Result) {
	switch {
	case k.ban.id != nil:
	case k.evidence[string(evidence)]:
		k.world.counts["overturned evidence"]++
		require(result.Err != nil, "evidence convicted again after its overturn")
	default:
		k.ban = ban{id: evidence, heldUntil: k.round() + rules().HoldRounds}
	}
	k.evidence[string(evidence)] = true
}

func (k *bank) overturn(id []byte, result money.Result) {
	if !bytes.Equal(id, k.ban.id) || k.ban.forfeited {
		return
	}
	require(result.Err == nil, "an overturn was refused: %v", result.Err)
	k.ban = ban{}
	for _, b := range k.books {
		if b.held != nil {
			k.world.counts["held win paid"]++
			k.pay(b, b.held)
			b.held = nil
		}
	}
}

func (k *bank) forfeitIfDue() {
	if k.ban.id == nil || k.round() != k.ban.heldUntil {
		return
	}
	k.ban.forfeited = true
	for _, b := range k.books {
		if b.held != nil {
			k.world.counts["held win forfeited"]++
			b.held, b.forfeited = nil, true
		}
	}
}

// withhold reports whether a ban keeps a book from paying its winner.
func (k *bank) withhold(b *book, winner *pb.Stub) bool {
	switch {
	case b.held != nil:
	case k.ban.id == nil || !bytes.Equal(winner.Worker, suspect[:]):
		return false
	case k.ban.forfeited:
		b.forfeited = true
	default:
		b.held = winner
	}
	return true
}

func (k *bank) auditBan(state *pb.InspectResponse) {
	for _, w := range state.Workers {
		banned := k.ban.id != nil && bytes.Equal(w.Key, suspect[:])
		require(banned == (w.Standing == pb.Worker_STANDING_BANNED), "worker %.1x has the wrong standing, %v", w.Key, w.Standing)
		require((banned && k.ban.forfeited) == (w.Bond == 0), "worker %.1x has the wrong bond, %d", w.Key, w.Bond)
	}
}
