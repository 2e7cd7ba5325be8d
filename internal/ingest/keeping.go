package ingest

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file holds a source in memory, and offers it until a Keeper has taken it.

const (
	// KeepFor is how long a source is offered, every keepRetry.
	KeepFor   = 5 * time.Minute
	keepRetry = time.Second
	// keptOwner has all sources that wait, in the memory budget. So they take at most half of what live video leaves. No channel's name has a slash.
	keptOwner = "/kept"
	// One for which that has no room stays in its channel's memory for up to borrowFor, which is two tries that get no answer.
	borrowFor = 2 * deadlines.Answer

	// UnknownTerms are those of a sender that no gateway has told whether its channel is recorded.
	UnknownTerms = "unknown"
)

var sourcesOffered = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tombola_ingest_kept_sources_total", Help: "Sources of recorded channels' segments that were not listed, by whether a recorder has kept them or they were lost.",
}, []string{"outcome"})

var sourcesKept, sourcesLost = sourcesOffered.WithLabelValues("kept"), sourcesOffered.WithLabelValues("lost")

var errListed = errors.New("the segment was listed after all")

// A Keeper takes sources to the recorders' disks.
type Keeper interface {
	// KeepTerms returns "" if a channel's sources are known not to be kept. It never waits. The value goes back with each source.
	KeepTerms(channel string) string
	// KeepSource returns once a source is on disks. It is safe to repeat. Only ErrUnauthorized, ErrMalformed and ErrTooLarge are final.
	KeepSource(ctx context.Context, s KeptSource) error
}

// FormerSenders is a Keeper that knows who had the right to broadcast before an order.
type FormerSenders interface {
	// WasSender needs only the source's Encoder, Terms and times.
	WasSender(s *KeptSource) bool
}

// UploadFates learns from the playlist group whether any gateway has listed a part of a file.
type UploadFates interface {
	// IsListed waits to learn that of one which came then, and failed here.
	IsListed(ctx context.Context, channel string, part *playlist.UploadPart, came time.Time) bool
	// IsSourceListed is for one that failed in another cell. It fails with ErrUnavailable while another try is on its way.
	IsSourceListed(ctx context.Context, s *KeptSource) (bool, error)
}

// A KeptSource is a whole segment that was not listed with its picture.
type KeptSource struct {
	// Source lacks its hash and its signature if it is Delegated. Its broadcast is 0 if it never had a position.
	Source    proof.Source
	Data      []byte
	Delegated bool
	// Its last byte came at Came, or up to Doubt earlier. No order had stopped its sender by Allowed.
	Came, Allowed time.Time
	Doubt         time.Duration
	// Undated says that its sender is of the last release, which gives no times. Only its Terms can then tell whether an order has stopped it.
	Undated bool
	// Terms are the channel's KeepTerms as of Allowed.
	Terms string
	// Upload is its PartID, or 0 for a stream's.
	Upload  uint64
	Encoder Request

	// isListed, if set, finds out whether another try has had the same video listed.
	isListed func(context.Context) bool
}

// PartID names one segment of an upload, whichever gateway cuts it and however much of the file has come.
func PartID(f *playlist.UploadFile, index uint32) uint64 {
	sum := proof.Sum(fmt.Append(nil, f.Sender, f.Stem, f.Number, f.Opening, index))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// KeepTerms is that of the server's Keeper, if it has one.
func (s *Server) KeepTerms(channel string) string {
	if s.Keeper == nil {
		return ""
	}
	return s.Keeper.KeepTerms(channel)
}

// KeepForAnother takes a source that another process offers. A gateway of another cell cannot ask what became of an upload.
func (s *Server) KeepForAnother(ctx context.Context, source KeptSource) error {
	if source.Upload != 0 && s.UploadFates != nil {
		if isListed, err := s.UploadFates.IsSourceListed(ctx, &source); isListed || err != nil {
			return err
		}
	}
	return s.Keeper.KeepSource(ctx, source)
}

// HoldForKeeping returns a hold for a source on its way in. It does not take the room that is reserved for its channel's live video.
func (s *Server) HoldForKeeping(channel string) *budget.Hold {
	return s.Memory.Hold(keptOwner + "/" + channel)
}

type urgencyKey struct{}

// WithUrgency returns the context of a source that needs no turn once urgent is closed. Its channel's input then waits for its memory, so there is no live video to give way to.
func WithUrgency(ctx context.Context, urgent <-chan struct{}) context.Context {
	return context.WithValue(ctx, urgencyKey{}, urgent)
}

// Urgency returns that channel, or nil.
func Urgency(ctx context.Context) <-chan struct{} {
	urgent, _ := ctx.Value(urgencyKey{}).(<-chan struct{})
	return urgent
}

// A waitingSource is being offered.
type waitingSource struct {
	KeptSource
	began  Arrival
	giveUp context.CancelCauseFunc
	hurry  func()
	// repaid is closed once it has none of its channel's memory.
	repaid chan struct{}
}

// waitingSources has them in order. Its zero value is ready.
type waitingSources struct {
	mu    sync.Mutex
	count int
	// kept counts those that the Keeper has taken, and isFailing says that its last answer was a failure that may pass.
	kept      atomic.Uint64
	isFailing atomic.Bool
	// borrowers has those that are in their channels' memory.
	borrowers []*waitingSource
}

func (all *waitingSources) change(do func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	do()
}

// Keep offers a source in the background, unless its Terms are empty. It releases memory, which counts its bytes, or is nil.
func (s *Server) Keep(source KeptSource, memory *budget.Hold) {
	if memory == nil {
		memory = s.Memory.Hold(source.Source.Channel)
		memory.Count(cap(source.Data))
	}
	if source.Terms == "" {
		memory.Release()
		return
	}
	source.Delegated = true
	urgent := make(chan struct{})
	ctx, giveUp := context.WithCancelCause(WithUrgency(context.Background(), urgent))
	w := &waitingSource{KeptSource: source, began: s.present(), giveUp: giveUp, repaid: make(chan struct{})}
	w.hurry = sync.OnceFunc(func() { close(urgent) })
	s.keeping.change(func() { s.keeping.count, s.keeping.borrowers = s.keeping.count+1, append(s.keeping.borrowers, w) })
	own, offered := s.Memory.Hold(keptOwner), make(chan error, 1)
	moved := s.moveToOwnMemory(w, memory, own)
	go func() { offered <- s.offerSource(ctx, w) }()
	go func() {
		defer s.keeping.change(func() { s.keeping.count-- })
		defer own.Release()
		defer giveUp(nil)
		for ; !moved; moved = s.moveToOwnMemory(w, memory, own) {
			select {
			case err := <-offered:
				s.repay(w, memory)
				s.countOffer(w, err)
				return
			case <-time.After(keepRetry):
			}
		}
		s.countOffer(w, <-offered)
	}()
}

// moveToOwnMemory reports whether there was room. It gives up a source that has been without for too long.
func (s *Server) moveToOwnMemory(w *waitingSource, borrowed, own *budget.Hold) bool {
	err := own.Resize(cap(w.Data))
	if err == nil {
		s.repay(w, borrowed)
	} else if s.awakeSince(w.began) >= borrowFor {
		w.giveUp(err)
	}
	return err == nil
}

func (s *Server) repay(w *waitingSource, borrowed *budget.Hold) {
	borrowed.Release()
	s.keeping.change(func() {
		s.keeping.borrowers = slices.DeleteFunc(s.keeping.borrowers, func(other *waitingSource) bool { return other == w })
	})
	close(w.repaid)
}

// reclaimBorrowed gives a channel back the memory that its oldest source has borrowed, if one has. That is lost unless it is taken within the patience.
func (s *Server) reclaimBorrowed(channel string, patience time.Duration) bool {
	var oldest *waitingSource
	s.keeping.change(func() {
		if i := slices.IndexFunc(s.keeping.borrowers, func(w *waitingSource) bool { return w.Source.Channel == channel }); i >= 0 {
			oldest = s.keeping.borrowers[i]
		}
	})
	if oldest == nil {
		return false
	}
	oldest.hurry()
	defer s.AfterAwake(patience, func() { oldest.giveUp(errShed) })()
	<-oldest.repaid
	return true
}

// awaitAnyKept reports whether any channel's source is taken within the patience.
func (s *Server) awaitAnyKept(patience time.Duration) bool {
	before := s.keeping.kept.Load()
	if s.keeping.left() == 0 {
		patience = min(patience, heldUpAfter) // Only segments in flight can make room.
	}
	for began := s.present(); s.keeping.kept.Load() == before && s.awakeSince(began) < patience; {
		time.Sleep(pace.Beat)
	}
	return s.keeping.kept.Load() != before
}

func (s *Server) offerSource(ctx context.Context, w *waitingSource) error {
	ctx, cancel := context.WithTimeout(ctx, KeepFor)
	defer cancel()
	if w.isListed != nil && w.isListed(ctx) {
		return errListed
	}
	for {
		err := s.Keeper.KeepSource(ctx, w.KeptSource)
		if err == nil || errors.Is(err, ErrUnauthorized) || errors.Is(err, ErrMalformed) || errors.Is(err, ErrTooLarge) {
			s.keeping.isFailing.Store(false)
			return err
		}
		if ctx.Err() == nil {
			s.keeping.isFailing.Store(true)
		}
		if !pace.Sleep(ctx, keepRetry) {
			return fmt.Errorf("%w, after: %w", context.Cause(ctx), err)
		}
	}
}

func (s *Server) countOffer(w *waitingSource, err error) {
	switch {
	case err == nil:
		sourcesKept.Inc()
		s.keeping.kept.Add(1)
	case errors.Is(err, errListed):
	case w.Terms == UnknownTerms && s.KeepTerms(w.Source.Channel) == "": // Its channel turns out not to be recorded.
	default:
		s.CountLostSource(w.Source.Channel, err)
	}
}

// CountLostSource is for one that cannot be kept.
func (s *Server) CountLostSource(channel string, cause error) {
	if sourcesLost.Inc(); troubleLog.Allow() {
		slog.Warn("the source of a segment that was not listed could not be kept", "channel", channel, "cause", cause)
	}
}

func (all *waitingSources) left() (count int) {
	all.change(func() { count = all.count })
	return count
}

// AwaitKeptSources is for a process that is about to exit, whose broadcasts have finished. It gives the sources that wait a last chance.
func (s *Server) AwaitKeptSources() {
	left, progressed := s.keeping.left(), time.Now()
	for ; left > 0 && time.Since(progressed) < deadlines.Answer; time.Sleep(pace.Beat) {
		if now := s.keeping.left(); now < left {
			left, progressed = now, time.Now()
		}
	}
	if left > 0 {
		slog.Warn("the process stops before the sources of some segments that were not listed have been kept", "sources", left)
	}
}
