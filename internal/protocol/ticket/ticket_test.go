package ticket_test

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func TestExactlyOneTicketOfAFullBookWins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ends := rapid.SliceOfNDistinct(rapid.Uint64Min(1), 1, 50, rapid.ID).Draw(t, "ends")
		slices.Sort(ends)
		book := ticket.Book{Prize: ticket.Amount(slices.Max(ends))}
		point := book.Point(ticket.Seed(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "seed")))
		var offset, winners ticket.Amount
		for _, end := range ends {
			slice := ticket.Slice{Offset: offset, Size: ticket.Amount(end) - offset}
			require.True(t, slice.Within(book.Prize))
			if slice.Covers(point) {
				winners++
			}
			offset += slice.Size
		}
		require.EqualValues(t, 1, winners)
	})
}

func TestASliceCannotWrapAround(t *testing.T) {
	wrapping := ticket.Slice{Offset: 5, Size: math.MaxUint64}
	require.False(t, wrapping.Within(10))
	require.False(t, wrapping.Covers(3))
}

// Reducing only 64 bits would favour the first third of this prize two to one.
func TestPointsAreEvenInAHugeBook(t *testing.T) {
	const draws, third = 30_000, 1 << 62
	book := ticket.Book{Prize: 3 * third}
	var hits [3]int
	for i := range uint64(draws) {
		binary.BigEndian.PutUint64(book.ID[:], i)
		hits[book.Point(ticket.Seed{})/third]++
	}
	for _, n := range hits {
		require.InEpsilon(t, draws/3, n, 0.04)
	}
}
