package fleet

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// The model plays a scenario's channels and its workers' faults against real schedulers and the lab's simulated cores,
// on a simulated clock. It has no ledger or real CPU, and of the network only the rate at which a worker can be sent sources.
// So it shows what a policy alone does to the wait.

var (
	modelScenario = flag.String("scenario", "half-kestrel", "the scenario that the model plays")
	modelSettings = flag.String("set", "warmup_s=4 duration_s=4 network.gateways=2 channels.main.count=300 workers.normal.count=36 workers.slow.count=4",
		"its overrides, with spaces between")
	modelStories = flag.Int("stories", 0, "how many of the slowest segments to tell of")
)

// Each message takes one step.
const modelStep = time.Millisecond

// modelBytes stands for every source.
var modelBytes [proof.MaxSourceBytes]byte

func TestEverySegmentOfTheModelIsWhole(t *testing.T) {
	resolved, err := scenario.Resolve("../../../scenarios/"+*modelScenario+".yaml", strings.Fields(*modelSettings))
	require.NoError(t, err)
	plan, err := scenario.PlanOf(resolved)
	require.NoError(t, err)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		m := newModel(plan)
		m.run()
		t.Log(m.summary())
		require.NotEmpty(t, m.results)
		require.Zero(t, m.measured-len(m.results), "segments that are not whole")
	})
}

type model struct {
	*scenario.Plan
	random *rand.Rand
	// zero is when the warm-up ends.
	zero     time.Time
	gateways []*scheduler.Scheduler
	workers  []*modelWorker
	// agenda has what is to happen at each step.
	agenda map[time.Duration][]func()
	// done holds the segments that await their review.
	done []*modelSegment

	// measured counts the segments that were due after the warm-up, and results has those that were listed whole.
	measured int
	results  []modelResult

	disputes modelDisputes
	// refereeSources counts the sources that referees were sent, by the second.
	refereeSources map[int]int

	mu   sync.Mutex
	mail []modelMessage
}

// A modelMessage is to or from a worker, and waits while that is paused.
type modelMessage struct {
	link    *modelLink
	receive func()
}

type modelResult struct {
	due, wait time.Duration
	// last is the purpose of the attempt that ended last.
	last, story string
}

func newModel(plan *scenario.Plan) *model {
	m := &model{
		Plan: plan, random: rand.New(rand.NewPCG(plan.Seed, 0)), agenda: map[time.Duration][]func(){},
		zero: time.Now().Add(time.Duration(plan.WarmupS+3) * time.Second),
	}
	m.disputes, m.refereeSources = modelDisputes{model: m, open: map[*scheduler.Output]bool{}}, map[int]int{}
	for i := range plan.Network.Gateways {
		m.gateways = append(m.gateways, scheduler.New(freePayer{}, rand.NewPCG(plan.Seed, uint64(i+1))))
		m.gateways[i].Fresh(m.zero.Add(24 * time.Hour))
		m.gateways[i].At(time.Now())
	}
	byName := map[string]*modelWorker{}
	for _, planned := range plan.Workers {
		byName[planned.Name] = m.addWorker(planned)
	}
	for _, fault := range plan.Faults {
		for _, name := range fault.Nodes {
			byName[name].suffer(fault)
		}
	}
	for i := range plan.Channels {
		for _, b := range plan.Channels[i].Broadcasts {
			m.broadcast(&plan.Channels[i], b.FirstDue.Truncate(modelStep), b.Segments)
		}
	}
	return m
}

func (m *model) at(t time.Duration, do func()) {
	t = t.Truncate(modelStep)
	m.agenda[t] = append(m.agenda[t], do)
}

// run goes on after the load, until the last segments are decided and the last faults are over.
func (m *model) run() {
	for end := time.Duration(m.DurationS+10) * time.Second; time.Since(m.zero) < end; time.Sleep(modelStep) {
		synctest.Wait()
		now := time.Since(m.zero)
		for _, g := range m.gateways {
			g.At(time.Now())
		}
		for _, w := range m.workers {
			w.download()
		}
		m.deliverMail()
		for _, do := range m.agenda[now] {
			do()
		}
		delete(m.agenda, now)
		if now%scheduler.TickEvery == 0 {
			for _, g := range m.gateways {
				g.Tick()
			}
		}
		m.review()
	}
}

func (m *model) deliverMail() {
	m.mu.Lock()
	mail := m.mail
	m.mail = nil
	m.mu.Unlock()
	for _, message := range mail {
		if w := message.link.worker; w.paused {
			w.unread = append(w.unread, message)
		} else if !message.link.closed {
			message.receive()
		}
	}
}

type modelSegment struct {
	scheduler.Result
	segment *scheduler.Segment
	model   *model
	channel *scenario.Channel
	due     time.Time
}

func (s *modelSegment) OnDone(r scheduler.Result) {
	s.Result, s.model.done = r, append(s.model.done, s)
}

func (*modelSegment) OnDispute() {}

// broadcast plans a channel's next segment, in the chunks that a publisher would send, and then so many more less one.
func (m *model) broadcast(c *scenario.Channel, due time.Duration, segments int) {
	if segments == 0 {
		return
	}
	if due >= 0 {
		m.measured++
	}
	g, ms := m.gateways[c.Gateway], uint32(c.Period.Milliseconds())
	bytes := int(c.Bytes.Draw(m.random))
	frames := uint32(filler.Frames(bytes, ms))
	source := proof.Source{Channel: c.Name, Position: proof.Position(segments), Frames: frames, DurationMs: ms}
	s := &modelSegment{model: m, channel: c, due: m.zero.Add(due)}
	s.segment = scheduler.NewSegment(scheduler.Request{
		Header: new(source.Header()), Width: filler.Width, Height: filler.Height, Ladder: ladder, RateCap: ticket.DefaultRateCap,
		CheckPercent: m.Settings.CheckPercent, Owner: s, DisputeTracker: &m.disputes,
	})
	// The stream has a byte for each frame, and sized gives a prefix its share of the source's.
	sized := func(p segment.Prefix) segment.Prefix {
		size := len(p.Data) * bytes / int(frames)
		p.Data = modelBytes[:size:size]
		return p
	}
	stream := segment.New(ms, 0)
	for frame := uint32(1); frame < frames; frame++ {
		stream.Append([]byte{0}, frame, ms*frame/frames)
		input := sized(stream.Snapshot().Prefix)
		captured := due - time.Duration(ms-input.Ms)*time.Millisecond
		switch frame {
		case 1:
			m.at(captured, func() { g.Submit(s.segment, scheduler.Input{Prefix: input}) })
		case input.Frames:
			m.at(captured, func() { g.Feed(s.segment, scheduler.Input{Prefix: input}) })
		}
	}
	stream.End([]byte{0}, segment.Trailer{Source: source, Ingested: s.due})
	m.at(due, func() {
		whole := stream.Snapshot()
		g.Feed(s.segment, scheduler.Input{Prefix: sized(whole.Prefix), End: &scheduler.End{Trailer: whole.Trailer, Width: filler.Width, Height: filler.Height}})
		m.broadcast(c, due+c.Period, segments-1)
	})
}

func (m *model) review() {
	done := m.done
	m.done = nil
	for _, s := range done {
		switch g := m.gateways[s.channel.Gateway]; {
		case g.Awaits(s.segment, time.Now()):
			m.done = append(m.done, s)
		case !g.Review(s.segment, scheduler.Sampled):
			g.Listed(s.segment)
			if len(s.Outputs) == len(ladder) && !s.due.Before(m.zero) {
				m.results = append(m.results, s.result())
			}
		}
	}
}

func (s *modelSegment) result() modelResult {
	r, latest := modelResult{due: s.due.Sub(s.model.zero), wait: time.Since(s.due)}, time.Time{}
	for _, a := range s.Attempts {
		if a.Outcome == "delivered" && a.Ended.After(latest) {
			r.last, latest = a.Purpose, a.Ended
		}
		if *modelStories > 0 {
			r.story += fmt.Sprintf("; %s on %s from %v, %s %v", a.Purpose, s.model.workerOf(a.Worker).Group, a.Started.Sub(s.due), a.Outcome, a.Ended.Sub(s.due))
		}
	}
	return r
}

func (m *model) summary() string {
	slices.SortFunc(m.results, func(a, b modelResult) int { return cmp.Compare(b.wait, a.wait) })
	slowest := func(oneIn int) []modelResult { return m.results[:len(m.results)/oneIn] }
	wait := func(oneIn int) time.Duration { return m.results[len(slowest(oneIn))].wait }
	tasks, lasts := map[string]uint64{}, map[string]int{}
	for _, g := range m.gateways {
		for why, count := range g.Counts.Tasks {
			tasks[scheduler.Purposes[why]] += count
		}
	}
	for _, r := range slowest(1000) {
		lasts[r.last]++
	}
	var sum time.Duration // A mean varies less from seed to seed than a quantile does.
	for _, r := range slowest(500) {
		sum += r.wait
	}
	lines := []string{fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, p99.99 %v, mean past p99.8 %dms; the slowest 0.1%% waited for %v; tasks %v",
		wait(2), wait(100), wait(1000), wait(10_000), sum.Milliseconds()/int64(len(slowest(500))), lasts, tasks)}
	for from := 0; from < int(m.DurationS); from += int(m.WindowS) {
		lines = append(lines, m.window(from, from+int(m.WindowS)))
	}
	for _, r := range m.results[:*modelStories] {
		lines = append(lines, fmt.Sprint(r.wait, " at ", r.due, r.story))
	}
	return strings.Join(lines, "\n")
}

// window tells of the segments that were due in some seconds. The results are in order, the slowest first.
func (m *model) window(from, until int) string {
	results := slices.DeleteFunc(slices.Clone(m.results), func(r modelResult) bool { return int(r.due.Seconds()) < from || int(r.due.Seconds()) >= until })
	sources := 0
	for second := from; second < until; second++ {
		sources += m.refereeSources[second]
	}
	return fmt.Sprintf("from %d s: %d whole, p99 %v, p99.9 %v; referees were sent %d sources",
		from, len(results), results[len(results)/100].wait, results[len(results)/1000].wait, sources)
}

// modelNewsAfter is the mean time in which every gateway hears of a dispute from the ledger.
const modelNewsAfter = 125 * time.Millisecond

// modelDisputes is the dispute tracker of all gateways.
type modelDisputes struct {
	model *model
	open  map[*scheduler.Output]bool
}

func (d *modelDisputes) Accuse(out *scheduler.Output, _ proof.Key, _ []proof.Profile) {
	d.open[out] = true
	d.tell()
}

func (d *modelDisputes) Rule(out *scheduler.Output, _ bool) {
	delete(d.open, out)
	d.tell()
}

func (*modelDisputes) Doubt(*scheduler.Output, []proof.Profile) {}
func (*modelDisputes) SendEvidence(*scheduler.Output)           {}
func (*modelDisputes) Failed(proof.Hash) bool                   { return false }

func (d *modelDisputes) tell() {
	accused := map[proof.Key]bool{}
	for out := range d.open {
		accused[out.Receipt.Worker] = true
	}
	d.model.at(time.Since(d.model.zero)+modelNewsAfter, func() {
		for _, g := range d.model.gateways {
			g.Suspect(accused)
		}
	})
}

// A freePayer always has a ticket.
type freePayer struct{}

func (freePayer) Issue(_ string, _ bool, price ticket.Amount, _ proof.Key, _ proof.Hash) *work.Pay {
	return &work.Pay{Ticket: ticket.Ticket{Slice: ticket.Slice{Size: price}}}
}
func (freePayer) Void(*work.Pay, ticket.Amount, v1.Tally_Cause) {}
func (freePayer) PutInArrears(work.Debt, v1.Book_Charge) bool   { return false }
func (freePayer) Charge([]*work.Pay, v1.Book_Charge)            {}
func (freePayer) Voided(*ticket.Ticket) (pending, stands bool)  { return false, false }
func (freePayer) SetAside([]work.Debt)                          {}
func (freePayer) MayVoid(work.Debt, ticket.Round) bool          { return true }
func (freePayer) Repay(work.Debt) *work.Pay                     { return new(work.Pay) }

func (freePayer) Keep(work.Debt, v1.Book_Charge) {}
