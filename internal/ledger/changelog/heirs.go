package changelog

import (
	"cmp"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// A restored life that finds a later name in the logs hands over to an heir, with a name later still. What it did until then counts as done just before its heir.

// heirs finds those.
type heirs struct {
	// restored has the lives that began with a restore, and last the newest life since each restore.
	restored map[int64]bool
	last     map[int64]int64
}

func (h heirs) hear(restored, began int64) {
	h.restored[restored] = h.restored[restored] || began == restored && began != 0
	h.last[restored] = max(h.last[restored], began)
}

// of returns the name of a life's heir, or its own.
func (h heirs) of(name int64) int64 {
	if h.restored[name] {
		return h.last[name]
	}
	return name
}

// introduce puts each heir's first change before all others, so that the ledger knows of it when it meets the life that it took over from.
func (h heirs) introduce(changes []*pb.Change) {
	turn := func(c *pb.Change) int {
		if h.restored[c.RestoredUnixMs] && money.LifeOf(c) != c.RestoredUnixMs && c.Serial == 1 {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(changes, func(a, b *pb.Change) int { return cmp.Compare(turn(a), turn(b)) })
}
