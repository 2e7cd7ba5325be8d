package money

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Assigned returns the k gateways, of those named, that a worker with this salt serves.
// It is rendezvous hashing: a gateway that comes or goes moves only its own share of the workers.
func Assigned(salt uint64, gateways []string, k int) []string {
	type ranked struct {
		name  string
		score uint64
	}
	ranks := make([]ranked, len(gateways))
	buf := binary.BigEndian.AppendUint64(make([]byte, 0, 8+maxName), salt)
	for i, name := range gateways {
		h := proof.Sum(append(buf, name...))
		ranks[i] = ranked{name, binary.BigEndian.Uint64(h[:])}
	}
	slices.SortFunc(ranks, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.name, b.name))
	})
	names := make([]string, min(max(k, 0), len(ranks)))
	for i := range names {
		names[i] = ranks[i].name
	}
	return names
}

// Reach returns how many gateways each worker serves: k, or up to four times that if each of many gateways would draw few workers.
// With a mean of 11, some draw 3 to 6, and trim or stop while others' workers idle. No worker can choose any of its gateways.
func Reach(k, gateways, workers int) int {
	const manyGateways, enoughWorkers = 8, 32
	if gateways < manyGateways {
		return min(coveringReach(k, gateways, workers), 4*k)
	}
	return min(max(k, enoughWorkers*gateways/max(workers, 1)), 4*k)
}

// coveringReach raises k until it is unlikely that any gateway draws no worker at all. The default covers three gateways, and there a lower rule is meant.
func coveringReach(k, gateways, workers int) int {
	const fewGateways, chance = 3, 0.001
	for gateways > fewGateways && k < gateways && float64(gateways)*math.Pow(1-float64(k)/float64(gateways), float64(workers)) > chance {
		k++
	}
	return k
}

func (s *funds) reach(cell uint32) int {
	return Reach(int(s.rules.GatewaysPerWorker), len(s.membership.presentIn(cell)), s.active[cell])
}

// countActive runs once a round. Retired and banned keys are kept for ever, and serve no gateway.
func (s *funds) countActive() {
	s.active = map[uint32]int{}
	for _, w := range s.workers {
		if w.Standing == pb.Worker_STANDING_ACTIVE {
			s.active[w.Cell]++
		}
	}
}
