// Package core is one ledger node's part in all Raft groups. It does no I/O and reads no
// clock: a driver feeds it events, one at a time, and carries out the Actions that follow.
package core

import (
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// TickInterval is how often a driver calls Tick. Time is counted in ticks, not read from a
// clock, so a node that was itself paused does not blame its leader for the silence.
const TickInterval = 25 * time.Millisecond

const (
	heartbeatTicks = 2
	// A follower backs its leader for leaseTicks of silence. The heir stands for election after
	// electionTicks, and the others after it, turnTicks apart.
	leaseTicks    = 14
	electionTicks = 16
	turnTicks     = 3
	askTicks      = 2
	helloTicks    = 10
	// A peer counts as up for aliveTicks after its last hello.
	aliveTicks = 3 * helloTicks
	// A leader whose write takes stallTicks hands its groups on.
	stallTicks = 80
)

// Config is what a node starts from.
type Config struct {
	Self string
	Disk Contents
	// Rand must differ from one start to the next. It is the core's only source of chance.
	Rand *rand.Rand
	// SnapshotBytes is the least log between two snapshots of a group.
	SnapshotBytes int
	// A group has a leader of its own from SpreadRate bytes of log a second, and until it has fallen to half of that.
	// The lowest rate of any member counts.
	SpreadRate int
	// KeepsSpreadRate stops a node that is full from lowering that.
	KeepsSpreadRate bool
	// Mutes, if set, has the node drop the messages of a group for as long as it says so. It is for tests of faults.
	Mutes func(GroupID) bool
}

// Actions are what a driver must do.
type Actions struct {
	// Packets may be lost, repeated or reordered. After one that HasSnapshot, call SnapshotSent.
	Packets []*Packet
	// Write must be made durable, all or nothing; then call Written. One is out at a time.
	Write *Write
	// Tasks must run in order within each group.
	Tasks []Task
}

// A Core must be used by one goroutine at a time.
type Core struct {
	name            string
	id              uint64
	rand            *rand.Rand
	snapshotBytes   int
	spreadRate      int
	keepsSpreadRate bool
	mutes           func(GroupID) bool
	groups          []*group
	ticks           int
	retiring        bool
	// reach is how many gateways this node is in touch with, and unreached for how many ticks that has been too few.
	reach, unreached int
	// missed is how many nodes of other clusters it cannot reach, and missingMore for how many ticks a peer has been better off.
	missed, missingMore int

	history History
	// expected holds the other nodes of the network file, once the driver has told.
	expected       []string
	told, outgrown bool

	// incarnation is this start's number, and known holds the highest seen for each node.
	incarnation uint64
	known       Incarnations
	peers       map[uint64]*peer
	// wanted is the newest membership of group 0 that is known to be committed.
	wanted Membership
	// followed is the version that all groups have on disk.
	followed uint64

	out Actions
	// next gathers while writing is at the disk.
	writing, next *batch
	disk          diskSpeed
	congestion    congestion
	freezes       freezes
	cpu           cpuUse
	learner       learner
}

type peer struct {
	name string
	// history and members are what it said of its own when it last spoke, and blank that it held no entry.
	history History
	members []Member
	spoke   int
	blank   bool
	// heard is the tick of the last hello; fitSince is when they began to say Fit without a break.
	heard, fitSince           int
	informed, fit             bool
	passedOver                bool
	followed                  uint64
	spreadRate, reach, missed int
	writeTicks, busy          int
	trips                     roundTrips
	// helloTick is its own count at its last hello. patience is in ticks.
	helloTick, patience int
}

// A batch is one write, and what may happen only once it is durable.
type batch struct {
	Write
	held []held
}

type held struct {
	group   *group
	message *pb.Message
	then    func()
}

// New starts a node. It takes part in a group only after asking its peers: see recovery.go.
func New(cfg Config) *Core {
	c := &Core{
		name: cfg.Self, id: idOf(cfg.Self), rand: cfg.Rand, snapshotBytes: cfg.SnapshotBytes, spreadRate: cfg.SpreadRate, keepsSpreadRate: cfg.KeepsSpreadRate,
		history: historyOf(cfg.Disk), known: cfg.Disk.Known, peers: map[uint64]*peer{}, next: new(batch), mutes: cfg.Mutes,
	}
	for i, saved := range cfg.Disk.Groups {
		c.groups = append(c.groups, newGroup(c, GroupID(i), saved))
	}
	c.reincarnate(c.known.of(c.id))
	c.nameHistory()
	c.settle()
	return c
}

// Take returns the actions that have gathered since it was last called.
func (c *Core) Take() Actions {
	if c.writing == nil && !c.next.empty() {
		c.writing, c.next, c.disk.began = c.next, new(batch), c.ticks
		c.out.Write = &c.writing.Write
	}
	for _, p := range c.out.Packets {
		p.History, p.Known = c.history, c.known
	}
	out := c.out
	c.out = Actions{}
	return out
}

// Tick lets one TickInterval pass.
func (c *Core) Tick() {
	c.ticks++
	if c.ticks%askTicks == 0 && !c.Recovered() {
		c.packetTo("").Ask = true
		for _, g := range c.groups {
			g.weigh()
		}
	}
	if c.ticks%helloTicks == 0 {
		c.greet()
	}
	c.tickReach()
	c.tickMissed()
	c.tickDisk()
	c.tickCPU()
	c.tickLearner()
	for _, g := range c.groups {
		g.tick()
	}
	c.settle()
}

func (c *Core) greet() {
	c.packetTo("").Hello = &Hello{
		Informed: c.informed(), Fit: c.Recovered() && c.willing() && !c.disk.lagging, Wanted: c.wanted, Followed: c.followed,
		SpreadRate: uint64(c.ownSpreadRate()), Reach: uint32(c.reach), Missed: uint8(c.missed), WriteTicks: uint32(c.disk.longest), Blank: c.blank(), Committed: c.applied(),
		PassedOver: c.congested() || c.froze(), Busy: uint8(c.cpu.busy), Tick: uint64(c.ticks), Echoes: c.echoes(), Learner: c.ownLearner(),
	}
}

// Receive handles a packet from the named node.
func (c *Core) Receive(from string, p *Packet) {
	defer c.settle()
	id, sender := idOf(from), c.meet(from)
	if !c.recognises(sender, p) {
		return
	}
	if p.Hello != nil {
		c.compare(p.Hello.Wanted)
	}
	if len(p.Answers) > 0 {
		c.compare(p.Answers[0].Membership)
	}
	if c.outgrown {
		return
	}
	c.learn(p.Known)
	if p.Ask {
		c.answer(from)
	}
	// Whatever an earlier start sent, or was sent, may rest on a disk that is gone.
	if p.Known.of(id) == c.known.of(id) && p.Known.of(c.id) == c.incarnation {
		if p.Hello != nil {
			c.greeted(sender, p.Hello)
		}
		if len(p.Answers) == len(c.groups) {
			for i, g := range c.groups {
				g.answered(id, p.Answers[i])
			}
		}
		for _, m := range p.Messages {
			if int(m.Group) < len(c.groups) && (c.mutes == nil || !c.mutes(m.Group)) {
				m.raft.From, m.raft.To = &id, &c.id
				c.groups[m.Group].receive(m)
			}
		}
	}
}

// Written reports that the last Write is durable.
func (c *Core) Written() {
	done := c.writing
	c.writing, c.disk.last = nil, c.ticks-c.disk.began
	c.release(done.held)
	c.settle()
}

// Retire hands the groups that this node leads to others, ahead of a stop.
func (c *Core) Retire() { c.retiring = true }

// Leads reports whether this node leads a group that another could lead.
func (c *Core) Leads() bool {
	return slices.ContainsFunc(c.groups, func(g *group) bool { return g.lead != nil && len(g.membership.Members) > 1 })
}

// Stop fails every request that is still open. Only Take may follow.
func (c *Core) Stop() {
	for _, g := range c.groups {
		g.leader = 0
		g.resign()
		g.publish()
	}
}

// settle draws out all that follows from an event, so that nothing lingers inside Raft between events.
func (c *Core) settle() {
	for {
		for _, g := range c.groups {
			g.settle()
		}
		if c.writing != nil || !c.next.empty() || len(c.next.held) == 0 {
			return
		}
		ready := c.next.held
		c.next.held = nil
		c.release(ready)
	}
}

func (c *Core) release(items []held) {
	for _, h := range items {
		switch {
		case h.then != nil:
			h.then()
		case h.message.GetTo() == c.id:
			h.group.step(h.message)
		default:
			h.group.send(h.message)
		}
	}
}

// whenDurable runs f once all that has happened so far is on disk.
func (c *Core) whenDurable(f func()) { c.next.held = append(c.next.held, held{then: f}) }

// willing reports whether this node should lead.
func (c *Core) willing() bool {
	return !c.retiring && c.presentWrite() < stallTicks
}

func (c *Core) packetTo(name string) *Packet {
	for _, p := range c.out.Packets {
		if p.To == name && !p.HasSnapshot() {
			return p
		}
	}
	p := &Packet{To: name}
	c.out.Packets = append(c.out.Packets, p)
	return p
}

func (c *Core) meet(name string) *peer {
	id := idOf(name)
	if c.peers[id] == nil {
		c.peers[id] = &peer{name: name, heard: -aliveTicks, spreadRate: c.spreadRate}
	}
	return c.peers[id]
}

func (c *Core) greeted(p *peer, hello *Hello) {
	if !p.fit || !c.alive(p) {
		p.fitSince = c.ticks
	}
	c.noteMissedTicks(p, hello)
	p.heard, p.informed, p.fit, p.followed = c.ticks, hello.Informed, hello.Fit, hello.Followed
	p.spreadRate, p.reach, p.writeTicks = int(hello.SpreadRate), int(hello.Reach), int(hello.WriteTicks)
	p.passedOver, p.busy, p.missed = hello.PassedOver, int(hello.Busy), int(hello.Missed)
	c.timeRoundTrip(p, hello)
	c.hearOfLearner(p, hello)
	c.want(hello.Wanted)
	for i, committed := range hello.Committed[:min(len(hello.Committed), len(c.groups))] {
		c.groups[i].hearOfCommit(committed)
	}
}

// alive reports whether a peer is up and takes part in Raft.
func (c *Core) alive(p *peer) bool { return p.informed && c.ticks-p.heard < aliveTicks }
