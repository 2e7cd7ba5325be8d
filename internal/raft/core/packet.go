package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tombola-live/tombola/proof/canon"
)

const maxListed = 1 << 20

// A Packet is all that one node has for another at one moment, over all groups.
type Packet struct {
	// To is not sent. If empty, the packet is for every node that can be reached.
	To      string
	History History
	Known   Incarnations
	// Ask is set by a node that is recovering. Answers has one for each group.
	Ask      bool
	Answers  []Answer
	Hello    *Hello
	Messages []Message
}

// HasSnapshot reports whether the packet carries a snapshot, and so nothing else.
func (p *Packet) HasSnapshot() bool { return len(p.Messages) > 0 && p.Messages[0].snapshot != nil }

// Snapshot returns the packet's own copy of the snapshot that it has.
func (p *Packet) Snapshot() (GroupID, *Snapshot) { return p.Messages[0].Group, p.Messages[0].snapshot }

// Fields implements canon.Value.
func (p *Packet) Fields(c *canon.Codec) {
	p.History.Fields(c)
	p.Known.Fields(c)
	c.Bool(&p.Ask)
	canon.List(c, &p.Answers, MaxGroups)
	canon.Optional(c, &p.Hello)
	canon.List(c, &p.Messages, maxListed)
	if p.Hello != nil && c.More() {
		canon.U8(c, &p.Hello.Missed)
	}
}

// A Hello is a node's sign of life to all others.
type Hello struct {
	// Informed says that enough peers have answered the node, and Fit that it could lead.
	Informed, Fit bool
	// Wanted is the newest membership that it knows of, and Followed the version that all its groups have on disk.
	Wanted     Membership
	Followed   uint64
	SpreadRate uint64
	// Reach is how many gateways it is in touch with.
	Reach uint32
	// Missed is how many nodes of other clusters it cannot reach. It is sent at the end of its packet.
	Missed uint8
	// WriteTicks is the longest of its writes of late.
	WriteTicks uint32
	// Blank says that it holds no entry.
	Blank bool
	// Committed is the last entry that it has applied, in each group.
	Committed []EntryID
	// PassedOver says that its link was full when it last led, or that it has frozen of late.
	PassedOver bool
	// Busy is the percentage of its CPU that is in use.
	Busy uint8
	// Tick is its count of them. Echoes let each peer time the round trip.
	Tick   uint64
	Echoes []Echo
	// Learner is the node that it has been asked to add, if any.
	Learner Member
}

// An Echo is the Tick of a peer's last hello, plus the ticks for which its receiver has had it.
type Echo struct{ Peer, Tick uint64 }

// Fields implements canon.Value.
func (e *Echo) Fields(c *canon.Codec) {
	canon.U64(c, &e.Peer)
	canon.U64(c, &e.Tick)
}

// Fields implements canon.Value.
func (h *Hello) Fields(c *canon.Codec) {
	c.Bool(&h.Informed)
	c.Bool(&h.Fit)
	h.Wanted.Fields(c)
	canon.U64(c, &h.Followed)
	canon.U64(c, &h.SpreadRate)
	canon.U32(c, &h.Reach)
	canon.U32(c, &h.WriteTicks)
	c.Bool(&h.Blank)
	canon.List(c, &h.Committed, MaxGroups)
	c.Bool(&h.PassedOver)
	canon.U8(c, &h.Busy)
	canon.U64(c, &h.Tick)
	canon.List(c, &h.Echoes, 2*MaxMembers)
	h.Learner.Fields(c)
}

// A Message is one Raft message. The link that carries it says who it is from and for.
type Message struct {
	Group    GroupID
	raft     *pb.Message
	snapshot *Snapshot
}

// Fields implements canon.Value.
func (m *Message) Fields(c *canon.Codec) {
	r := m.raft
	f := &struct {
		kind                               pb.MessageType
		term, logTerm, index, commit, hint uint64
		reject                             bool
		context                            []byte
		entries                            []*pb.Entry
	}{r.GetType(), r.GetTerm(), r.GetLogTerm(), r.GetIndex(), r.GetCommit(), r.GetRejectHint(), r.GetReject(), r.GetContext(), r.GetEntries()}
	kind := uint8(f.kind)
	canon.U32(c, &m.Group)
	canon.U8(c, &kind)
	for _, v := range [...]*uint64{&f.term, &f.logTerm, &f.index, &f.commit, &f.hint} {
		canon.U64(c, v)
	}
	c.Bool(&f.reject)
	c.Bytes(&f.context)
	entryFields(c, &f.entries, f.index)
	canon.Optional(c, &m.snapshot)
	if !c.Decoding() {
		return
	}
	f.kind = pb.MessageType(kind)
	c.Require((f.kind == pb.MsgSnap) == (m.snapshot != nil))
	m.raft = &pb.Message{
		Type: &f.kind, Term: &f.term, LogTerm: &f.logTerm, Index: &f.index, Commit: &f.commit,
		RejectHint: &f.hint, Reject: &f.reject, Context: f.context, Entries: f.entries,
	}
	if m.snapshot != nil {
		m.raft.Snapshot = m.snapshot.forRaft()
	}
}

// An Entry is the encoding of a log entry, less its index.
type Entry struct {
	term, index      uint64
	changeMembership bool
	data             []byte
}

// EntryOf prepares e for encoding.
func EntryOf(e *pb.Entry) Entry {
	return Entry{term: e.GetTerm(), changeMembership: e.GetType() == pb.EntryConfChange, data: e.Data}
}

// At returns the decoded entry.
func (e *Entry) At(index uint64) *pb.Entry {
	e.index = index
	entry := &pb.Entry{Term: &e.term, Index: &e.index, Data: e.data}
	if e.changeMembership {
		entry.Type = pb.EntryConfChange.Enum()
	}
	return entry
}

// Fields implements canon.Value.
func (e *Entry) Fields(c *canon.Codec) {
	canon.U64(c, &e.term)
	c.Bool(&e.changeMembership)
	c.Bytes(&e.data)
}

func entryFields(c *canon.Codec, entries *[]*pb.Entry, after uint64) {
	list := make([]Entry, len(*entries))
	for i, e := range *entries {
		list[i] = EntryOf(e)
	}
	canon.List(c, &list, 1<<30)
	if c.Decoding() {
		for i := range list {
			*entries = append(*entries, list[i].At(after+1+uint64(i)))
		}
	}
}
