package docket

import (
	"cmp"
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// leastNeeded returns the dispute that goes when there are too many, which may be the newcomer.
// That is the oldest that was cleared, or else rejected, or else one of those that have more than their share.
func leastNeeded(records map[proof.Hash]record, newcomerID proof.Hash, newcomer record) proof.Hash {
	id, least := newcomerID, newcomer
	for other, r := range records {
		if r.ruling != Open && (least.ruling == Open || r.ruling < least.ruling || r.ruling == least.ruling && r.filedAt.Before(least.filedAt)) {
			id, least = other, r
		}
	}
	if least.ruling != Open {
		return id
	}
	return overShare(records, newcomerID, newcomer, func(record) uint64 { return 1 })
}

// overShare returns the dispute that gives up its room for a newcomer, or else the newcomer.
//
// One conviction is enough, so room is shared out among the accused, and no cheat can crowd out what there is against another.
// A worker's share is divided among its rivals, or one that had checked a busy cheat could then cheat unseen. Of a pair's disputes the oldest stay.
func overShare(records map[proof.Hash]record, newcomerID proof.Hash, newcomer record, size func(record) uint64) proof.Hash {
	holders := append(make([]holder, 0, len(records)+1), holder{newcomerID, &newcomer, size(newcomer)})
	for id, r := range records {
		if id != newcomerID && size(r) > 0 {
			holders = append(holders, holder{id, &r, size(r)})
		}
	}
	holders = largestGroup(holders, newcomerID, func(r *record) proof.Key { return r.worker })
	holders = largestGroup(holders, newcomerID, func(r *record) proof.Key { return r.rival })
	return slices.MaxFunc(holders, func(a, b holder) int { return a.filedAt.Compare(b.filedAt) }).id
}

type holder struct {
	id proof.Hash
	*record
	size uint64
}

// largestGroup keeps the group that has most without its newest. That must be as much as the newcomer's group has, or
// two would take turns at pushing each other out. Otherwise it keeps the newcomer's.
func largestGroup(holders []holder, newcomer proof.Hash, keyOf func(*record) proof.Key) []holder {
	total, newest := map[proof.Key]uint64{}, map[proof.Key]holder{}
	for _, h := range holders {
		key := keyOf(h.record)
		if total[key] += h.size; newest[key].record == nil || h.filedAt.After(newest[key].filedAt) {
			newest[key] = h
		}
	}
	largest, most := keyOf(holders[0].record), uint64(0)
	if holders[0].id == newcomer {
		most = total[largest]
	}
	for key := range total {
		if rest := total[key] - newest[key].size; rest >= most {
			largest, most = key, rest
		}
	}
	return slices.DeleteFunc(holders, func(h holder) bool { return keyOf(h.record) != largest })
}

// Turns shares out a referee's time as overShare does room.
type Turns struct {
	// taken counts turns. The maps have the last of each worker, and of each worker and rival.
	taken   int
	workers map[proof.Key]int
	pairs   map[[2]proof.Key]int
}

// Next returns the claim whose turn it is, of those that are ready, or nil.
func (t *Turns) Next(view *View, ready func(*Claim) bool) (next *Claim) {
	if len(view.Open) == 0 || t.workers == nil {
		t.workers, t.pairs = map[proof.Key]int{}, map[[2]proof.Key]int{}
	}
	pair := func(c *Claim) [2]proof.Key { return [2]proof.Key{c.Worker, c.Rival} }
	for i := range view.Open {
		c := &view.Open[i]
		if (next == nil || cmp.Or(t.workers[c.Worker]-t.workers[next.Worker], t.pairs[pair(c)]-t.pairs[pair(next)]) < 0) && ready(c) {
			next = c
		}
	}
	if next != nil {
		t.taken++
		t.workers[next.Worker], t.pairs[pair(next)] = t.taken, t.taken
	}
	return next
}
