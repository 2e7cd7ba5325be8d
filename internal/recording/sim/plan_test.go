package sim

import (
	"slices"
	"sync"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/recording"
)

// This file has what befalls a channel: one to three shows, each with faults and orders, and moves between them.

// calm separates two faults, so that a second copy of everything can be made.
const calm = 15 * time.Second

var senderKinds = []senderKind{publisher, encoder, encoder, uploader, uploader, retryingUploader, impatientUploader}

// A fault returns once it is over.
type fault struct {
	name    string
	inflict func(w *world, length time.Duration)
}

var faults = []fault{
	{"the cell is out", (*world).cellOutage},
	{"the cell is out", (*world).cellOutage},
	{"the cell and the money group are out", func(w *world, d time.Duration) { during(w, &w.moneyDown, true, func() { w.cellOutage(d) }) }},
	{"the money group is out", func(w *world, d time.Duration) { lasting(w, &w.moneyDown, true, d) }},
	{"the workers are out", func(w *world, d time.Duration) { lasting(w, &w.workersOut, true, d) }},
	{"the workers are out, and sound is listed", func(w *world, d time.Duration) {
		during(w, &w.soundOnly, true, func() { lasting(w, &w.workersOut, true, d); time.Sleep(5 * time.Second) })
	}},
	{"the network is overloaded", func(w *world, d time.Duration) { lasting(w, &w.refusal, ingest.ErrOverloaded, d) }},
	{"the network is overloaded, and a recorder away", func(w *world, d time.Duration) {
		w.tasks.Go(func() { time.Sleep(d / 3); w.withoutRecorders(2*d/3+calm/3, pick(w, w.home().recorders...)) })
		lasting(w, &w.refusal, ingest.ErrOverloaded, d)
	}},
	{"funds run out", func(w *world, d time.Duration) {
		d = min(d, 30*time.Second)
		w.with(func() { w.oracle.unfunded = append(w.oracle.unfunded, period{time.Now(), time.Now().Add(d)}) })
		lasting(w, &w.refusal, ingest.ErrNoFunds, d)
	}},
	{"streams cannot reach the gateways", func(w *world, d time.Duration) { w.noteUnkept(d); lasting(w, &w.sendersCutOff, true, d) }},
	{"a gateway is paused", (*world).gatewayPause},
	{"a gateway is cut off", func(w *world, d time.Duration) {
		d = min(d, 30*time.Second)
		w.silently(func() { lasting(w, &w.anyGateway().cutOff, period{time.Now(), time.Now().Add(d)}, d) })
	}},
	{"the cells cannot reach each other", func(w *world, d time.Duration) {
		w.with(func() { w.oracle.partings = append(w.oracle.partings, period{time.Now(), time.Now().Add(d)}) })
		lasting(w, &w.cellsParted, true, d)
	}},
	{"a gateway dies", (*world).gatewayDeath},
	{"a gateway dies, and the cell is out", func(w *world, d time.Duration) {
		var death sync.WaitGroup
		defer death.Wait()
		death.Go(func() { time.Sleep(time.Second); w.gatewayDeath(d) })
		w.cellOutage(d)
	}},
	{"the workers and the store are out", func(w *world, d time.Duration) {
		during(w, &w.store.down, true, func() { lasting(w, &w.workersOut, true, d/2); time.Sleep(d / 2) })
	}},
	{"the workers and all recorders are out", func(w *world, d time.Duration) {
		w.tasks.Go(func() { lasting(w, &w.workersOut, true, d/2) })
		w.noteUnkept(d)
		w.withoutRecorders(d, w.home().recorders...)
		time.Sleep(2 * calm) // Senders have rested, and have a backlog.
	}},
	{"in an outage, one recorder takes sources alone, and later loses its disk", (*world).loneCopies},
}

// during gives a variable a value for as long as something takes.
func during[T any](w *world, variable *T, value T, meanwhile func()) {
	var usual T
	set(w, variable, value)
	meanwhile()
	set(w, variable, usual)
}

func lasting[T any](w *world, variable *T, value T, length time.Duration) {
	during(w, variable, value, func() { time.Sleep(length) })
}

func (w *world) silently(meanwhile func()) {
	began := time.Now()
	meanwhile()
	w.with(func() { w.oracle.silences = append(w.oracle.silences, period{began, time.Now()}) })
}

func (w *world) noteUnkept(length time.Duration) {
	w.with(func() { w.oracle.unkept = append(w.oracle.unkept, period{time.Now(), time.Now().Add(length)}) })
}

func (w *world) cellOutage(length time.Duration) {
	c := w.home()
	w.silently(func() { c.goDown(); time.Sleep(length); c.comeUp(); c.tick() })
}

func (w *world) anyGateway() *gateway {
	c := pick(w, w.cells...)
	if read(w, &c.isLost) {
		c = w.home()
	}
	g := pick(w, c.gateways...).gateway()
	w.tell("it is %s", g.name)
	return g
}

func (w *world) gatewayPause(length time.Duration) {
	w.pauseGateway(w.anyGateway(), min(length, 20*time.Second))
}

func (w *world) pauseGateway(g *gateway, length time.Duration) {
	w.with(func() {
		w.oracle.pauses = append(w.oracle.pauses, period{time.Now(), time.Now().Add(length + time.Second)})
	})
	w.silently(func() { g.pause(length) })
}

func (w *world) noteOrder(name string) order {
	w.tell("ORDER: %s", name)
	w.with(func() { w.oracle.all = append(w.oracle.all, time.Now()) })
	return order{from: time.Now()}
}

func (w *world) gatewayDeath(length time.Duration) {
	g := w.anyGateway()
	w.kill(g)
	time.Sleep(length)
	g.start()
}

func (w *world) kill(g *gateway) {
	g.die()
	w.with(func() { w.oracle.deaths[g] = time.Now() })
}

func (w *world) withoutRecorders(length time.Duration, hosts ...*recorderHost) {
	for _, h := range hosts {
		h.kill()
	}
	time.Sleep(length)
	for _, h := range hosts {
		h.start()
	}
}

func (w *world) loneCopies(time.Duration) {
	c := w.home()
	time.Sleep(calm) // Those of the last fault are stored.
	w.silently(func() {
		c.goDown()
		w.withoutRecorders(20*time.Second, c.recorders[1:]...)
		time.Sleep(calm + 5*time.Second)
		c.recorders[0].loseDisk()
		c.recorders[0].start()
		c.comeUp()
		c.tick()
	})
}

// give returns once the playlist group has an order. While the money group is out, none can be given.
func (w *world) give(name string, r *v1.UpdateChannelRequest) order {
	w.await(time.Hour, func() bool { return !read(w, &w.moneyDown) })
	given := w.noteOrder(name)
	w.updateChannel(r)
	// Staff's call would wait for the cell. Nothing is listed meanwhile, so the order holds from its date.
	time.Sleep(2 * tickEvery)
	given.until = time.Now()
	return given
}

// orders each report whether the sender must start again.
var orders = []func(*world) bool{
	func(w *world) bool {
		given := w.give("end", &v1.UpdateChannelRequest{End: true})
		w.with(func() { w.oracle.stops = append(w.oracle.stops, given) })
		return true
	},
	func(w *world) bool {
		key := read(w, &w.key) + "x"
		given := w.give("a new key", &v1.UpdateChannelRequest{End: true, StreamKeyHash: hashOf(key)})
		w.with(func() {
			w.key, w.oracle.stops, w.oracle.newKeys = key, append(w.oracle.stops, given), append(w.oracle.newKeys, given.until)
		})
		return true
	},
	func(w *world) bool {
		given := w.give("suspend", &v1.UpdateChannelRequest{Suspended: new(true)})
		time.Sleep(w.between(time.Second, 25*time.Second))
		lifted := w.give("resume", &v1.UpdateChannelRequest{Suspended: new(false)})
		w.with(func() {
			w.oracle.stops, w.oracle.suspended = append(w.oracle.stops, given), append(w.oracle.suspended, [2]order{given, lifted})
		})
		return true
	},
	func(w *world) bool {
		off := w.give("recording off", &v1.UpdateChannelRequest{Settings: recorded(false)})
		time.Sleep(w.between(time.Second, 30*time.Second))
		on := w.give("recording on", &v1.UpdateChannelRequest{Settings: recorded(true)})
		w.with(func() { w.oracle.recordingsOn = append(w.oracle.recordingsOn, on.from) })
		if read(w, &w.sendersCutOff) { // They have been told to keep nothing, and learn better from a gateway.
			w.await(time.Hour, func() bool { return !read(w, &w.sendersCutOff) })
			on.until = time.Now().Add(pieceLength)
		}
		w.with(func() { w.oracle.unrecorded = append(w.oracle.unrecorded, [2]order{off, on}) })
		return false
	},
	(*world).deleteRecordings,
}

// deleteRecordings does nothing unless the first is live, and its owner can delete it. After a lost cell, a second may be waiting for it.
func (w *world) deleteRecordings() bool {
	i := slices.IndexFunc(w.home().recorders, func(h *recorderHost) bool {
		p := read(w, &h.process)
		return p != nil && p.Fed() == nil && p.Owns(channelName)
	})
	if i < 0 || read(w, &w.moneyDown) || !read(w, &w.oracle.cellLost).IsZero() || !w.home().isUp() {
		return false
	}
	store := read(w, &w.home().recorders[i].process).Store
	channel := recording.Channel{Account: accountName, Name: channelName, CreationID: w.channel().CreationId}
	if newest, err := store.Newest(w.ctx, channel); err != nil || newest.Head == nil || newest.Closed() || newest.Ref.Number > 1 {
		return false
	}
	given := w.noteOrder("delete the recording")
	err := store.Delete(w.ctx, recording.Ref{Channel: channel, Number: 1})
	if given.until = time.Now(); err != nil {
		w.tell("that failed: %v", err)
		given.from = w.born // It may have taken effect, or not.
	}
	w.with(func() { w.oracle.deletions = append(w.oracle.deletions, given) })
	return false
}

// show plays one, whose sender may be stopped or replaced on the way.
func (w *world) show(p plan) {
	kinds, faults := p.kinds, p.faults
	s, done := w.startSender(pick(w, kinds...))
	time.Sleep(w.between(0, 20*time.Second))
	var staff sync.WaitGroup
	staff.Go(func() {
		for range w.below(3) {
			time.Sleep(w.between(time.Second, 40*time.Second))
			if replaces := w.oneIn(5); replaces || pick(w, p.orders...)(w) {
				last, lastDone := s, done
				time.Sleep(w.between(0, 10*time.Second))
				s, done = w.startSender(pick(w, kinds...))
				time.Sleep(w.between(0, 20*time.Second))
				last.stop()
				lastDone()
			}
		}
	})
	leavesEarly := w.oneIn(3)
	if leavesEarly {
		w.tasks.Go(func() { staff.Wait(); time.Sleep(w.between(time.Second, 30*time.Second)); s.stop() })
	}
	for range 1 + w.below(2) {
		f, length := pick(w, faults...), w.between(3*time.Second, pick(w, 20*time.Second, 50*time.Second, 110*time.Second))
		w.tell("FAULT for %.1f s: %s", length.Seconds(), f.name)
		f.inflict(w, length)
		w.tell("the fault is over")
		time.Sleep(calm)
	}
	if staff.Wait(); !leavesEarly {
		s.stop()
	}
	done()
}

// moveChannel gives up after twenty minutes.
func (w *world) moveChannel() {
	from := w.home()
	to := w.cells[1-from.number]
	w.give("move", &v1.UpdateChannelRequest{Cell: &to.number})
	if !w.await(20*time.Minute, func() bool { return w.move(from, to) }) {
		w.violate(stuck, "the channel does not move")
	}
	time.Sleep(2 * time.Second)
}

// loseCell kills the channel's cell and its gateways during a show, while the store is down. Its recorders then join the heir with their disks.
func (w *world) loseCell(kinds []senderKind) {
	c := w.home()
	s, done := w.startSender(pick(w, kinds...))
	time.Sleep(w.between(10*time.Second, 20*time.Second))
	set(w, &w.store.down, true)
	lasting(w, &w.workersOut, true, w.between(0, 10*time.Second))
	time.Sleep(w.between(40*time.Second, time.Minute))
	s.stop()
	done()
	w.tell("FAULT: cell %d is lost", c.number)
	var handover []byte
	w.with(func() {
		c.roster, c.isLost, w.oracle.cellLost, handover = nil, true, time.Now(), c.machine.Handover(channelName)
	})
	for _, h := range c.gateways {
		w.kill(h.gateway())
	}
	for _, h := range c.recorders {
		h.kill()
	}
	w.silently(func() { time.Sleep(w.between(time.Second, 30*time.Second)); w.empty(c, handover) })
	set(w, &w.store.down, false)
	w.tasks.Go(func() {
		time.Sleep(w.between(0, 2*time.Minute))
		w.tell("its recorders join cell 0")
		for _, h := range c.recorders {
			set(w, &h.cell, w.cells[0])
			h.start()
		}
	})
	time.Sleep(2 * time.Second)
}

// A plan says what a run draws from.
type plan struct {
	cells  int
	kinds  []senderKind
	faults []fault
	orders []func(*world) bool
	// losesCell has it do so for sure.
	losesCell bool
	// story, if set, is played in place of all that is drawn.
	story func(*world)
}

func faultsNamed(names ...string) []fault {
	return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(names, f.name) })
}

const anything = "anything"

var plans = map[string]plan{
	anything:        {kinds: senderKinds, faults: faults, orders: orders},
	"refusals":      {cells: 1, kinds: senderKinds, faults: faultsNamed("the network is overloaded", "the workers are out, and sound is listed"), orders: orders},
	"outages":       {cells: 1, kinds: senderKinds, faults: faultsNamed("the cell is out", "streams cannot reach the gateways"), orders: orders},
	"ends":          {cells: 1, kinds: []senderKind{publisher, encoder}, faults: faultsNamed("the cell is out"), orders: orders[:1]},
	"recording off": {cells: 1, kinds: senderKinds, faults: faultsNamed("the cell is out", "streams cannot reach the gateways"), orders: orders[3:4]},
	"lost cell":     {cells: 2, kinds: senderKinds, faults: faults, orders: orders, losesCell: true},
	"lone copies":   {cells: 1, kinds: senderKinds, faults: faults[len(faults)-1:], orders: orders},
	"other cell":    {cells: 2, kinds: []senderKind{uploader}, faults: faultsNamed("a gateway is paused"), orders: orders},
}

func (w *world) play(p plan) {
	if p.story != nil {
		p.story(w)
		return
	}
	for shows := 1 + w.below(2); shows > 0; shows-- {
		switch hasTwo := len(w.cells) > 1 && !read(w, &w.cells[1].isLost); {
		case hasTwo && w.home().number == 1 && (p.losesCell || w.oneIn(5)):
			w.loseCell(p.kinds)
		case hasTwo && len(w.oracle.senders) > 0 && w.oneIn(2):
			w.moveChannel()
		}
		w.show(p)
		time.Sleep(w.between(0, pick(w, 10*time.Second, 90*time.Second)))
	}
}
