// Package rank is the one order of channels, in which whoever is short of something refuses them: from the last.
//
// A tenant cannot move a channel forward. Only the admin gives a priority above 0, and the date is the playlist group's.
package rank

import (
	"cmp"
	"hash/crc32"
	"math"

	"github.com/tombola-live/tombola/proof/canon"
)

// A Rank is a channel's place in the order.
type Rank struct {
	// The higher Priority comes first.
	Priority int32
	// SinceMs is when the channel came on air, in Unix ms. The earlier comes first.
	SinceMs uint64
	// Tie orders channels that came on air in the same ms.
	Tie uint32
}

// Of returns a channel's rank. With a sinceMs of 0 it is not on air, and comes after all of its priority that are.
func Of(channel string, priority int32, sinceMs uint64) Rank {
	return Rank{priority, cmp.Or(sinceMs, math.MaxUint64), crc32.ChecksumIEEE([]byte(channel))}
}

// OffAir returns the rank that the same channel has while it is not on air.
func (r Rank) OffAir() Rank { return Rank{r.Priority, math.MaxUint64, r.Tie} }

// Compare is negative if r comes first, and so is kept for longer.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(cmp.Compare(other.Priority, r.Priority), cmp.Compare(r.SinceMs, other.SinceMs), cmp.Compare(r.Tie, other.Tie))
}

// A CutOff refuses the channels from some rank on. The zero value refuses none.
type CutOff struct {
	set   bool
	first Rank
}

// From returns the cut-off that refuses a rank and all after it.
func From(first Rank) CutOff { return CutOff{true, first} }

// IsSet reports whether it refuses any rank.
func (c CutOff) IsSet() bool { return c.set }

// Refuses reports whether a rank is past the cut-off.
func (c CutOff) Refuses(r Rank) bool { return c.set && r.Compare(c.first) >= 0 }

// Stricter returns the cut-off that refuses all that either does.
func Stricter(a, b CutOff) CutOff {
	if !a.set || b.Refuses(a.first) {
		return b
	}
	return a
}

// Fields implements canon.Value.
func (c *CutOff) Fields(codec *canon.Codec) {
	codec.Bool(&c.set)
	priority := uint32(c.first.Priority)
	if canon.U32(codec, &priority); codec.Decoding() {
		c.first.Priority = int32(priority)
	}
	canon.U64(codec, &c.first.SinceMs)
	canon.U32(codec, &c.first.Tie)
}
