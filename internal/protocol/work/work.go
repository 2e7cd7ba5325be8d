// Package work is the protocol between a gateway and a worker or referee.
//
// The worker dials and sends Hello. The gateway answers Welcome or Refusal. For each attempt, the
// gateway then sends an Assign, any number of Chunks, and a Trailer. The worker sends Progress as it
// finishes chunks, and answers each task, cancelled or not, with exactly one Result or Decline.
// A referee also sends each Verdict to all of its gateways.
package work

import (
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Protocol is the ALPN name.
const Protocol = "tombola-work/4"

// Limits applies to both ends. A link lingers because results that a gateway has not yet read are earned, though their worker has gone.
var Limits = transport.Limits{Head: 16 << 10, Payload: max(proof.MaxSourceBytes, proof.MaxOutputBytes), Backlog: 64 << 20, Linger: 10 * time.Second}

// AckTimeout is how long what a gateway sends may go unacknowledged by TCP. Then it aborts
// the link, or a task could be retransmitted long after its worker's ban.
const AckTimeout = 3 * time.Second

// HeartbeatEvery is the longest that a worker stays silent on a link while it holds a task from it.
const HeartbeatEvery = 70 * time.Millisecond

// SourceTimeout is how long a worker keeps an attempt of whose source nothing more comes.
const SourceTimeout = 4 * time.Second

// RecallFor is how long a gateway may ask for a result that was on its way when a link ended.
const RecallFor = 2 * time.Minute

// MaxClaims bounds the receipts in one dispute.
const MaxClaims = 8

// The kinds of frame, each named for its head.
const (
	KindHello transport.Kind = iota + 1 // The payload, if any, is a Process.
	KindWelcome
	KindRefusal
	KindAssign
	KindChunk   // The payload is the next bytes of the source.
	KindTrailer // The payload is the rest of the source.
	KindCancel
	// KindPing has a Market for its head.
	KindPing
	// KindHeartbeat has a Load for its head. A worker also sends one in answer to Welcome
	// or KindPing, and when an idle link's credit has moved by a quarter of the capacity.
	KindHeartbeat
	KindProgress // The payload is its pieces, in order.
	KindResult   // The payload is the rest of the output.
	KindDecline
	KindVerdict
	// KindRead has a Cancel for its head, which names the last task whose Result the gateway has read. A worker keeps its results until then.
	KindRead
	// KindRecall has a Cancel for its head, which names a task that an earlier link left unanswered. It is answered
	// with the Result that was sent there and the whole output, or else declined as Cancelled.
	KindRecall
	// KindRepay pays anew for a late Result whose tickets were made void.
	KindRepay
	// KindBanNotice goes both ways.
	KindBanNotice
)

// A TaskID names one task on one link. The first task of an Assign also names its attempt.
type TaskID uint64

// Load is in every message from a worker.
type Load struct {
	// Capacity is how much its cores carry, by its own measure of the tasks that it has run.
	Capacity CPU
	// Credit is how much of that this gateway's tasks may hold in all: what other gateways' do not. It is 0 while it drains.
	Credit CPU
}

// Fields implements canon.Value.
func (m *Load) Fields(c *canon.Codec) {
	canon.U32(c, &m.Capacity)
	canon.U32(c, &m.Credit)
}

// Hello opens a link.
type Hello struct {
	// Engine is the ID of the worker's build.
	Engine string
	// Cores is how many its Capacity is spread over, which tells how fast each is.
	Cores uint16
}

// Fields implements canon.Value.
func (m *Hello) Fields(c *canon.Codec) {
	c.String(&m.Engine)
	canon.U16(c, &m.Cores)
}

// A Process tells two workers with one key apart.
type Process struct {
	// Instance differs in each, and Host names its machine.
	Instance uint64
	Host     string
}

// Fields implements canon.Value.
func (m *Process) Fields(c *canon.Codec) {
	canon.U64(c, &m.Instance)
	c.String(&m.Host)
}

// A Market tells an idle worker what keeps jobs from it.
type Market struct {
	// OnAir says that the gateway has segments in hand.
	OnAir bool
	// Unrefereed says that the worker's engine has no referee, while another that has workers does, or the worker is accused.
	Unrefereed bool
	// TopCap is the highest rate that the accounts on air pay or, if none is, that any does. LowestRate is the cheapest worker's.
	TopCap, LowestRate ticket.Rate
}

// Fields implements canon.Value.
func (m *Market) Fields(c *canon.Codec) {
	c.Bool(&m.OnAir)
	c.Bool(&m.Unrefereed)
	canon.U32(c, &m.TopCap)
	canon.U32(c, &m.LowestRate)
}

// Welcome admits a worker.
type Welcome struct {
	// Incarnation certifies the key that signs this link's tickets.
	Incarnation proof.Certificate
}

// Fields implements canon.Value.
func (m *Welcome) Fields(c *canon.Codec) { m.Incarnation.Fields(c) }

// Refusal says why a worker is not admitted. The worker then closes the link.
type Refusal struct {
	Reason string
}

// Fields implements canon.Value.
func (m *Refusal) Fields(c *canon.Codec) { c.String(&m.Reason) }

// Pay is a ticket with the book that it is from.
type Pay struct {
	Book   ticket.Book
	Ticket ticket.Ticket
}

// Fields implements canon.Value.
func (m *Pay) Fields(c *canon.Codec) {
	m.Book.Fields(c)
	m.Ticket.Fields(c)
}

// JobOf returns the job of a rendition. A ticket names it by the Digest of the segment's Header,
// and a receipt by that of its Source.
func JobOf(h *proof.Header, digest proof.Hash, profile proof.Profile, engine string) proof.Job {
	return proof.Job{Channel: h.Channel, Position: h.Position, Source: digest, Profile: profile, Engine: engine}
}

// A Task is one rendition of an attempt.
type Task struct {
	ID      TaskID
	Profile proof.Profile
	// Cost is the credit that it holds until it is answered.
	Cost CPU
	// Pay is for the header's nominal duration. It is nil for a referee, and only for a referee.
	Pay *Pay
	// Claims makes the task a dispute: the referee runs the job twice, and convicts each signer of a wrong output.
	Claims []proof.Receipt
	// Beside holds the other renditions of the attempt that made the first claim, so that one of those runs can replay it.
	Beside []proof.Profile
}

// Fields implements canon.Value.
func (m *Task) Fields(c *canon.Codec) {
	canon.U64(c, &m.ID)
	m.Profile.Fields(c)
	canon.U32(c, &m.Cost)
	canon.Optional(c, &m.Pay)
	canon.List(c, &m.Claims, MaxClaims)
	if len(m.Claims) > 0 {
		canon.List(c, &m.Beside, proof.MaxRenditions)
	}
}

// Assign begins an attempt: one or more renditions of one segment, from one copy of its source.
// The worker has room for all of its tasks or for none.
type Assign struct {
	Header proof.Header
	// Width and Height are the source's picture, as far as it is known, and Jobs counts the segment's renditions.
	Width, Height uint16
	Jobs          uint8
	Tasks         []Task
	// Rate prices its tasks to their end, whatever the worker's becomes meanwhile.
	Rate ticket.Rate
	// InParts says that the worker will be asked to sign for each part of the segment.
	InParts bool
}

// Basis is what the tasks' first prices rest on.
func (m *Assign) Basis() Basis { return Nominal(&m.Header, int(m.Width), int(m.Height), int(m.Jobs)) }

// Fields implements canon.Value.
func (m *Assign) Fields(c *canon.Codec) {
	m.Header.Fields(c)
	canon.U16(c, &m.Width)
	canon.U16(c, &m.Height)
	canon.U8(c, &m.Jobs)
	canon.List(c, &m.Tasks, proof.MaxRenditions)
	canon.U32(c, &m.Rate)
	if hasLast(c, m.InParts) {
		c.Bool(&m.InParts)
		c.Require(m.InParts)
	}
}

// Chunk continues an attempt's source with whole frames. Frames and Ms are totals, as in a segment.Prefix.
// A worker skips the chunks and the trailer of an attempt whose tasks it has all answered.
type Chunk struct {
	Attempt    TaskID
	Frames, Ms uint32
	// Parts, unless it is 0, is how many parts the source finishes so far. The new ones have their mark at the end of this chunk.
	Parts uint8
}

// Fields implements canon.Value.
func (m *Chunk) Fields(c *canon.Codec) {
	canon.U64(c, &m.Attempt)
	canon.U32(c, &m.Frames)
	canon.U32(c, &m.Ms)
	partCount(c, &m.Parts)
}

// Trailer ends an attempt's source. A worker signs nothing until it has held Source against the header and the bytes.
type Trailer struct {
	Attempt TaskID
	Source  proof.Source
	// Repays has a second ticket for each task that has turned out more expensive than its first. Of one that is cheaper, the ticket's end is void.
	Repays []Repay
	// Parts is how many the segment has in all, or 0 if no more are wanted.
	Parts uint8
}

// Fields implements canon.Value.
func (m *Trailer) Fields(c *canon.Codec) {
	canon.U64(c, &m.Attempt)
	m.Source.Fields(c)
	canon.List(c, &m.Repays, proof.MaxRenditions)
	partCount(c, &m.Parts)
}

// A Repay makes up the difference between a task's ticket and its price. The receipt still names the first.
type Repay struct {
	Task TaskID
	Pay  Pay
}

// Fields implements canon.Value.
func (m *Repay) Fields(c *canon.Codec) {
	canon.U64(c, &m.Task)
	m.Pay.Fields(c)
}

// Cancel asks for a task's answer now. Unless the worker has sent one, it declines the task as Cancelled. A referee still settles a cancelled dispute.
type Cancel struct {
	ID TaskID
}

// Fields implements canon.Value.
func (m *Cancel) Fields(c *canon.Codec) { canon.U64(c, &m.ID) }

// Progress says that all of an attempt's unanswered tasks have finished the chunks up to Ms, and carries their new output.
type Progress struct {
	Load
	Attempt TaskID
	Ms      uint32
	Pieces  []Piece
	Parts   []PartReceipt
}

// Fields implements canon.Value.
func (m *Progress) Fields(c *canon.Codec) {
	m.Load.Fields(c)
	canon.U64(c, &m.Attempt)
	canon.U32(c, &m.Ms)
	canon.List(c, &m.Pieces, proof.MaxRenditions)
	partReceipts(c, &m.Parts)
}

// A Piece is the next bytes of one task's output.
type Piece struct {
	Task  TaskID
	Bytes uint32
}

// Fields implements canon.Value.
func (m *Piece) Fields(c *canon.Codec) {
	canon.U64(c, &m.Task)
	canon.U32(c, &m.Bytes)
}

// Result ends an output. Its receipt covers the task's pieces and this frame's payload, and names the ticket that is in force.
type Result struct {
	Load
	ID      TaskID
	Receipt proof.Receipt
	// Parts has the receipts that no Progress had. A result that is recalled has none.
	Parts []PartReceipt
}

// Fields implements canon.Value.
func (m *Result) Fields(c *canon.Codec) {
	m.Load.Fields(c)
	canon.U64(c, &m.ID)
	m.Receipt.Fields(c)
	partReceipts(c, &m.Parts)
}

// A Cause says why a task has no output.
type Cause uint8

// The causes of a Decline.
const (
	// Full means that the worker had no room for the attempt.
	Full Cause = iota + 1
	// BadPay means that the ticket was invalid, too cheap, or too near its draw.
	BadPay
	// BadSource means that the source does not decode cleanly, has no well-formed output, or is not what its trailer says.
	BadSource
	// Failed means a fault that may be the worker's own, such as a full disk or two runs that differ.
	Failed
	// Cancelled acknowledges a Cancel.
	Cancelled
)

// Decline ends a task without an output.
type Decline struct {
	Load
	ID     TaskID
	Cause  Cause
	Detail string
}

// Fields implements canon.Value.
func (m *Decline) Fields(c *canon.Codec) {
	m.Load.Fields(c)
	canon.U64(c, &m.ID)
	canon.U8(c, &m.Cause)
	c.String(&m.Detail)
}

// A Verdict is a referee's finding that a worker signed a wrong output. It holds all that the ledger needs to convict.
type Verdict struct {
	Claim, Finding proof.Receipt
	Referee        proof.Certificate
}

// Fields implements canon.Value.
func (m *Verdict) Fields(c *canon.Codec) {
	m.Claim.Fields(c)
	m.Finding.Fields(c)
	m.Referee.Fields(c)
}

// Request returns the call that files it.
func (m *Verdict) Request() *pb.ConvictRequest {
	return &pb.ConvictRequest{Receipt: canon.Marshal(&m.Claim), Verdict: canon.Marshal(&m.Finding), RefereeCertificate: canon.Marshal(&m.Referee)}
}
