package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// A job is a rendition, and the work that it takes for a source of the nominal duration.
type job struct {
	ctx  context.Context
	work burst
}

// A simulation spends cores as the ffmpeg engine does. Each rendition has a thread, which works until no rendition is wanted,
// and all are answered together. A chunk goes on to the transcoder that makes the bytes once every thread has spent its share on it.
type simulation struct {
	inner     engine.Transcoder
	nominalMs uint32
	jobs      []job
	threads   []*thread
	// slowest ends every chunk last, since busy threads get equal shares. Only its bursts wake the process.
	slowest int
	unwatch []func() bool

	mu     sync.Mutex
	wanted int
	ms     uint32
}

func simulate(c *cpu, nominalMs uint32, jobs []job, inner engine.Transcoder) *simulation {
	s := &simulation{inner: inner, nominalMs: max(nominalMs, 1), jobs: jobs, wanted: len(jobs)}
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
func (s *simulation) Write(p segment.Prefix) { s.spend(p.Ms, func() { s.inner.Write(p) }) }

// Close implements engine.Transcoder.
func (s *simulation) Close(source *validate.Expectation) {
	s.spend(source.Source.DurationMs, func() {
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
func (s *simulation) spend(ms uint32, done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	more := max(ms, s.ms) - s.ms
	if s.ms += more; s.wanted == 0 {
		return
	}
	for i, t := range s.threads {
		share := s.jobs[i].work
		if share.cpu = share.cpu * time.Duration(more) / time.Duration(s.nominalMs); i == s.slowest {
			share.done = done
		}
		t.submit(share)
	}
}

func (s *simulation) drop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted--; s.wanted == 0 {
		for _, t := range s.threads {
			t.cancel()
		}
	}
}
