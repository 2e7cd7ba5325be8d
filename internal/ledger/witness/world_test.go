package witness

import (
	"container/heap"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// This file is a simulated network: a ledger with changing leaders, and gateways, each on a clock of its own.
// It stands in for Raft, the registry and HTTP. Every decision is made by the package's own code.

const (
	tick = 250 * time.Millisecond
	// ledgerSide is the ledger's address, for cuts.
	ledgerSide = "ledger"
)

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// A process has a clock that is set and runs wrong. It does nothing while it is paused.
type process struct {
	address     string
	zero        time.Time
	rate        float64
	pausedUntil time.Duration
	dead        bool
}

// A takedown closes a channel, or with none revokes a key.
type takedown struct {
	version uint64
	channel string
	// revocations counts those up to it.
	revocations int
	confirmed   bool
}

type leader struct {
	process
	tally Tally
	// list and present are its replica's, which stop changing when it is deposed.
	list    *pb.Witnesses
	present []string
}

type gateway struct {
	process
	witness *Witness
	version uint64
	// revoked counts the revocations that it knows. They have one order, so that says which.
	revoked int
	reading bool
}

type world struct {
	*rand.Rand
	now    time.Duration
	queue  events
	posted int

	// These are the ledger's committed state. reported has when each address last started or was heard.
	version     uint64
	takedowns   []*takedown
	revocations int
	list        *pb.Witnesses
	reported    map[string]time.Duration
	leader      *leader

	gateways map[string]*gateway
	// cuts has until when messages from one address to another are lost.
	cuts map[[2]string]time.Duration
	// lateOneIn is the share of messages that are held up for seconds, or 0.
	lateOneIn int

	violation string
	// vouched counts the checks in which a gateway served by its witnesses.
	vouched int
}

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), reported: map[string]time.Duration{}, gateways: map[string]*gateway{}, cuts: map[[2]string]time.Duration{}}
	w.elect()
	return w
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.Int64N(int64(d))) }

func (w *world) newProcess(address string) process {
	return process{address: address, zero: time.Unix(w.Int64N(1<<32), 0), rate: 1 + float64(w.IntN(3)-1)*0.009}
}

func (w *world) clock(p *process) time.Time {
	return p.zero.Add(time.Duration(float64(w.now) * p.rate))
}

func (w *world) after(d time.Duration, do func()) {
	w.posted++
	heap.Push(&w.queue, event{w.now + d, w.posted, do})
}

// on has a process do something later, or when it wakes.
func (w *world) on(p *process, d time.Duration, do func()) {
	w.after(d, func() {
		if p.pausedUntil > w.now {
			w.on(p, p.pausedUntil-w.now, do)
		} else if !p.dead {
			do()
		}
	})
}

func (w *world) every(p *process, do func()) {
	w.on(p, tick, func() { do(); w.every(p, do) })
}

func (w *world) send(from, to *process, do func()) {
	if w.cuts[[2]string{from.address, to.address}] > w.now {
		return
	}
	delay := w.upTo(20 * time.Millisecond)
	if w.lateOneIn > 0 && w.IntN(w.lateOneIn) == 0 {
		delay = w.upTo(2 * Lease)
	}
	w.on(to, delay, do)
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.queue) > 0 && w.queue[0].at <= end && w.violation == "" {
		e := heap.Pop(&w.queue).(event)
		w.now = e.at
		e.do()
	}
	w.now = max(w.now, end)
}

// elect leaves the old leader running, with the calls that it has taken.
func (w *world) elect() {
	l := &leader{process: w.newProcess(ledgerSide)}
	l.tally.Lead(w.clock(&l.process), 1)
	w.leader = l
	w.committed()
	var propose func()
	propose = func() {
		if w.leader != l {
			return
		}
		if next := l.tally.NextList(w.clock(&l.process), l.list); next != nil {
			w.after(w.upTo(2*tick), func() { w.commitList(l, next) })
		}
		w.on(&l.process, tick, propose)
	}
	propose()
}

func (w *world) commitList(by *leader, proposed *pb.Witnesses) {
	if list := Replace(w.list, proposed, w.version+1); list != nil && w.leader == by {
		w.list, w.version = list, max(w.version, list.Version)
		w.committed()
	}
}

func (w *world) committed() {
	w.leader.list, w.leader.present = w.list, nil
	for address, at := range w.reported {
		if w.now-at < dropAfter {
			w.leader.present = append(w.leader.present, address)
		}
	}
}

// takeDown commits one, and confirms it as the ledger's service does. It returns nil in an outage.
func (w *world) takeDown(channel string) *takedown {
	l := w.leader
	if l == nil {
		return nil
	}
	w.version++
	t, began := &takedown{version: w.version, channel: channel}, w.now
	if t.revocations = w.revocations; channel == "" {
		t.revocations++
	}
	w.takedowns, w.revocations = append(w.takedowns, t), t.revocations
	var poll func()
	poll = func() {
		if len(l.tally.Unconfirmed(w.clock(&l.process), t.version, l.present, l.list)) == 0 {
			t.confirmed = true
			w.checkAll()
		} else if w.now-began < 13*time.Second {
			w.on(&l.process, w.upTo(2*tick), poll)
		}
	}
	poll()
	return t
}

// start replaces any process at that address. Like a real gateway, it cannot start in an outage.
func (w *world) start(address string) {
	if w.leader == nil || w.cuts[[2]string{address, ledgerSide}] > w.now {
		return
	}
	if old := w.gateways[address]; old != nil {
		old.dead = true
	}
	g := &gateway{process: w.newProcess(address)}
	g.witness = New(w.clock(&g.process), address)
	w.gateways[address], w.reported[address] = g, w.now
	w.version++
	w.committed()
	w.read(g)
	w.every(&g.process, func() { w.read(g); w.ask(g); w.check(g) })
}

func (w *world) request(g *gateway) Read {
	return Read{Address: g.address, Version: g.version, Vouched: g.witness.Vouched(w.clock(&g.process))}
}

func (w *world) read(g *gateway) {
	l := w.leader
	if g.reading || l == nil {
		return
	}
	request, asked, open := w.request(g), w.clock(&g.process), true
	g.reading = true
	w.on(&g.process, Lease/2, func() { g.reading, open = g.reading && !open, false })
	w.send(&g.process, &l.process, func() {
		if w.leader != l {
			return
		}
		l.tally.Note(w.clock(&l.process), request)
		w.reported[g.address] = w.now
		changes, revoked := w.changesSince(request.Version), w.revocations
		w.send(&l.process, &g.process, func() {
			if open {
				g.reading, open, g.version, g.revoked = false, false, changes.Version, max(g.revoked, revoked)
				g.witness.Read(asked, changes)
				w.check(g)
			}
		})
	})
}

func (w *world) takedownsAfter(version uint64) []*takedown {
	first := len(w.takedowns)
	for first > 0 && w.takedowns[first-1].version > version {
		first--
	}
	return w.takedowns[first:]
}

func (w *world) changesSince(version uint64) (changes Changes) {
	changes.Version = w.version
	if w.list.GetVersion() > version {
		changes.List = w.list
	}
	for _, t := range w.takedownsAfter(version) {
		if t.channel != "" {
			changes.Closed = append(changes.Closed, t.channel)
		}
	}
	if len(changes.Closed) > 3 { // The ledger leaves channels out if too many have changed.
		changes.Closed, changes.Incomplete = nil, true
	}
	return changes
}

func (w *world) ask(g *gateway) {
	if g.version == 0 {
		return
	}
	q, addresses := g.witness.Ask(w.clock(&g.process))
	for _, address := range addresses {
		other := w.gateways[address]
		w.send(&g.process, &other.process, func() {
			if other.version == 0 {
				return
			}
			testimony, revoked := other.witness.Testify(w.clock(&other.process), q.Version), other.revoked
			w.send(&other.process, &g.process, func() {
				g.revoked = max(g.revoked, revoked)
				g.witness.Hear(q, address, testimony)
				w.check(g)
			})
		})
	}
}

// stop ends a gateway in good order.
func (w *world) stop(g *gateway) {
	g.dead = true
	if l, last := w.leader, w.request(g); l != nil {
		w.send(&g.process, &l.process, func() {
			if last.Left = true; w.leader == l && w.gateways[g.address] == g {
				l.tally.Note(w.clock(&l.process), last)
			}
		})
	}
}

func (w *world) living() (all []*gateway) {
	for _, address := range slices.Sorted(maps.Keys(w.gateways)) {
		if g := w.gateways[address]; !g.dead {
			all = append(all, g)
		}
	}
	return all
}

func (w *world) cut(these, those []string, d time.Duration) {
	for _, a := range these {
		for _, b := range those {
			w.cuts[[2]string{a, b}], w.cuts[[2]string{b, a}] = w.now+d, w.now+d
		}
	}
}

func (w *world) checkAll() {
	for _, g := range w.living() {
		w.check(g)
	}
}

// check is the promise. It checks a paused gateway too, which could wake at any moment.
func (w *world) check(g *gateway) {
	if g.version == 0 {
		return
	}
	now := w.clock(&g.process)
	if !g.witness.leased(now) && g.witness.KnowsChannel(now, "other") {
		w.vouched++
	}
	for _, t := range w.takedownsAfter(g.version) {
		switch {
		case !t.confirmed:
		case t.channel == "" && g.revoked < t.revocations && g.witness.KnowsRevocations(now):
			w.violation = fmt.Sprintf("at %v, a takedown is undone: %s takes the key that version %d revoked", w.now, g.address, t.version)
		case t.channel != "" && g.witness.KnowsChannel(now, t.channel):
			w.violation = fmt.Sprintf("at %v, a takedown is undone: %s serves the channel that version %d closed", w.now, g.address, t.version)
		}
	}
}
