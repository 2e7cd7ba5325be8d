package record

import (
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A TaskKey names a task in the whole run.
type TaskKey struct {
	Worker uint32
	// Serial is never used twice by one worker, whatever restarts.
	Serial uint64
}

func (k *TaskKey) fields(c *canon.Codec) {
	canon.U32(c, &k.Worker)
	canon.U64(c, &k.Serial)
}

// A Task is one run of one job, written as a worker or referee reads it from a gateway and before it
// decides to take it. That is at the header, up to a segment before the last byte.
// Its Reply, Cancel and Acknowledgement, if any, follow in the same file. With none, the worker died or lost the link.
type Task struct {
	TaskKey
	At        Time
	Gateway   uint16
	Channel   uint32
	Position  proof.Position
	Rendition uint8
	// Jobs is how many renditions its gateway said that the segment has.
	Jobs uint8
	// Book, without its signature, and Slice are the ticket. A referee's task has neither.
	Book  ticket.Book
	Slice ticket.Slice
	// Claims makes a referee's task a dispute.
	Claims []Claim
}

// Fields implements canon.Value.
func (e *Task) Fields(c *canon.Codec) {
	e.fields(c)
	times(c, &e.At)
	canon.U16(c, &e.Gateway)
	canon.U32(c, &e.Channel)
	canon.U64(c, &e.Position)
	canon.U8(c, &e.Rendition)
	canon.U8(c, &e.Jobs)
	ticketFields(c, &e.Book, &e.Slice)
	canon.List(c, &e.Claims, 64)
}

func ticketFields(c *canon.Codec, book *ticket.Book, slice *ticket.Slice) {
	c.Fixed(book.ID[:])
	book.Gateway.Fields(c)
	canon.U64(c, &book.Prize)
	canon.U64(c, &book.Draw)
	canon.U64(c, &slice.Offset)
	canon.U64(c, &slice.Size)
}

// An Assignment is what the tasks of one message share. On a simulated clock, messages for two channels or two positions can have one time.
type Assignment struct {
	at       Time
	channel  uint32
	position proof.Position
}

// Assignment returns the task's.
func (e *Task) Assignment() Assignment { return Assignment{e.At, e.Channel, e.Position} }

// A Trailer is written as a worker reads the end of a source, even if it has answered the tasks. Its key
// is that of the first of them. The others have the next serials, and the same Assignment.
type Trailer struct {
	TaskKey
	At Time
	// These are the statement's.
	DurationMs, FrameRate, Frames, PreRoll uint32
	// Source is the hash that the statement names.
	Source proof.Hash
}

// Fields implements canon.Value.
func (e *Trailer) Fields(c *canon.Codec) {
	e.fields(c)
	times(c, &e.At)
	canon.U32(c, &e.DurationMs)
	canon.U32(c, &e.FrameRate)
	canon.U32(c, &e.Frames)
	canon.U32(c, &e.PreRoll)
	e.Source.Fields(c)
}

// A Repay follows a Trailer, for each task that it gives a second ticket. The two together are its price.
// One that follows a result pays for all of it, in place of the tickets that were made void because it was late.
type Repay struct {
	TaskKey
	At    Time
	Book  ticket.Book
	Slice ticket.Slice
}

// Fields implements canon.Value.
func (e *Repay) Fields(c *canon.Codec) {
	e.fields(c)
	times(c, &e.At)
	ticketFields(c, &e.Book, &e.Slice)
}

// A Claim is a receipt that a gateway put before a referee.
type Claim struct {
	Worker proof.Key
	Output proof.Hash
}

// Fields implements canon.Value.
func (e *Claim) Fields(c *canon.Codec) {
	e.Worker.Fields(c)
	e.Output.Fields(c)
}

// Quality is what a worker knows of its own reply.
type Quality uint8

// The qualities.
const (
	// Declined is no output at all.
	Declined Quality = iota
	// Right is the engine's own output, with a true receipt.
	Right
	// Wrong is another output that is well-formed, with a receipt for it.
	Wrong
	// Malformed is an output without the shape that the job asks for, with a receipt for it.
	Malformed
	// Unbound is an output whose receipt is for another job or other bytes.
	Unbound
	// Withheld is a cheat's choice to send nothing, or a reply that never ends. It has no Output, and stands for the Acknowledgement of a cheat that gives one.
	Withheld
)

// A Reply is written just before a worker sends a task's result, or declines it.
type Reply struct {
	TaskKey
	At      Time
	Quality Quality
	// Output is the hash in the receipt.
	Output proof.Hash
	// Cause is the work.Cause of a task that was declined.
	Cause uint8
	// Guessed says that the worker took the job for one that nobody would check.
	Guessed bool
}

// Fields implements canon.Value.
func (e *Reply) Fields(c *canon.Codec) {
	e.fields(c)
	times(c, &e.At)
	canon.U8(c, &e.Quality)
	e.Output.Fields(c)
	canon.U8(c, &e.Cause)
	c.Bool(&e.Guessed)
}

// A Cancel is written as a worker reads it, even after the task's Reply.
type Cancel struct {
	TaskKey
	At Time
}

// Fields implements canon.Value.
func (e *Cancel) Fields(c *canon.Codec) {
	e.fields(c)
	times(c, &e.At)
}

// An Acknowledgement is written just before a worker answers a Cancel with no result. A task has this or a Reply, never both.
type Acknowledgement struct {
	TaskKey
	At Time
}

// Fields implements canon.Value.
func (e *Acknowledgement) Fields(c *canon.Codec) {
	e.fields(c)
	times(c, &e.At)
}

// A Disconnect is written as a worker finds that a link has ended, after every Task of that link and before any of the next.
type Disconnect struct {
	Worker  uint32
	Gateway uint16
	At      Time
}

// Fields implements canon.Value.
func (e *Disconnect) Fields(c *canon.Codec) {
	canon.U32(c, &e.Worker)
	canon.U16(c, &e.Gateway)
	times(c, &e.At)
}

// A Finding is written as a referee's two runs of a dispute agree, for each claim that differs from them.
// It comes from the referee's engine, so it does not depend on whom the referee can tell.
type Finding struct {
	Referee uint32
	Cheat   proof.Key
	At      Time
}

// Fields implements canon.Value.
func (e *Finding) Fields(c *canon.Codec) {
	canon.U32(c, &e.Referee)
	e.Cheat.Fields(c)
	times(c, &e.At)
}

// A Redemption is one call of Redeem by a worker. The ledger also pays unasked, which only an Inspection shows.
type Redemption struct {
	Worker         uint32
	Sent, Received Time
	Book           ticket.BookID
	Slice          ticket.Slice
	// Code is 0 if the ledger acknowledged the win, and otherwise the connect.Code of Error.
	Code  uint32
	Error string
	// The ledger's receipt.
	PaidTo     proof.Key
	PaidAmount ticket.Amount
	PaidRound  ticket.Round
	PaidOffset ticket.Amount
}

// Fields implements canon.Value.
func (e *Redemption) Fields(c *canon.Codec) {
	canon.U32(c, &e.Worker)
	times(c, &e.Sent, &e.Received)
	c.Fixed(e.Book[:])
	canon.U64(c, &e.Slice.Offset)
	canon.U64(c, &e.Slice.Size)
	canon.U32(c, &e.Code)
	c.String(&e.Error)
	e.PaidTo.Fields(c)
	canon.U64(c, &e.PaidAmount)
	canon.U64(c, &e.PaidRound)
	canon.U64(c, &e.PaidOffset)
}
