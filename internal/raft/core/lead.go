package core

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
)

// MaxCommandBytes is the size of the largest command.
const MaxCommandBytes = 8 << 20

const (
	maxOpenRequests = 1 << 16
	batchBytes      = 256 << 10
)

var (
	// ErrDeposed reports a proposal that a later leader may or may not commit.
	ErrDeposed = errors.New("this node stopped leading before the command was committed; it may still take effect")
	// ErrOverloaded reports a request that was refused because too many are waiting.
	ErrOverloaded = errors.New("too many requests are waiting for this ledger node; try again")
)

// NotLeaderError says that nothing was proposed. It is returned as a pointer. Leader is empty if none is known.
type NotLeaderError struct{ Leader Member }

func (e *NotLeaderError) Error() string {
	if e.Leader.Name == "" {
		return "this node does not lead the group and knows no leader; try again"
	}
	return fmt.Sprintf("this node does not lead the group; ask %s at %s", e.Leader.Name, e.Leader.Address)
}

// A Request is a command to commit, or a read index request: a wait until the machine is known to be current.
type Request struct {
	Group     GroupID
	ReadIndex bool
	Command   []byte
	// Done is called once, by a Task.
	Done func(result any, err error)
}

// A leadership lasts for one term, so no request can be matched with another term's entry.
type leadership struct {
	// commands and read index requests wait to be handed to Raft.
	commands, readIndexes []Request
	proposed              []pending
	// confirming waits for a quorum to confirm this leader; confirmed, for the machine to catch up.
	confirming, confirmed []pending
	// reads numbers the rounds of confirming, where each has its number for an index.
	reads uint64
	// open counts all of the above.
	open int

	// membershipAt is the index of the last change of members that this leader proposed.
	membershipAt uint64
	// probed holds the followers that got an empty append in this tick.
	probed map[uint64]bool
	load   load
	probe  probe
	// passedTo says that the last leader chose this one.
	passedTo bool
	transfer
}

type pending struct {
	index    uint64
	requests []Request
}

// Submit takes requests. Those of one call share an entry, or one round of heartbeats.
func (c *Core) Submit(requests []Request) {
	for _, r := range requests {
		switch g := c.groups[r.Group]; {
		case g.lead == nil:
			g.finish([]Request{r}, nil, g.notLeader())
		case g.lead.open >= maxOpenRequests || g.swamped():
			g.finish([]Request{r}, nil, ErrOverloaded)
		case r.ReadIndex:
			g.lead.open++
			g.lead.readIndexes = append(g.lead.readIndexes, r)
		default:
			g.lead.open++
			g.lead.commands = append(g.lead.commands, r)
		}
	}
	c.settle()
}

func (g *group) leading() bool { return g.lead != nil && g.applied.Term == g.state.Term }

func (g *group) notLeader() error { return &NotLeaderError{Leader: g.membership.member(g.leader)} }

func (g *group) serve() {
	l := g.lead
	if !g.leading() {
		return
	}
	// A leader that has just become the only member asks again for the reads that were waiting.
	if len(l.readIndexes) > 0 || len(l.confirming) > 0 && len(g.membership.Members) == 1 {
		g.confirm()
	}
	for len(l.commands) > 0 && l.transferee == 0 && g.lead == l {
		g.propose()
	}
	if g.drain(); g.lead != l {
		return
	}
	for len(l.confirmed) > 0 && l.confirmed[0].index <= g.applied.Index {
		g.finish(l.take(&l.confirmed), nil, nil)
	}
	if len(l.proposed) == 0 {
		g.passOn()
	}
}

// confirm begins a round of heartbeats for the read index requests that wait, if any do.
func (g *group) confirm() {
	l := g.lead
	l.reads++
	l.confirming, l.readIndexes = append(l.confirming, pending{l.reads, l.readIndexes}), nil
	g.raft.ReadIndex(g.readContext(l.reads))
}

func (g *group) propose() {
	l, size, n := g.lead, 0, 0
	for ; n < len(l.commands) && size < batchBytes; n++ {
		size += 4 + len(l.commands[n].Command)
	}
	requests, data := l.commands[:n:n], make([]byte, 0, size)
	l.commands = l.commands[n:]
	l.load.bytes += size
	for _, r := range requests {
		data = appendCommand(data, r.Command)
	}
	g.track(requests, g.raft.Propose(data))
}

// track ties requests to the entry that Raft has just appended, unless it refused.
func (g *group) track(requests []Request, refusal error) {
	if refusal != nil {
		g.lead.open -= len(requests)
		g.finish(requests, nil, ErrOverloaded)
		return
	}
	g.lead.proposed = append(g.lead.proposed, pending{g.log.last().Index + 1, requests})
	g.drain()
}

// takeRequests returns the requests that wait for a committed entry.
func (g *group) takeRequests(id EntryID) []Request {
	if l := g.lead; l != nil && len(l.proposed) > 0 && id == (EntryID{g.state.Term, l.proposed[0].index}) {
		return l.take(&l.proposed)
	}
	return nil
}

func (l *leadership) take(queue *[]pending) []Request {
	requests := (*queue)[0].requests
	*queue = slices.Delete(*queue, 0, 1)
	l.open -= len(requests)
	return requests
}

// confirmReads takes the confirmation of a round for that of all before it. Raft never answers
// one that waits for a member whose removal leaves the leader alone.
func (g *group) confirmReads(states []raft.ReadState) {
	for _, s := range states {
		l := g.lead
		if l == nil || binary.BigEndian.Uint64(s.RequestCtx) != g.state.Term {
			continue
		}
		for len(l.confirming) > 0 && l.confirming[0].index <= binary.BigEndian.Uint64(s.RequestCtx[8:]) {
			l.confirmed = append(l.confirmed, pending{s.Index, l.confirming[0].requests})
			l.confirming = slices.Delete(l.confirming, 0, 1)
		}
	}
}

func (g *group) readContext(round uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), g.state.Term), round)
}

// resign fails all open requests, so that their callers can try the next leader at once.
func (g *group) resign() {
	l := g.lead
	if l == nil {
		return
	}
	g.lead = nil
	for _, p := range l.proposed {
		g.finish(p.requests, nil, ErrDeposed)
	}
	refused := slices.Concat(l.commands, l.readIndexes)
	for _, p := range slices.Concat(l.confirming, l.confirmed) {
		refused = append(refused, p.requests...)
	}
	g.finish(refused, nil, &NotLeaderError{Leader: g.membership.member(cmp.Or(g.leader, l.transferee))})
}
