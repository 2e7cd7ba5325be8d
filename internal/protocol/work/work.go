// Package work is the protocol between a gateway and a worker or referee.
//
// The worker dials and sends Hello. The gateway answers Welcome or Refusal. Then the
// gateway sends Assign and Cancel, and the worker answers each task, cancelled
// or not, with one Result or one Decline. A referee also sends each Verdict to all of its gateways.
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
const Protocol = "tombola-work/1"

// Limits applies to both ends. A link lingers because results that a gateway has not yet read are earned, though their worker has gone.
var Limits = transport.Limits{Head: 16 << 10, Payload: max(proof.MaxSourceBytes, proof.MaxOutputBytes), Backlog: 64 << 20, Linger: 10 * time.Second}

// AckTimeout is how long what a gateway sends may go unacknowledged by TCP. Then it aborts
// the link, or a task could be retransmitted long after its worker's ban.
const AckTimeout = 3 * time.Second

// PulseEvery is the longest that a worker stays silent on a link while it holds, or is receiving, a task from it.
const PulseEvery = 140 * time.Millisecond

// RoomNews is how far the free slots of a worker that gets bundles may drift from what a link last heard.
const RoomNews = 3

// MaxClaims bounds the receipts in one dispute.
const MaxClaims = 8

// The kinds of frame, each named for its head.
const (
	KindHello transport.Kind = iota + 1
	KindWelcome
	KindRefusal
	KindAssign // The payload is the source.
	KindCancel
	KindResult // The payload is the output.
	KindDecline
	// KindPulse has a Load for its head. A worker also sends one in answer to Welcome or
	// KindPing, when it has room again after telling this link that it had none, and on RoomNews.
	KindPulse
	// KindPing has no head.
	KindPing
	KindStarved
	KindVerdict
)

// A TaskID names one task on one link. IDs rise.
type TaskID uint64

// Load is in every message from a worker.
type Load struct {
	// Free is how many more tasks the worker would take, from all gateways together. It is 0 while it drains.
	Free uint16
	// Seen is the newest task on this link that Free accounts for.
	Seen TaskID
}

// Fields implements canon.Value.
func (m *Load) Fields(c *canon.Codec) {
	canon.U16(c, &m.Free)
	canon.U64(c, &m.Seen)
}

// Hello opens a link.
type Hello struct {
	// Engine is the ID of the build that does all of this link's tasks.
	Engine string
	Slots  uint16
}

// Fields implements canon.Value.
func (m *Hello) Fields(c *canon.Codec) {
	c.String(&m.Engine)
	canon.U16(c, &m.Slots)
}

// Welcome admits a worker.
type Welcome struct {
	// Run certifies the key that signs this link's tickets.
	Run proof.Certificate
}

// Fields implements canon.Value.
func (m *Welcome) Fields(c *canon.Codec) { m.Run.Fields(c) }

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

// A Task is one run of one job. It takes one slot.
type Task struct {
	ID      TaskID
	Profile proof.Profile
	// Pay is nil for a referee, and only for a referee.
	Pay *Pay
	// Claims makes the task a dispute: the referee runs the job twice, and convicts each signer of a wrong output.
	Claims []proof.Receipt
}

// Fields implements canon.Value.
func (m *Task) Fields(c *canon.Codec) {
	canon.U64(c, &m.ID)
	m.Profile.Fields(c)
	canon.Optional(c, &m.Pay)
	canon.List(c, &m.Claims, MaxClaims)
}

// Assign gives a worker one or more renditions of one source. It takes as many as it has room for, in order.
type Assign struct {
	Source proof.Source
	Tasks  []Task
}

// Fields implements canon.Value.
func (m *Assign) Fields(c *canon.Codec) {
	m.Source.Fields(c)
	canon.List(c, &m.Tasks, proof.MaxRenditions)
}

// Cancel asks for a task's answer now. Unless the worker has sent one, it declines the task as Cancelled. A referee still settles a cancelled dispute.
type Cancel struct {
	ID TaskID
}

// Fields implements canon.Value.
func (m *Cancel) Fields(c *canon.Codec) { canon.U64(c, &m.ID) }

// Result delivers an output.
type Result struct {
	Load
	ID      TaskID
	Receipt proof.Receipt
}

// Fields implements canon.Value.
func (m *Result) Fields(c *canon.Codec) {
	m.Load.Fields(c)
	canon.U64(c, &m.ID)
	m.Receipt.Fields(c)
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

// Starved warns that a task's machine is holding it back.
type Starved struct {
	Load
	ID TaskID
	// WorkedMs is the CPU time that it has had, and Percent the part of a core that it is getting now.
	WorkedMs uint32
	Percent  uint8
}

// Fields implements canon.Value.
func (m *Starved) Fields(c *canon.Codec) {
	m.Load.Fields(c)
	canon.U64(c, &m.ID)
	canon.U32(c, &m.WorkedMs)
	canon.U8(c, &m.Percent)
}

// A Cause says why a task has no output.
type Cause uint8

// The causes of a Decline.
const (
	// Full means that no slot was free.
	Full Cause = iota + 1
	// BadPay means that the ticket was invalid, too cheap, or too near its draw.
	BadPay
	// BadSource means that the source does not decode cleanly, or has no well-formed output.
	BadSource
	// Failed means a fault of the worker's own, such as a full disk or two runs that differ.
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
