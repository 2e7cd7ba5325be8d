package scheduler

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file plays cheats against the real scheduler, with a pretend pipeline and dispute tracker. cheatsim_rules_test.go judges the record.

var cheatSeeds = flag.Uint64("cheat-seeds", 24, "seeds for the simulation of cheats")

func TestCheatsThatStampWithholdDelayAndContradictThemselves(t *testing.T) {
	for seed := range *cheatSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := playCheats(seed)
			t.Logf("%d segments, %d convictions, %d outputs refuted", len(s.records), len(s.convicts()), s.refutedCount)
			require.Empty(t, s.broken)
			require.NotEmpty(t, s.convicts())
		})
	}
}

// A ruse is what a cheat does with one task. The zero value is honest work.
type ruse struct {
	// wrongParts and wrongWhole have a bit for each part that is wrong where it is signed alone, and in the whole.
	wrongParts, wrongWhole uint8
	stamps, withholds      bool
	delay, partLag         time.Duration
}

const simParts = 6

func (s *cheatSim) drawRuse() ruse {
	from := uint8(0xff) << s.noise.IntN(simParts)
	r := ruse{wrongParts: from, wrongWhole: from}
	switch s.noise.IntN(7) {
	case 0:
		r.stamps = true
	case 1:
		r.withholds = true
	case 2:
		r.delay = time.Duration(s.noise.IntN(3000)) * time.Millisecond
	case 3:
		r.partLag = time.Duration(s.noise.IntN(700)) * time.Millisecond
	case 4:
		r.wrongWhole = 0
	case 5:
		r.wrongParts = 0
	}
	return r
}

// simMedia returns a rendition's parts from first to last. Each is one byte, so cheats that spoil the same parts agree.
func simMedia(job *proof.Job, wrong uint8, first, last int) []byte {
	media := make([]byte, mpegts.TablesBytes)
	copy(media, fmt.Sprint(job.Position, job.Profile.Name))
	for index := first; index <= last; index++ {
		media = append(media, byte(index)<<1|wrong>>index&1)
	}
	return media
}

// play has a task follow the ruse, and tells signed of each part and whole that it signs.
func (r ruse) play(task *fakeTask, signed func(out *Output, wrong bool)) {
	task.withheld, task.delay, task.partLag = r.withholds, r.delay, r.partLag
	fill := func(out *Output, wrong uint8, first, last int) {
		out.Data = simMedia(&task.job, wrong, first, last)
		isWrong := !slices.Equal(out.Data, simMedia(&task.job, 0, first, last))
		if r.stamps && last == simParts-1 {
			out.Data = mpegts.Stamp(out.Data, validate.ConcealedStamp)
		}
		out.Receipt.Output = proof.Sum(out.Data)
		signed(out, isWrong)
	}
	task.spoilPart = func(out *Output) { fill(out, r.wrongParts, int(out.Part.Index), int(out.Part.Index)) }
	task.makeWhole = func(out *Output) { fill(out, r.wrongWhole, 0, simParts-1) }
}

type cheatSim struct {
	*world
	cheats  map[proof.Key]bool
	judge   *fakeWorker
	records map[proof.Position]*segmentRecord
	// undecided holds the segments that are done, until their listings stand.
	undecided []*segmentRecord
	// tracker has when each open dispute was filed, and accusedReceipts all that were ever accused.
	tracker         map[*Output]time.Time
	accusedReceipts map[proof.Receipt]bool
	wrong           map[proof.Hash]bool
	refutedCount    int
	broken          map[string]int
}

const damagedChannel = "channel0"

func playCheats(seed uint64) *cheatSim {
	s := &cheatSim{
		world: seeded(seed, 10, 1), cheats: map[proof.Key]bool{}, records: map[proof.Position]*segmentRecord{},
		tracker: map[*Output]time.Time{}, accusedReceipts: map[proof.Receipt]bool{}, wrong: map[proof.Hash]bool{}, broken: map[string]int{},
	}
	s.judge = s.fleet[10]
	withParts := []float64{1, 0.5, 0}[seed%3] // The others lag a release.
	for _, f := range s.fleet {
		s.instruct(f, s.noise.Float64() < withParts)
	}
	s.decide = func(o *outcome) { s.undecided = append(s.undecided, s.records[o.Header.Position]) }
	s.everyTick = func() {
		s.undecided = slices.DeleteFunc(s.undecided, s.tryToList)
		s.act()
		s.hearTracker()
	}
	for range 12 {
		s.recruitCheats()
		s.judge.frozen, s.judge.heldByOthers = s.noise.IntN(8) == 0, 0
		if s.noise.IntN(4) == 0 {
			s.judge.heldByOthers = s.judge.capacity
		}
		s.offer(12, 3*segmentTime, s.send)
	}
	s.judge.frozen, s.judge.heldByOthers = false, 0
	s.run(disputeFor + 2*deadlines.Gap)
	s.judgeRun()
	return s
}

// recruitCheats replaces those that were convicted.
func (s *cheatSim) recruitCheats() {
	for len(s.cheats)-len(s.convicts()) < 4 {
		f := s.join(Member{Operator: fmt.Sprint("cheat", len(s.cheats))}, false)
		s.cheats[f.Key], f.crosses = true, s.noise.IntN(2) == 0
		s.instruct(f, true)
	}
}

func (s *cheatSim) instruct(f *fakeWorker, makesParts bool) {
	f.MakesParts = makesParts
	f.answer = func(task *fakeTask) {
		r := ruse{partLag: time.Duration(s.noise.ExpFloat64() * float64(60*time.Millisecond))}
		if s.cheats[f.Key] && s.noise.IntN(6) == 0 {
			r = s.drawRuse()
		}
		if task.job.Channel == damagedChannel {
			r.stamps, task.unprovable = true, true
		}
		record := s.records[task.job.Position]
		r.play(task, func(out *Output, wrong bool) {
			s.wrong[out.Receipt.Output] = wrong
			record.signed = append(record.signed, out)
			if f.Referee {
				record.convictsAtRuling = append(record.convictsAtRuling, s.convictsAfter(task)...)
			}
		})
	}
}

func (s *cheatSim) convicts() []*fakeWorker {
	return slices.DeleteFunc(slices.Clone(s.fleet), func(f *fakeWorker) bool { return !f.Banned })
}

// convictsAfter also returns those whom a referee's task is about to convict.
func (s *cheatSim) convictsAfter(task *fakeTask) (keys []proof.Key) {
	for _, f := range s.convicts() {
		keys = append(keys, f.Key)
	}
	for _, claim := range task.Claims {
		if s.wrong[claim.Output] {
			keys = append(keys, claim.Worker)
		}
	}
	return keys
}

// A segmentRecord has all that workers signed of a segment, and all that viewers could have.
type segmentRecord struct {
	*outcome
	sim                          *cheatSim
	signed, published, withdrawn []*Output
	proposedAt                   time.Time
	// convictsAtRuling has the workers that were banned when the gateway had a referee's output of it.
	convictsAtRuling []proof.Key
}

// send makes every other channel's segments in parts.
func (s *cheatSim) send(channel int, _ ...func(*outcome)) *outcome {
	return s.stream(channel, func(o *outcome) {
		r := &segmentRecord{outcome: o, sim: s}
		if s.records[o.Header.Position], o.DisputeTracker = r, s; channel%2 == 1 {
			o.PartWatcher = r
		}
	})
}

func (*segmentRecord) OnPart([]*Output)              {}
func (r *segmentRecord) OnRelease(outputs []*Output) { r.sim.publish(r, outputs...) }
func (r *segmentRecord) OnWrong(outputs []*Output)   { r.withdrawn = append(r.withdrawn, outputs...) }

// tryToList does what the pipeline does with a segment that is done. It reports whether that has left its hands.
func (s *cheatSim) tryToList(r *segmentRecord) bool {
	const commitTime = 30 * time.Millisecond
	switch proposed := !r.proposedAt.IsZero(); {
	case proposed && s.clock.Sub(r.proposedAt) >= commitTime:
		s.list(r.outcome)
	case proposed || s.Awaits(r.Segment, s.clock):
		return false
	case len(r.Outputs) == 0 || r.age(s.clock) >= deadlines.Gap:
		s.lose(r.Segment)
	case s.Review(r.Segment, Sampled):
		r.done = false
	default:
		r.proposedAt = s.clock
		for i := range r.Outputs {
			s.publish(r, &r.Outputs[i])
		}
		return false
	}
	return true
}

func (s *cheatSim) Accuse(out *Output, _ proof.Key, _ []proof.Profile) {
	s.tracker[out], s.accusedReceipts[out.Receipt] = s.clock, true
}

func (*cheatSim) SendEvidence(*Output)                   {}
func (s *cheatSim) Doubt(out *Output, _ []proof.Profile) { s.tracker[out] = s.clock }
func (s *cheatSim) Rule(out *Output, _ bool)             { delete(s.tracker, out) }
func (*cheatSim) Failed(proof.Hash) bool                 { return false }

// hearTracker has the referee rule on the disputes that their gateway has left open.
func (s *cheatSim) hearTracker() {
	const adoptAfter = 4 * time.Second
	guilty := map[proof.Key]bool{}
	for out, filed := range s.tracker {
		if !s.judge.frozen && s.clock.Sub(filed) >= adoptAfter {
			delete(s.tracker, out)
			if s.wrong[out.Receipt.Output] && out.Receipt.Job.Channel != damagedChannel {
				guilty[out.Receipt.Worker] = true
			}
		}
	}
	for _, f := range s.fleet {
		if guilty[f.Key] {
			s.ban(f.Key)
		}
	}
}
