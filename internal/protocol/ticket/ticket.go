// Package ticket holds the formats and arithmetic of lottery pay: books, their tickets, and the draw.
package ticket

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// An Amount is money, in the network's smallest unit.
type Amount uint64

// A Round numbers the draws.
type Round uint64

// A Seed is a round's randomness.
type Seed [32]byte

// A BookID is chosen at random by the gateway, which makes buying safe to retry.
type BookID [16]byte

func (id BookID) String() string { return hex.EncodeToString(id[:]) }

const (
	// WorkerMargin is how many rounds must remain before the draw for a worker to take a ticket.
	WorkerMargin Round = 2
	// GatewayMargin is how many rounds before the draw a gateway stops using a book.
	GatewayMargin Round = 5
)

// A Book is the range [0, Prize), of which one point wins Prize. The network signs it.
type Book struct {
	ID BookID
	// Gateway is the incarnation key that alone may issue the book's tickets.
	Gateway proof.Key
	Prize   Amount
	Draw    Round
	proof.Signed
}

// Tag implements proof.Statement.
func (*Book) Tag() string { return "tombola/book/1" }

// Fields implements canon.Value.
func (b *Book) Fields(c *canon.Codec) {
	c.Fixed(b.ID[:])
	b.Gateway.Fields(c)
	canon.U64(c, &b.Prize)
	canon.U64(c, &b.Draw)
	c.Fixed(b.Signature[:])
}

// Point returns the book's winning point, given the seed of its draw.
func (b *Book) Point(seed Seed) Amount {
	h := proof.Sum(append(append([]byte("tombola/draw/1\x00"), seed[:]...), b.ID[:]...))
	// Reducing 128 bits leaves a bias under 2^-64.
	return Amount(bits.Rem64(binary.BigEndian.Uint64(h[:]), binary.BigEndian.Uint64(h[8:]), uint64(b.Prize)))
}

// A Slice is the part [Offset, Offset+Size) of a book.
type Slice struct {
	Offset, Size Amount
}

// Covers reports whether the point lies in the slice.
func (s Slice) Covers(point Amount) bool { return point >= s.Offset && point-s.Offset < s.Size }

// Within reports whether the slice is a part, not empty, of a book with this prize.
func (s Slice) Within(prize Amount) bool {
	return s.Size > 0 && s.Offset < prize && s.Size <= prize-s.Offset
}

// A Ticket gives one slice of a book to one worker for one job. Its Size is the
// job's price, and also its expected value. The book's gateway signs it.
type Ticket struct {
	Book BookID
	Slice
	Worker proof.Key
	// Job is the job's ID.
	Job proof.Hash
	proof.Signed
}

// Tag implements proof.Statement.
func (*Ticket) Tag() string { return "tombola/ticket/1" }

// Fields implements canon.Value.
func (t *Ticket) Fields(c *canon.Codec) {
	c.Fixed(t.Book[:])
	canon.U64(c, &t.Offset)
	canon.U64(c, &t.Size)
	t.Worker.Fields(c)
	t.Job.Fields(c)
	c.Fixed(t.Signature[:])
}
