package history

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// recordsPerPage is about 300 kB.
const recordsPerPage = 1000

// A Collection merges any number of records in memory, as a restore must.
type Collection backlog

// Add takes records in any order, and any number of times.
func (c Collection) Add(records []*pb.BroadcastRecord) {
	for _, r := range records {
		key := recordKey{r.Channel, r.Number}
		c[key] = merge(c[key], r)
	}
}

// Pages yields them in the order of a store's file, in which that takes them fastest.
func (c Collection) Pages() iter.Seq[[]*pb.BroadcastRecord] {
	return slices.Chunk(slices.SortedFunc(maps.Values(c), func(a, b *pb.BroadcastRecord) int {
		return cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Number, b.Number))
	}), recordsPerPage)
}
