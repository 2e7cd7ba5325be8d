package disputes

import (
	"cmp"
	"hash/maphash"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// need orders disputes by how much would be lost with one.
var need = map[pb.Dispute_Ruling]int{Cleared: 0, Doubted: 1, Rejected: 2, Open: 3}

// leastNeeded returns the dispute that goes when there are too many, which may be the newcomer.
func leastNeeded(records map[proof.Hash]record, newcomerID proof.Hash, newcomer record) proof.Hash {
	return overShare(records, newcomerID, newcomer, func(record) uint64 { return 1 })
}

// overShare returns the dispute that gives up its room for a newcomer, or else the newcomer. It is of the least needed kind, and of rulings the oldest.
//
// One conviction is enough, so room is shared out among the accused, and no cheat can crowd out what there is against another.
// A worker's share is divided among its rivals, or one that had checked a busy cheat could then cheat unseen.
func overShare(records map[proof.Hash]record, newcomerID proof.Hash, newcomer record, size func(record) uint64) proof.Hash {
	holders := append(make([]holder, 0, len(records)+1), holder{newcomerID, newcomer, size(newcomer)})
	for id, r := range records {
		if id == newcomerID || size(r) == 0 || need[r.ruling] > need[holders[0].ruling] {
			continue
		} else if r.ruling != holders[0].ruling {
			holders = holders[:0]
		}
		holders = append(holders, holder{id, r, size(r)})
	}
	if holders[0].ruling > Open {
		return slices.MinFunc(holders, func(a, b holder) int { return a.filedAt.Compare(b.filedAt) }).id
	}
	holders = largestGroup(holders, newcomerID, func(h holder) proof.Key { return h.worker })
	holders = largestGroup(holders, newcomerID, func(h holder) proof.Key { return h.rival })
	return slices.MaxFunc(holders, holder.compare).id
}

type holder struct {
	id proof.Hash
	record
	size uint64
}

var secret = maphash.MakeSeed()

// compare puts last what a group gives up first: its newest accusation. Of doubts it keeps a secret sample, since most are of honest work, and a cheat could do that first.
func (h holder) compare(other holder) int {
	if h.ruling == Doubted {
		return cmp.Compare(maphash.Comparable(secret, h.id), maphash.Comparable(secret, other.id))
	}
	return h.filedAt.Compare(other.filedAt)
}

// largestGroup keeps the group that has most without its last. That must be as much as the newcomer's group has, or
// two would take turns at pushing each other out. Otherwise it keeps the newcomer's.
func largestGroup(holders []holder, newcomer proof.Hash, keyOf func(holder) proof.Key) []holder {
	total, last := map[proof.Key]uint64{}, map[proof.Key]*holder{}
	for i, h := range holders {
		key := keyOf(h)
		if total[key] += h.size; last[key] == nil || h.compare(*last[key]) > 0 {
			last[key] = &holders[i]
		}
	}
	largest, most := keyOf(holders[0]), uint64(0)
	if holders[0].id == newcomer {
		most = total[largest]
	}
	for key := range total {
		if rest := total[key] - last[key].size; rest >= most {
			largest, most = key, rest
		}
	}
	return slices.DeleteFunc(holders, func(h holder) bool { return keyOf(h) != largest })
}

// Turns shares out a referee's time as overShare does room.
type Turns struct {
	// taken counts turns. The maps have the last of each worker, and of each worker and rival.
	taken   int
	workers map[proof.Key]int
	pairs   map[pair]int
}

// Next returns the claim whose turn it is, of those that are ready, or nil.
func (t *Turns) Next(claims []Claim, ready func(*Claim) bool) (next *Claim) {
	if len(claims) == 0 || t.workers == nil {
		t.workers, t.pairs = map[proof.Key]int{}, map[pair]int{}
	}
	for i := range claims {
		c := &claims[i]
		if (next == nil || cmp.Or(t.workers[c.Worker]-t.workers[next.Worker], t.pairs[c.pair()]-t.pairs[next.pair()]) < 0) && ready(c) {
			next = c
		}
	}
	if next != nil {
		t.taken++
		t.workers[next.Worker], t.pairs[next.pair()] = t.taken, t.taken
	}
	return next
}
