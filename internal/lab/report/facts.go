package report

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const renditions = 4

// facts is a record, joined up.
type facts struct {
	run  *record.Run
	plan *scenario.Plan

	segments []*record.Segment
	slots    map[place]*slot
	books    map[ticket.BookID]*book
	bans     map[uint32]*record.Ban
	faults   []*record.Fault
	// found is when a referee first found each key wrong.
	found       map[proof.Key]record.Time
	suspensions []*record.Suspension
	fundings    []*record.Funding
	mishaps     []*record.Mishap
	playbacks   []*record.Playback
	usage       []*record.Usage
	floor       *record.Floor
	ledger      *record.Inspection
	// own sums up the gateways' own stages, by name.
	own map[string]*record.Stage
	// ledgerCounts sums up those of the nodes, by name.
	ledgerCounts map[string]uint64
	unusedCores  *record.UnusedCores
	engineRuns   []*record.EngineRun
	host         hostFacts
	machines     map[uint16]*machineSpan
	// references is by clip, and remade counts the segments of real video whose outputs were made again.
	references map[string]*record.Reference
	remade     int
	// wantedFrom is when the observer first had a rung's playlist, with on_demand.
	wantedFrom map[rungOf]record.Time
	// failed counts viewers' requests that got no 200, and asked counts all.
	asked, failed int
}

type place struct {
	channel  uint32
	position proof.Position
}

// A slot is one position of one channel.
type slot struct {
	// segment is the last that was sent for it.
	segment *record.Segment
	// seen is by the observer, and witnessed by its witness.
	seen, witnessed [renditions]sighting
	// jobs is how many its segment needs, once worked has yielded it.
	jobs int
	// pushes has the first few that failed, or whose gateway fell silent.
	pushes []*record.PushAttempt
	// tasks is in order of time.
	tasks []task
	// extra has the second tickets that trailers brought.
	extra []task
}

// A sighting is the observer's first sight of an entry.
type sighting struct {
	at        record.Time
	hash      shortHash
	made, gap bool
}

func (s sighting) listed() bool { return s.made && !s.gap }

type shortHash uint64

func shorten(h proof.Hash) shortHash { return shortHash(binary.BigEndian.Uint64(h[:])) }

type task struct {
	at, ended, replied, cancelled record.Time
	book                          *book
	slice                         ticket.Slice
	output                        shortHash
	worker                        uint32
	gateway                       uint16
	rendition                     uint8
	quality                       record.Quality
	cause                         work.Cause
	guessed, dispute              bool
}

func (t *task) declined() bool { return t.replied != record.Never && t.quality == record.Declined }

// failed reports whether the task was declined only after its engine had had it.
func (t *task) failed() bool {
	return t.declined() && (t.cause == work.BadSource || t.cause == work.Failed)
}

func (t *task) cheated() bool { return t.replied != record.Never && t.quality > record.Right }

// stands reports whether the task has a ticket that no inspection showed to be void.
func (t *task) stands() bool {
	if t.book == nil || t.book.ledger != nil && t.book.ledger.VoidTotal == t.book.ledger.Prize {
		return false
	}
	_, void := slices.BinarySearchFunc(t.book.voids, uint64(t.slice.Offset), func(v *tombolav1.Slice, offset uint64) int {
		if offset >= v.Offset && offset-v.Offset < v.Size {
			return 0
		}
		return cmp.Compare(v.Offset, offset)
	})
	return !void
}

// standing is how much of its ticket is not void, since one can be cut down to its price.
func (t *task) standing() ticket.Amount {
	if !t.stands() {
		return 0
	}
	i, _ := slices.BinarySearchFunc(t.book.voids, uint64(t.slice.Offset), func(v *tombolav1.Slice, offset uint64) int { return cmp.Compare(v.Offset, offset) })
	if i == len(t.book.voids) {
		return t.slice.Size
	}
	return min(t.slice.Size, ticket.Amount(t.book.voids[i].Offset)-t.slice.Offset)
}

type book struct {
	// ledger is the last that an inspection said of it, and voids the last list before the draw.
	ledger *tombolav1.Book
	voids  []*tombolav1.Slice
	draw   ticket.Round
}

func gather(dir string) (f *facts, err error) {
	f = &facts{slots: map[place]*slot{}, books: map[ticket.BookID]*book{}, bans: map[uint32]*record.Ban{}, ledgerCounts: map[string]uint64{}}
	f.found, f.machines = map[proof.Key]record.Time{}, map[uint16]*machineSpan{}
	f.own, f.references, f.wantedFrom = map[string]*record.Stage{}, map[string]*record.Reference{}, map[rungOf]record.Time{}
	if f.run, err = record.LoadRun(dir); err != nil {
		return nil, err
	}
	if f.plan, err = scenario.SavedPlan(dir); err != nil {
		return nil, err
	}
	paths, err := record.Files(dir)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		open := map[record.TaskKey]taskRef{}
		if err := record.ReadFile(path, func(e record.Event) { f.add(e, open) }); err != nil {
			return nil, err
		}
	}
	for _, s := range f.slots {
		slices.SortStableFunc(s.tasks, func(a, b task) int { return cmp.Compare(a.at, b.at) })
	}
	slices.SortFunc(f.segments, func(a, b *record.Segment) int {
		return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.Channel, b.Channel))
	})
	slices.SortFunc(f.faults, func(a, b *record.Fault) int { return cmp.Compare(a.Began, b.Began) })
	return f, nil
}

type taskRef struct {
	slot  *slot
	index int
}

func (r taskRef) task() *task { return &r.slot.tasks[r.index] }

func (f *facts) add(event record.Event, open map[record.TaskKey]taskRef) {
	switch e := event.(type) {
	case *record.Segment:
		f.segments = append(f.segments, e)
		if e.Placed {
			if s := f.slot(e.Channel, e.Source.Position); s.segment == nil || s.segment.Due < e.Due {
				s.segment = e
			}
		}
	case *record.PushAttempt:
		const most = 8
		if s := f.slot(e.Channel, e.Position); e.Path == push.PathSegment && len(s.pushes) < most {
			s.pushes = append(s.pushes, e)
		}
	case *record.Playlist:
		f.addPlaylist(e)
	case *record.Fetch:
		f.count(e.Request)
	case *record.Proof:
		f.count(e.Request)
	case *record.Task:
		t := task{
			at: e.At, ended: record.Never, replied: record.Never, cancelled: record.Never, slice: e.Slice,
			worker: e.Worker, gateway: e.Gateway, rendition: e.Rendition, dispute: len(e.Claims) > 0,
		}
		if e.Slice.Size > 0 {
			t.book = f.book(e.Book.ID)
			t.book.draw = e.Book.Draw
		}
		s := f.slot(e.Channel, e.Position)
		open[e.TaskKey] = taskRef{s, len(s.tasks)}
		s.tasks = append(s.tasks, t)
	case *record.Trailer:
		first := open[e.TaskKey]
		for key := e.TaskKey; open[key].slot != nil && open[key].slot == first.slot && open[key].task().at == first.task().at; key.Serial++ {
			open[key].task().ended = e.At
		}
	case *record.Repay:
		if ref, ok := open[e.TaskKey]; ok {
			t := *ref.task()
			t.book, t.slice = f.book(e.Book.ID), e.Slice
			t.book.draw, ref.slot.extra = e.Book.Draw, append(ref.slot.extra, t)
		}
	case *record.Reply:
		if ref, ok := open[e.TaskKey]; ok {
			t := ref.task()
			t.replied, t.quality, t.output, t.guessed = e.At, e.Quality, shorten(e.Output), e.Guessed
			t.cause = work.Cause(e.Cause)
		}
	case *record.Cancel:
		if ref, ok := open[e.TaskKey]; ok {
			ref.task().cancelled = e.At
		}
	case *record.Inspection:
		f.addInspection(e)
	case *record.Ban:
		f.bans[e.Worker] = e
	case *record.Finding:
		if first, ok := f.found[e.Cheat]; !ok || e.At < first {
			f.found[e.Cheat] = e.At
		}
	case *record.Suspension:
		f.suspensions = append(f.suspensions, e)
	case *record.Fault:
		f.faults = append(f.faults, e)
	case *record.Mishap:
		f.mishaps = append(f.mishaps, e)
	case *record.Playback:
		f.playbacks = append(f.playbacks, e)
	case *record.Funding:
		f.fundings = append(f.fundings, e)
	case *record.Usage:
		f.usage = append(f.usage, e)
	case *record.Stage:
		all := obtain(f.own, e.Name)
		all.Segments, all.Took = all.Segments+e.Segments, all.Took+e.Took
	case *record.LedgerCount:
		f.ledgerCounts[e.Name] += e.Count
	case *record.Floor:
		f.floor = e
	case *record.Reference:
		f.references[e.Clip] = e
	case *record.HostStall:
		f.host.stalls = append(f.host.stalls, e.Length())
	case *record.StolenTime:
		f.host.stolen, f.host.coreTime = f.host.stolen+e.Stolen, f.host.coreTime+e.Of
	case *record.Machine:
		obtain(f.machines, e.Host).add(e)
	case *record.UnusedCores:
		f.unusedCores = e
	case *record.EngineRun:
		f.engineRuns = append(f.engineRuns, e)
	case *record.Examination:
		if e.Remade {
			f.remade++
		}
	}
}

func (f *facts) addPlaylist(e *record.Playlist) {
	if !e.Timing() {
		f.count(e.Request)
		return
	}
	f.noteDemand(e.Request)
	for _, entry := range e.Changes {
		s := f.slot(e.Channel, entry.Position)
		seen := &s.seen[e.Rendition]
		if e.Viewer == record.Witness {
			seen = &s.witnessed[e.Rendition]
		}
		if !seen.made {
			*seen = sighting{at: e.Received, hash: shorten(entry.Hash), made: true, gap: entry.Gap}
		}
	}
}

func (f *facts) count(r record.Request) {
	if r.Sent < 0 {
		return
	}
	if f.asked++; r.Status != 200 {
		f.failed++
	}
}

func (f *facts) addInspection(e *record.Inspection) {
	f.ledger = e
	for _, said := range e.Ledger.Books {
		b := f.book(ticket.BookID(said.Id))
		if b.ledger = said; len(said.Voids) > 0 {
			b.voids = said.Voids
		}
	}
}

func (f *facts) slot(channel uint32, position proof.Position) *slot {
	return obtain(f.slots, place{channel, position})
}

func (f *facts) book(id ticket.BookID) *book { return obtain(f.books, id) }

func obtain[K comparable, V any](m map[K]*V, key K) *V {
	v := m[key]
	if v == nil {
		v = new(V)
		m[key] = v
	}
	return v
}

// worked visits the slots in a scope that reached a worker. One that no broadcaster was told of is timed by its first task.
func (f *facts) worked(scope scenario.Scope) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for at, s := range f.slots {
			if len(s.tasks) == 0 || int(at.channel) >= len(f.plan.Channels) {
				continue
			}
			s.jobs = f.jobsOf(at.channel, s)
			due := s.tasks[0].at
			if s.segment != nil {
				due = s.segment.Due
			}
			if scope.Covers(f.plan.Channels[at.channel].Group, due) && !yield(s) {
				return
			}
		}
	}
}

// measured visits the slots of the segments that were due after the warm-up.
func (f *facts) measured(yield func(*slot) bool) {
	for _, s := range f.slots {
		if s.segment != nil && s.segment.Due >= 0 && !yield(s) {
			return
		}
	}
}
