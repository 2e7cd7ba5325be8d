// Package playlink connects gateways to the playlist groups.
//
// A gateway keeps one link to every ledger node, and all groups share it. Nodes say in
// their heartbeats which groups they lead. The gateway sends commands to a group's leader,
// and keeps a copy of each playlist that its viewers read, which the leader updates.
package playlink

import (
	"hash/crc32"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/rank"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	protocol transport.Family = "tombola-playlist"
	// heartbeatInterval is how often a node reports on each link, if nothing changes sooner.
	heartbeatInterval = 100 * time.Millisecond
	// maxWatches bounds the channels that one gateway follows in one group.
	maxWatches = 1 << 15
	maxGroups  = 1 << 10
)

var (
	serverLimits = transport.Limits{Head: 1 << 10, Payload: 1 << 20, Backlog: 256 << 20}
	clientLimits = transport.Limits{Head: 1 << 20, Payload: 8 << 20, Backlog: 64 << 20}
)

// From a gateway.
const (
	kindEcho      transport.Kind = iota + 1 // echo
	kindCommand                             // ref, and a pb.Command as the payload
	kindReadIndex                           // ref
	kindWatch                               // watchRequest
	kindUnwatch                             // watchRequest
	kindLeave                               // ref without an id: forget all watches in the group
	kindKeepalive                           // keepalive
	kindRelease                             // place that the gateway does not work on
	kindEncoders                            // ref, and pb.EncoderReports as the payload
	kindDemand                              // demandReport
)

// From a ledger node.
const (
	kindHeartbeat   transport.Kind = iota + 64 // heartbeat
	kindResult                                 // ref, and a playlist.Result as the payload
	kindCurrent                                // ref of a read index request: all changes committed before it was sent have been pushed. With no id, a sign of life
	kindRetry                                  // ref of a command or a read index request that may not have taken effect
	kindChange                                 // ref of a watch, and a playview.Change as the payload
	kindWanted                                 // place that the gateway holds, and that another waits for
	kindAirStatuses                            // ref of a report of encoders, and pb.AirStatuses as the payload
)

// groupOf returns the index of a channel's group. It must never change, since stored state depends on it.
func groupOf(channel string, groups int) int {
	sum := uint64(crc32.ChecksumIEEE([]byte(channel))) * 0x9e3779b97f4a7c15 // Mixed, since a CRC is linear.
	return int(sum >> 32 % uint64(groups))
}

// A ref names a request. A gateway numbers its requests to each group in the order that it sends them.
type ref struct {
	Group uint16
	ID    uint64
}

func (r *ref) Fields(c *canon.Codec) {
	canon.U16(c, &r.Group)
	canon.U64(c, &r.ID)
}

type watchRequest struct {
	ref
	Channel string
	// Have is how far the gateway's copy goes.
	Have playview.Cursor
}

func (w *watchRequest) Fields(c *canon.Codec) {
	w.ref.Fields(c)
	c.String(&w.Channel)
	cursorFields(c, &w.Have)
	c.Require(len(w.Channel) <= playlist.MaxNameBytes)
}

func cursorFields(c *canon.Codec, cursor *playview.Cursor) {
	canon.U64(c, &cursor.Position)
	canon.U8(c, &cursor.Parts)
}

// A place is one position of a channel.
type place struct {
	channel  string
	position proof.Position
}

func (p *place) Fields(c *canon.Codec) {
	c.String(&p.channel)
	canon.U64(c, &p.position)
}

// A keepalive says that a gateway is alive, and for how much longer than usual it may be silent before it should be taken for gone.
type keepalive struct{ Grace time.Duration }

func (p *keepalive) Fields(c *canon.Codec) {
	canon.U64(c, &p.Grace)
	c.Require(p.Grace >= 0 && p.Grace <= mostGrace)
}

// A heartbeat is a node's report on itself.
type heartbeat struct {
	ActiveVersion uint32
	// Sent is a reading of the node's monotonic clock, for the gateway to echo.
	Sent time.Duration
	// UnixMs is one of its wall clock.
	UnixMs int64
	// Spacing is the least time that the gateway should leave between its writes.
	Spacing time.Duration
	// Grace is what this gateway has asked for, or the delays on its link have earned it.
	Grace        time.Duration
	Groups       []groupStatus
	RestoreEpoch restoreEpoch
	// Slateless has a byte for each group, which is 1 if the node leads it and none of its channels has slates. An older node sends none.
	Slateless []byte
	// CutOff is that of the node's own shortage. An older node sends none.
	CutOff rank.CutOff
	Mark   mark
	// LeadsMoney says that the node leads the money group.
	LeadsMoney bool
}

func (b *heartbeat) Fields(c *canon.Codec) {
	canon.U32(c, &b.ActiveVersion)
	canon.U64(c, &b.Sent)
	canon.U64(c, &b.UnixMs)
	canon.U64(c, &b.Spacing)
	canon.U64(c, &b.Grace)
	c.Require(b.Spacing >= 0 && b.Grace >= 0 && b.Grace <= mostGrace)
	canon.List(c, &b.Groups, maxGroups)
	b.RestoreEpoch.Fields(c)
	if c.More() {
		c.Bytes(&b.Slateless)
	}
	if c.More() {
		b.CutOff.Fields(c)
	}
	b.Mark.Fields(c)
	if c.More() {
		c.Bool(&b.LeadsMoney)
	}
}

// A groupStatus is a node's place in one group.
type groupStatus struct {
	// Term is the one that the node leads, or zero.
	Term  uint64
	Clock playview.Time
	// Leader and LeaderAddress let a gateway find a node that joined after its network file was written.
	Leader, LeaderAddress string
}

func (s *groupStatus) Fields(c *canon.Codec) {
	canon.U64(c, &s.Term)
	canon.U64(c, &s.Clock)
	c.String(&s.Leader)
	c.String(&s.LeaderAddress)
}

// An echo says that the gateway's clock read Received some time after the node's read Sent.
type echo struct {
	Sent     time.Duration
	Received playlist.Reading
	// UnixMs is the date, as the gateway's calendar has it, or 0 if that cannot tell yet.
	UnixMs int64
	Mark   mark
	// CutOff is the gateway's, from which a new leader goes on.
	CutOff rank.CutOff
}

func (e *echo) Fields(c *canon.Codec) {
	canon.U64(c, &e.Sent)
	e.Received.Fields(c)
	canon.U64(c, &e.UnixMs)
	e.Mark.Fields(c)
	if c.More() {
		e.CutOff.Fields(c)
	}
}
