package dispatch

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/ticket"
	"github.com/tombola-live/tombola/internal/worklink"
	"github.com/tombola-live/tombola/proof"
)

// A model runs real dispatchers that share modelled workers, with no noise from the machine.
type model struct {
	shape
	clock  time.Time
	events eventHeap
	serial int
	dice   *rand.Rand

	measuring        bool
	paid, listed     ticket.Amount
	runs, declines   int
	waits            []time.Duration
	offered, lacking int
}

type shape struct {
	name                        string
	gateways, workers, channels int
	far, uneven, costs          bool
}

type event struct {
	at     time.Time
	serial int
	do     func()
}
type eventHeap []event

func (h eventHeap) Len() int { return len(h) }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at.Before(h[j].at) || h[i].at.Equal(h[j].at) && h[i].serial < h[j].serial
}
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(event)) }
func (h *eventHeap) Pop() any {
	e := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return e
}

func (m *model) after(d time.Duration, do func()) {
	m.serial++
	heap.Push(&m.events, event{m.clock.Add(d), m.serial, do})
}

func (m *model) every(first, period time.Duration, do func()) {
	m.after(first, func() { do(); m.every(period, period, do) })
}

func (m *model) Issue(_ string, _ bool, price ticket.Amount, _ proof.Key, _ proof.Hash) *worklink.Pay {
	pay := &worklink.Pay{Ticket: ticket.Ticket{Slice: ticket.Slice{Size: price}}}
	if m.measuring {
		m.paid += price
		pay.Ticket.Offset = 1
	}
	return pay
}

func (m *model) Void(p *worklink.Pay) { m.paid -= p.Ticket.Size * p.Ticket.Offset }

type modelWorker struct {
	m           *model
	free        int
	slow        float64
	lag         time.Duration
	frozenUntil time.Time
	links       []*modelLink
}

type modelLink struct {
	*modelWorker
	d           *Dispatcher
	view        *Worker
	tasks       map[worklink.TaskID]bool
	seen        worklink.TaskID
	told, pulse int
	offered     bool
	heard       time.Time
}

func (w *modelWorker) later(d time.Duration, do func()) {
	w.m.after(d, func() {
		if wait := w.frozenUntil.Sub(w.m.clock); wait > 0 {
			w.later(wait, do)
		} else {
			do()
		}
	})
}

func (l *modelLink) arm() {
	l.pulse++
	if n := l.pulse; len(l.tasks) > 0 {
		l.later(worklink.PulseEvery, func() {
			if n == l.pulse && len(l.tasks) > 0 {
				l.send(nil)
			}
		})
	}
}

func (l *modelLink) send(message func()) {
	load := worklink.Load{Free: uint16(l.free), Seen: l.seen}
	l.offered, l.told = l.told <= 0 && l.free > 0, l.free
	l.arm()
	l.m.after(l.lag/2, func() {
		l.heard = l.m.clock
		l.d.Heard(l.heard, l.view, load)
		if message != nil {
			message()
		}
		l.d.Pump(l.view)
	})
}

func (w *modelWorker) offerRoom() {
	for _, l := range w.links {
		if l.told <= 0 && w.free > 0 || l.offered && l.told > 0 && w.free == 0 {
			l.send(nil)
		}
	}
}

func (l *modelLink) Assign(seg *Segment, tasks []worklink.Task) {
	m := l.m
	l.later(l.lag/2, func() {
		for _, t := range tasks {
			if l.seen = t.ID; l.free == 0 {
				if m.measuring {
					m.declines++
				}
				l.send(func() { l.d.Declined(m.clock, l.view, t.ID, worklink.Full) })
				continue
			}
			if m.measuring {
				m.runs++
			}
			l.free, l.told, l.tasks[t.ID] = l.free-1, l.told-1, true
			if len(l.tasks) == 1 {
				l.arm()
			}
			took := serviceTime[t.Profile.Height] * l.slow * math.Exp(0.1*m.dice.NormFloat64()) * float64(seg.Source.Frames) / 1000
			if m.dice.Float64() < 0.001 {
				took *= 5
			}
			l.later(time.Duration(took*float64(time.Second)), func() {
				if l.tasks[t.ID] {
					delete(l.tasks, t.ID)
					l.free++
					out := &Output{Receipt: proof.Receipt{Job: proof.Job{Profile: t.Profile}}}
					l.send(func() { l.d.Delivered(m.clock, l.view, t.ID, out) })
					l.offerRoom()
				}
			})
		}
		l.offerRoom()
	})
}

func (l *modelLink) Cancel(id worklink.TaskID) {
	l.later(l.lag/2, func() {
		if l.tasks[id] {
			delete(l.tasks, id)
			if l.free++; len(l.tasks) == 0 {
				l.send(nil)
			}
			l.offerRoom()
		}
	})
}

func (l *modelLink) Ping()            { l.later(l.lag/2, func() { l.send(nil) }) }
func (l *modelLink) Heard() time.Time { return l.heard }

func (m *model) staff(gateways []*Dispatcher) (fleet []*modelWorker) {
	for i := range m.workers + 2 {
		w := &modelWorker{m: m, free: 6, slow: 1, lag: 2 * time.Millisecond}
		referee, serves := i >= m.workers, 2
		switch {
		case referee:
			w.free, serves = 64, len(gateways)
		case m.far:
			w.lag = time.Duration(20+m.dice.IntN(130)) * time.Millisecond
		}
		if !referee && m.uneven {
			w.free = max(1, int(math.Round(4*math.Exp(0.9*m.dice.NormFloat64()))))
		}
		if !referee && i%10 == 0 {
			w.slow = 2
		}
		member := Member{Key: proof.Key{byte(i), byte(i >> 8)}, Operator: fmt.Sprint(int(math.Exp(4 * m.dice.Float64()))), Rate: ticket.DefaultRate}
		for _, g := range m.dice.Perm(len(gateways))[:serves] {
			l := &modelLink{modelWorker: w, d: gateways[g], tasks: map[worklink.TaskID]bool{}}
			l.view, w.links = l.d.Connect(m.clock, member, referee, w.free, l), append(w.links, l)
			l.Ping()
		}
		fleet = append(fleet, w)
	}
	return fleet[:m.workers]
}

func (m *model) broadcast(d *Dispatcher, channel int) {
	cost := 1000.0
	if m.costs {
		cost = 250 * math.Pow(5, m.dice.Float64())
	}
	m.every(time.Duration(m.dice.Float64()*float64(10*time.Second)), 2*time.Second, func() {
		began, counts := m.clock, m.measuring
		seg := &Segment{
			Source:  &proof.Source{Channel: fmt.Sprint(channel), DurationMs: 2000, Frames: uint32(cost)},
			RateCap: ticket.DefaultRateCap, Ingested: began,
			Done: func(outputs []Output) {
				if !counts {
					return
				}
				wait := m.clock.Sub(began)
				if m.offered++; len(outputs) < 4 {
					m.lacking, wait = m.lacking+1, time.Minute
				}
				m.waits = append(m.waits, wait)
				for _, out := range outputs {
					m.listed += ticket.DefaultRate.Price(out.Receipt.Job.Profile, 2000)
				}
			},
		}
		for _, p := range proof.DefaultLadder() {
			seg.Jobs = append(seg.Jobs, proof.Job{Profile: p})
		}
		d.Submit(m.clock, seg)
	})
}

func (m *model) run(b *testing.B) {
	const warmUp, length = 30 * time.Second, 120 * time.Second
	var gateways []*Dispatcher
	for i := range m.gateways {
		d := New(m, rand.NewPCG(m.dice.Uint64(), uint64(i)))
		d.Lease(m.clock.Add(time.Hour))
		m.every(time.Duration(i)*time.Millisecond, TickEvery, func() { d.Tick(m.clock) })
		gateways = append(gateways, d)
	}
	fleet := m.staff(gateways)
	for c := range m.channels {
		m.broadcast(gateways[c%len(gateways)], c)
	}
	m.every(0, 800*time.Second/time.Duration(m.workers), func() { fleet[m.dice.IntN(len(fleet))].frozenUntil = m.clock.Add(5 * time.Second) })
	m.after(warmUp, func() { m.measuring = true })
	m.after(warmUp+length, func() { m.measuring = false })
	for end := m.clock.Add(warmUp + length + gapAfter); m.clock.Before(end); {
		e := heap.Pop(&m.events).(event)
		m.clock = e.at
		e.do()
	}
	slices.Sort(m.waits)
	for name, q := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999} {
		b.ReportMetric(float64(m.waits[int(q*float64(len(m.waits)))].Milliseconds()), name)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(m.lacking), "incomplete")
	b.ReportMetric(float64(m.runs)/float64(4*m.offered), "work")
	b.ReportMetric(float64(m.declines)/float64(4*m.offered), "declined")
	b.ReportMetric(float64(m.paid)/float64(m.listed), "pay")
}

func BenchmarkModel(b *testing.B) {
	for _, s := range []shape{
		{name: "kestrel", gateways: 10, workers: 800, channels: 6000},
		{name: "costs", gateways: 4, workers: 267, channels: 2000, costs: true},
		{name: "far", gateways: 4, workers: 267, channels: 2000, far: true, uneven: true},
		{name: "far-roomy", gateways: 4, workers: 400, channels: 2000, far: true, uneven: true},
	} {
		for seed := range uint64(3) {
			b.Run(fmt.Sprint(s.name, "/", seed), func(b *testing.B) {
				(&model{shape: s, clock: time.Unix(1e9, 0), dice: rand.New(rand.NewPCG(seed, 7))}).run(b)
			})
		}
	}
}
