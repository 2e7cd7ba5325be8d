package fleet

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/turns"
)

// A job is a rendition, and the work that it takes for a source of the nominal duration.
type job struct {
	ctx  context.Context
	work burst
}

// noticeAfter is how long the engine takes, on average, to see that a chunk is finished while others wait for it.
const noticeAfter = 5 * time.Millisecond

// A simulation spends cores as the ffmpeg engine does. Each rendition has a thread, which works until no rendition is wanted,
// and all are answered together. A chunk goes on to the transcoder that makes the bytes once every thread has spent its share on it.
type simulation struct {
	cpu       *cpu
	inner     engine.Transcoder
	nominalMs uint32
	inParts   bool
	jobs      []job
	threads   []*thread
	// slowest ends every chunk last, since busy threads get equal shares. Only its bursts wake the process.
	slowest int
	unwatch []func() bool

	mu     sync.Mutex
	wanted int
	// It has had the source up to ms, and has finished it up to finishedMs. unfinished counts the chunks between.
	ms, finishedMs uint32
	unfinished     int

	turn turns.Job
	// paused belongs to the cpu's turns. crowded says that some simulation is paused.
	paused  bool
	crowded atomic.Bool
}

func simulate(c *cpu, nominalMs uint32, jobs []job, inner engine.Transcoder) *simulation {
	s := &simulation{cpu: c, inner: inner, nominalMs: max(nominalMs, 1), jobs: jobs, wanted: len(jobs)}
	s.turn = turns.Job{Cores: turns.Threaded(len(jobs)), Pause: s.pause}
	for i, j := range jobs {
		if s.threads = append(s.threads, c.newThread()); j.work.alone() > jobs[s.slowest].work.alone() {
			s.slowest = i
		}
	}
	for _, j := range jobs {
		s.unwatch = append(s.unwatch, context.AfterFunc(j.ctx, s.drop))
	}
	return s
}

// Write implements engine.Transcoder.
func (s *simulation) Write(p segment.Prefix) { s.spend(p.Ms, false, func() { s.inner.Write(p) }) }

// Close implements engine.Transcoder.
func (s *simulation) Close(source *validate.Expectation) {
	s.spend(source.Source.DurationMs, true, func() {
		for _, stop := range s.unwatch {
			stop()
		}
		s.inner.Close(source)
	})
}

// Used implements engine.Transcoder.
func (s *simulation) Used() (total time.Duration) {
	for _, t := range s.threads {
		total += t.used()
	}
	return total
}

// spend does the work for the source up to ms, and then calls done.
func (s *simulation) spend(ms uint32, last bool, done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	more := max(ms, s.ms) - s.ms
	if s.ms += more; s.wanted == 0 {
		return
	}
	if s.unfinished++; last {
		s.cpu.turns.Whole(&s.turn, s.ms-s.finishedMs)
	} else {
		s.cpu.turns.Chunk(&s.turn, turns.LeftMs(s.nominalMs, s.ms, s.finishedMs, s.inParts))
	}
	upTo := s.ms
	for i, t := range s.threads {
		share := s.jobs[i].work
		if share.cpu = share.cpu * time.Duration(more) / time.Duration(s.nominalMs); i == s.slowest {
			share.done = func() {
				if done(); s.crowded.Load() {
					time.AfterFunc(noticeAfter, func() { s.finish(upTo) })
				} else {
					s.finish(upTo) // Nobody waits for it, which spares the timer.
				}
			}
		}
		t.submit(share)
	}
}

func (s *simulation) finish(ms uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unfinished, s.finishedMs = s.unfinished-1, max(s.finishedMs, ms); s.unfinished == 0 {
		s.cpu.turns.Idle(&s.turn)
	}
}

func (s *simulation) pause(paused, crowded bool) {
	if s.crowded.Store(crowded); paused != s.paused {
		s.paused = paused
		s.cpu.pause(s.threads, paused)
	}
}

func (s *simulation) drop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted--; s.wanted == 0 {
		for _, t := range s.threads {
			t.cancel()
		}
		s.cpu.turns.Idle(&s.turn)
	}
}
