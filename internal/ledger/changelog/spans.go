package changelog

import (
	"fmt"
	"math"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A span is the serials from first to last, of one life. Lists of them are in order.
type span struct{ first, last uint64 }

// gapsOf returns what a ledger lacks if it has this record of a life, which may be nil.
func gapsOf(life *pb.Life) (gaps []span) {
	for _, gap := range life.GetGaps() {
		gaps = append(gaps, span{gap.First, gap.Last})
	}
	return append(gaps, span{life.GetChanges() + 1, math.MaxUint64})
}

// without returns the parts of some spans that are in none of the others.
func without(spans, others []span) (rest []span) {
	for _, s := range spans {
		for len(others) > 0 && others[0].last < s.first {
			others = others[1:]
		}
		covered := s.first - 1
		for _, other := range others {
			if other.first > s.last {
				break
			}
			if other.first > covered+1 {
				rest = append(rest, span{covered + 1, other.first - 1})
			}
			covered = other.last
		}
		if covered < s.last {
			rest = append(rest, span{covered + 1, s.last})
		}
	}
	return rest
}

func (s span) describe(life int64) string {
	since := "the ledger's first"
	if life > 0 {
		since = "those since " + dateOf(life)
	}
	return fmt.Sprintf("changes %d to %d of %s", s.first, s.last, since)
}
