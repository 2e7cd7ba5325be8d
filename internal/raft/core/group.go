package core

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	maxMessageBytes     = 1 << 20
	maxInflightBytes    = 8 << 20
	maxUncommittedBytes = 32 << 20
	// The first member stands this soon when it knows no leader.
	eagerTicks = 3
)

type group struct {
	core       *Core
	id         GroupID
	raft       *raft.RawNode
	log        memoryLog
	state      State
	membership Membership
	// followed is the version of the membership that is on disk.
	followed uint64

	// recovery is nil once the node has recovered.
	recovery *recovery
	// The node may have voted in any term up to fence, and forgotten.
	fence uint64

	role   raft.StateType
	leader uint64
	// lead is nil unless this node is the leader.
	lead *leadership
	// quiet counts the ticks without a leader's word, up to timeout. It starts below 0 for a leader that is owed patience.
	quiet, timeout int
	// passedTo is the last term that a leader asked this node to take over.
	passedTo uint64
	// offered is the snapshot in the message that Raft is handling.
	offered *Snapshot

	// applied is the last entry that was handed to the machine.
	applied       EntryID
	sinceSnapshot int
	snapshotting  bool
	stagger       float64
	status        Status
}

func newGroup(c *Core, id GroupID, saved Saved) *group {
	g := &group{core: c, id: id, state: saved.State, stagger: c.rand.Float64()}
	g.state.Commit = max(g.state.Commit, saved.Snapshot.Index)
	g.restore(saved.Snapshot)
	g.log.entries = saved.Entries
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        c.id,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   storage{g},
		Applied:                   saved.Snapshot.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxUncommittedBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    quietLogger{},
	})
	if err != nil {
		panic(err) // Only the constants above can be wrong.
	}
	g.wait()
	return g
}

// tick times elections itself. Raft's own timer draws from crypto/rand, which no seed can replay.
func (g *group) tick() {
	if g.lead != nil {
		g.raft.Tick()
		g.tickLeader()
		return
	}
	if g.quiet++; g.quiet >= leaseTicks {
		_ = g.raft.ForgetLeader() // It has no way to fail.
	}
	if g.quiet >= g.timeout && g.mayStand() {
		_ = g.raft.Campaign() // Nor has this.
		g.wait()
	}
}

func (g *group) mayStand() bool { return g.recovery == nil && g.core.willing() }

func (g *group) wait() {
	g.quiet, g.timeout = -g.core.patienceWith(g.leader), electionTicks
	if g.leader == 0 || !g.isHeir() {
		// Chance parts two nodes that know different memberships, and so take the same turn.
		g.timeout += (1+g.turn())*turnTicks + g.core.rand.IntN(turnTicks-1)
	}
}

// Receiving reports that a packet from the named node is still arriving. Its heartbeats wait behind that, and on a slow
// link a large one outlasts an election timeout. So each group that it leads takes this for a heartbeat.
func (c *Core) Receiving(from string) {
	for _, g := range c.groups {
		if id := idOf(from); g.leader == id && g.lead == nil {
			g.wait()
			// The leader counts a stale refusal as a sign of life. An answer to a heartbeat would have it send the packet again.
			g.send(&pb.Message{Type: pb.MsgAppResp.Enum(), To: &id, Term: new(g.state.Term), Reject: new(true)})
		}
	}
}

func (g *group) receive(m Message) {
	if !g.admits(m.raft) {
		return
	}
	switch kind := m.raft.GetType(); kind {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		if m.raft.GetTerm() >= g.state.Term {
			g.wait()
		}
		if kind == pb.MsgApp && g.swamped() {
			return
		}
	case pb.MsgTimeoutNow:
		g.passedTo = m.raft.GetTerm() + 1
	}
	if g.offered = m.snapshot; m.snapshot != nil {
		g.learnFrom(m)
	}
	g.step(m.raft)
	if m.snapshot != nil {
		g.settle()
		g.offered = nil
	}
}

// step ignores Raft's only refusal, which is of a reply from a node that is no longer a member.
func (g *group) step(m *pb.Message) {
	if m.GetType() == pb.MsgAppResp {
		g.discount(m)
	}
	_ = g.raft.Step(m)
}

// follow makes this node a follower in the given term, if that is later than its own.
func (g *group) follow(term uint64) {
	g.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term})
	g.drain()
}

func (g *group) settle() {
	g.drain()
	if g.lead != nil {
		g.serve()
		g.drain()
	}
	g.checkCaughtUp()
	g.maybeSnapshot()
	g.publish()
}

func (g *group) drain() {
	for g.raft.HasReady() {
		rd := g.raft.Ready()
		before := g.state
		if rd.HardState != nil {
			g.state = State{Term: rd.GetTerm(), Vote: rd.GetVote(), Commit: rd.GetCommit()}
		}
		if rd.SoftState != nil {
			g.role, g.leader = rd.RaftState, rd.Lead
		}
		voted := g.state.Term != before.Term || g.state.Vote != before.Vote
		if voted || (g.lead != nil && g.role != raft.StateLeader) {
			g.resign()
			g.wait()
		}
		if g.role == raft.StateLeader && g.lead == nil {
			g.lead = &leadership{probed: map[uint64]bool{}, passedTo: g.passedTo == g.state.Term}
		}
		g.save(rd, voted)
		g.confirmReads(rd.ReadStates)
		for _, m := range rd.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				for _, response := range m.Responses {
					g.core.next.held = append(g.core.next.held, held{group: g, message: response})
				}
			case pb.MsgStorageApply:
				for _, e := range m.Entries {
					g.apply(e)
				}
				g.step(m.Responses[0])
			default:
				g.send(m)
			}
		}
	}
}

func (g *group) save(rd raft.Ready, voted bool) {
	change := Change{Entries: rd.Entries}
	if !raft.IsEmptySnap(rd.Snapshot) {
		change.Install = g.offered
		g.restore(*g.offered)
	}
	if len(rd.Entries) > 0 {
		change.Truncate = g.log.append(rd.Entries)
	}
	if voted || change.Install != nil || len(rd.Entries) > 0 {
		g.write(change)
	}
}

func (g *group) write(change Change) {
	change.Group, change.State = g.id, g.state
	g.core.next.Changes = append(g.core.next.Changes, change)
}

func (g *group) send(m *pb.Message) {
	to := g.core.peers[m.GetTo()]
	if to == nil {
		return
	}
	switch {
	case m.GetType() == pb.MsgSnap:
		message := Message{Group: g.id, raft: m, snapshot: new(g.log.snapshot)}
		g.core.out.Packets = append(g.core.out.Packets, &Packet{To: to.name, Messages: []Message{message}})
		return
	case m.GetType() == pb.MsgApp && len(m.Entries) == 0 && g.lead != nil && g.lead.membershipAt <= g.applied.Index:
		// Raft announces every commit with an empty append, which doubles the traffic. Followers
		// serve nobody and can wait; one a tick is enough to find a lost append.
		if g.lead.probed[m.GetTo()] {
			return
		}
		g.lead.probed[m.GetTo()] = true
	}
	p := g.core.packetTo(to.name)
	p.Messages = append(p.Messages, Message{Group: g.id, raft: m})
}

// SnapshotSent reports that a packet with a snapshot is no longer on its way, whether or not it arrived.
func (c *Core) SnapshotSent(p *Packet) {
	// Raft would take the end of an earlier term's for the end of this term's, and send one more.
	if !c.Stale(p) {
		c.groups[p.Messages[0].Group].raft.ReportSnapshot(idOf(p.To), raft.SnapshotFinish)
		c.settle()
	}
}

// Stale reports whether a packet with a snapshot is of a term that has ended. A driver need not deliver the rest of it.
func (c *Core) Stale(p *Packet) bool {
	m := p.Messages[0]
	return m.raft.GetTerm() < c.groups[m.Group].state.Term
}

// quietLogger drops Raft's running commentary; the node logs changes of leader itself.
type quietLogger struct{}

func (quietLogger) Debug(...any)                {}
func (quietLogger) Debugf(string, ...any)       {}
func (quietLogger) Info(...any)                 {}
func (quietLogger) Infof(string, ...any)        {}
func (quietLogger) Warning(...any)              {}
func (quietLogger) Warningf(string, ...any)     {}
func (quietLogger) Error(v ...any)              { slog.Error("raft: " + fmt.Sprint(v...)) }
func (l quietLogger) Errorf(f string, v ...any) { l.Error(fmt.Sprintf(f, v...)) }
func (l quietLogger) Fatal(v ...any)            { l.Panic(v...) }
func (l quietLogger) Fatalf(f string, v ...any) { l.Panicf(f, v...) }
func (quietLogger) Panic(v ...any)              { panic("raft: " + fmt.Sprint(v...)) }
func (l quietLogger) Panicf(f string, v ...any) { l.Panic(fmt.Sprintf(f, v...)) }
