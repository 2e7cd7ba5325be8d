package report

import (
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// sampledViewers bounds those kept of one channel on one host: a hot channel has most of them.
const sampledViewers = 2

// A sieve keeps what record.Run.Sample promises.
type sieve struct {
	*facts
	tasks    map[record.TaskKey]bool
	viewers  map[uint32][]uint32
	accounts map[string]bool
}

func newSieve(f *facts) *sieve {
	return &sieve{f, map[record.TaskKey]bool{}, map[uint32][]uint32{}, f.run.SampledAccounts()}
}

func (s *sieve) sampled(channel uint32) bool { return channel%max(1, s.run.Sample) == 0 }

// keeps may also trim the event.
func (s *sieve) keeps(event record.Event) bool {
	if s.run.Sample <= 1 {
		return true
	}
	switch e := event.(type) {
	case *record.Segment:
		return s.sampled(e.Channel)
	case *record.Mishap:
		return s.sampled(e.Channel)
	case *record.Playback:
		return false // The tally has them.
	case *record.PushAttempt:
		return s.sampled(e.Channel)
	case *record.Playlist:
		return s.keepsReader(e.Request)
	case *record.Fetch:
		return s.keepsReader(e.Request)
	case *record.Proof:
		return s.keepsReader(e.Request)
	case *record.PartList:
		return s.keepsReader(e.Request)
	case *record.PartFetch:
		return s.keepsReader(e.Request)
	case *record.PartReceipt:
		return s.tasks[e.TaskKey]
	case *record.Task:
		if s.sampled(e.Channel) {
			s.tasks[e.TaskKey] = true
		}
		return s.tasks[e.TaskKey]
	case *record.Reply:
		return s.tasks[e.TaskKey]
	case *record.Acknowledgement:
		return s.tasks[e.TaskKey]
	case *record.Trailer:
		return s.tasks[e.TaskKey]
	case *record.Repay:
		return s.tasks[e.TaskKey]
	case *record.Cancel:
		return s.tasks[e.TaskKey]
	case *record.Inspection:
		return e.Final && s.trim(e)
	}
	return true
}

func (s *sieve) keepsReader(r record.Request) bool {
	if r.Timing() || !s.sampled(r.Channel) {
		return s.sampled(r.Channel)
	}
	viewer := r.Viewer &^ record.Player // A player is kept with its probe.
	if kept := s.viewers[r.Channel]; len(kept) < sampledViewers && !slices.Contains(kept, viewer) {
		s.viewers[r.Channel] = append(kept, viewer)
	}
	return slices.Contains(s.viewers[r.Channel], viewer)
}

// trim leaves the last inspection the paid books and those of the sample's accounts, with the voids that earlier ones showed.
func (s *sieve) trim(e *record.Inspection) bool {
	e.Ledger.Books = slices.DeleteFunc(e.Ledger.Books, func(b *tombolav1.Book) bool {
		return !s.accounts[b.Account] && b.State != tombolav1.Book_STATE_PAID
	})
	for _, b := range e.Ledger.Books {
		if s.accounts[b.Account] {
			b.Voids = s.book(ticket.BookID(b.Id)).voids
		}
	}
	return true
}
