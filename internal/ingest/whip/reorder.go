package whip

import (
	"time"

	"github.com/pion/rtp"
)

// maxHeld bounds the packets that wait behind a missing one. It is over half a second at 30 Mbit/s.
const maxHeld = 2048

// A reorderer passes a track's packets on in order, once each.
type reorderer struct {
	// patience is how long a missing packet is waited for.
	patience time.Duration
	// emit is told whether any packet before this one was given up.
	emit func(p *rtp.Packet, afterLoss bool) error

	begun bool
	// slots has a place for each sequence number from next to the highest that has come. The first is empty.
	next  uint16
	slots []slot
	lost  bool
	// strays counts the packets in a row that were far from next.
	strays int
}

type slot struct {
	packet *rtp.Packet
	// missed is when a later packet showed that it is missing, and asked when it was last asked for.
	missed, asked time.Time
}

func (r *reorderer) add(p *rtp.Packet, now time.Time) error {
	if !r.begun {
		r.begun, r.next = true, p.SequenceNumber
	}
	i := int(int16(p.SequenceNumber - r.next))
	if i >= maxHeld || i <= -maxHeld {
		const leapAfter = 4
		if r.strays++; r.strays < leapAfter {
			return nil
		}
		if err := r.flush(); err != nil {
			return err
		}
		r.next, r.lost, i = p.SequenceNumber, true, 0
	}
	if r.strays = 0; i < 0 {
		return nil
	}
	for len(r.slots) <= i {
		r.slots = append(r.slots, slot{missed: now})
	}
	r.slots[i].packet = p
	return r.release(now)
}

// release passes on all that no longer waits for anything.
func (r *reorderer) release(now time.Time) error {
	for len(r.slots) > 0 && (r.slots[0].packet != nil || now.Sub(r.slots[0].missed) >= r.patience) {
		p, afterLoss := r.slots[0].packet, r.lost
		r.slots[0] = slot{}
		if r.slots, r.next, r.lost = r.slots[1:], r.next+1, p == nil; p == nil {
			continue
		}
		if err := r.emit(p, afterLoss); err != nil {
			return err
		}
	}
	return nil
}

// flush gives up every missing packet.
func (r *reorderer) flush() error {
	if len(r.slots) == 0 {
		return nil
	}
	return r.release(r.slots[len(r.slots)-1].missed.Add(r.patience))
}

// missing returns the packets to ask for now, each of which is asked for again after a while.
func (r *reorderer) missing(now time.Time, again time.Duration) (numbers []uint16) {
	for i := range r.slots {
		if s := &r.slots[i]; s.packet == nil && now.Sub(s.asked) >= again {
			s.asked, numbers = now, append(numbers, r.next+uint16(i))
		}
	}
	return numbers
}
