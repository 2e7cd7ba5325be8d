package record

import (
	"time"

	"google.golang.org/protobuf/proto"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Funding is a top-up during the load, retried under one request id.
type Funding struct {
	Account          uint32
	Deposit, Reserve uint64
	Sent, Received   Time
	// Error leaves it unknown whether the money arrived.
	Error string
}

// Fields implements canon.Value.
func (e *Funding) Fields(c *canon.Codec) {
	canon.U32(c, &e.Account)
	canon.U64(c, &e.Deposit)
	canon.U64(c, &e.Reserve)
	times(c, &e.Sent, &e.Received)
	c.String(&e.Error)
}

// A Suspension is one run of `tombola channel suspend`.
type Suspension struct {
	Channel        uint32
	Sent, Received Time
	// Error leaves it unknown whether the channel is suspended.
	Error string
}

// Fields implements canon.Value.
func (e *Suspension) Fields(c *canon.Codec) {
	canon.U32(c, &e.Channel)
	times(c, &e.Sent, &e.Received)
	c.String(&e.Error)
}

// An Inspection is the ledger's answer to Inspect, with books. There is one before the load, one
// every few seconds, and a last one. All are in one file, in order.
type Inspection struct {
	Sent, Received Time
	// Final marks the last. Settled says that by then every book had been drawn, and that workers
	// and gateways had been given time to redeem. If not, a win may just not have been paid yet.
	Final, Settled bool
	Ledger         *tombolav1.InspectResponse
}

// Fields implements canon.Value.
func (e *Inspection) Fields(c *canon.Codec) {
	times(c, &e.Sent, &e.Received)
	c.Bool(&e.Final)
	c.Bool(&e.Settled)
	if !c.Decoding() {
		data, _ := proto.Marshal(e.Ledger) // It was decoded from the same format.
		c.Bytes(&data)
		return
	}
	var data []byte
	c.Bytes(&data)
	e.Ledger = new(tombolav1.InspectResponse)
	c.Require(proto.Unmarshal(data, e.Ledger) == nil)
}

// A Draw is a round's seed, as the lab first read it. It asks the ledger many times a second.
type Draw struct {
	At    Time
	Round ticket.Round
	Seed  ticket.Seed
}

// Fields implements canon.Value.
func (e *Draw) Fields(c *canon.Codec) {
	times(c, &e.At)
	canon.U64(c, &e.Round)
	c.Fixed(e.Seed[:])
}

// A Ban brackets a conviction by linearizable reads: it took effect between After and By.
type Ban struct {
	Worker    uint32
	After, By Time
}

// Fields implements canon.Value.
func (e *Ban) Fields(c *canon.Codec) {
	canon.U32(c, &e.Worker)
	times(c, &e.After, &e.By)
}

// Crash is the Do of a node that ended by itself. It stays down.
const Crash = "crash"

// A Fault is written once it has been undone.
type Fault struct {
	// Node is the name of a gateway, a ledger node, a worker or a referee.
	Node string
	// Do is kill, stop, pause, cut-off, mute-group, hide-money, wipe, old-disk or wrong-clock. The last three kill the node
	// too, and it comes back that way.
	Do string
	// Began is just before the fault. By Ended the node had been started, woken or connected again,
	// though it may not yet have been ready.
	Began, Ended Time
}

// Fields implements canon.Value.
func (e *Fault) Fields(c *canon.Codec) {
	c.String(&e.Node)
	c.String(&e.Do)
	times(c, &e.Began, &e.Ended)
}

// A Usage is the operating system's account of a node, or of all the lab's processes of one kind on a host.
type Usage struct {
	// Role is gateway, ledger, worker or audience.
	Role, Node string
	At         Time
	// CPU is the total over all of the node's starts.
	CPU               time.Duration
	RSSBytes, PeakRSS uint64
}

// Fields implements canon.Value.
func (e *Usage) Fields(c *canon.Codec) {
	c.String(&e.Role)
	c.String(&e.Node)
	times(c, &e.At, &e.CPU)
	canon.U64(c, &e.RSSBytes)
	canon.U64(c, &e.PeakRSS)
}

// A Stage is a gateway's own account of one part of the wait, over the segments that it decided after the warm-up.
type Stage struct {
	Name     string
	Segments uint64
	Took     time.Duration
}

// Fields implements canon.Value.
func (e *Stage) Fields(c *canon.Codec) {
	c.String(&e.Name)
	canon.U64(c, &e.Segments)
	times(c, &e.Took)
}

// A LedgerCount is how often one ledger node was called with a method, or its EvidenceBytes.
type LedgerCount struct {
	Name  string
	Count uint64
}

// EvidenceBytes is the name of the LedgerCount of the evidence that a node took in.
const EvidenceBytes = "evidence_bytes"

// Fields implements canon.Value.
func (e *LedgerCount) Fields(c *canon.Codec) {
	c.String(&e.Name)
	canon.U64(c, &e.Count)
}

// A Floor is the least CPU that a gateway could spend on one segment, measured during the run.
type Floor struct {
	HashedBytes, MovedBytes uint64
	CPU                     time.Duration
}

// Fields implements canon.Value.
func (e *Floor) Fields(c *canon.Codec) {
	canon.U64(c, &e.HashedBytes)
	canon.U64(c, &e.MovedBytes)
	times(c, &e.CPU)
}
