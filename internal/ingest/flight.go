package ingest

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// A Flight is a segment that has been submitted. Its other exported fields are set once Done is closed.
type Flight struct {
	Done   chan struct{}
	Result Result
	Err    error
	// Position is the one that the segment ended up with. If that was Opened for it, the playlist may list it in spite of Err.
	Position  proof.Position
	Broadcast uint64
	Opened    bool
	// GaveBack says that the segment was refused, and that its position goes to the next.
	GaveBack bool

	// number counts the broadcast's segments from 1.
	number    int
	nominalMs uint32
	encoder   Request
	part      *uploadPart
	stream    *segment.Stream
	memory    *budget.Hold
	// overlaps is that of its datedChunk.
	overlaps bool

	// answered is closed once it has its first answer, and has restarted its broadcast if need be. earlier has those of the flights that still waited when it left.
	answered chan struct{}
	earlier  []chan struct{}

	// giveUp ends the calls for it.
	giveUp  context.CancelCauseFunc
	reached atomic.Uint32 // a flightStage
	// gapReported says that a try may have started its position's deadline.
	gapReported bool
	// terms are its channel's KeepTerms when it began.
	terms string

	// The lock of its broadcast's positions guards these. The last three are set with the trailer.
	header        proof.Header
	discontinuity bool
	ingested      time.Time
	unread        time.Duration
}

// A flightStage says what the pipeline has made of a segment's position so far. It only moves forward.
type flightStage uint32

const (
	flightOffered flightStage = iota
	// flightRefused says that it was turned down while it arrived, and is offered again.
	flightRefused
	flightOpened
)

// newFlight also returns the context of the calls for it.
func newFlight(e *encoder, number int, first datedChunk) (*Flight, context.Context) {
	ctx, giveUp := context.WithCancelCause(context.WithoutCancel(e.ctx))
	return &Flight{
		Done: make(chan struct{}), answered: make(chan struct{}), number: number, nominalMs: first.Header.NominalMs, encoder: e.request,
		overlaps: first.overlaps, giveUp: giveUp, header: *first.Header, terms: e.keepTerms(),
	}, ctx
}

func (f *Flight) stage() flightStage { return flightStage(f.reached.Load()) }

func (f *Flight) noteRefused() {
	f.reached.CompareAndSwap(uint32(flightOffered), uint32(flightRefused))
}

func (f *Flight) noteOpened() { f.reached.Store(uint32(flightOpened)) }

// name returns as much of the source as says where it goes.
func (f *Flight) name() *proof.Source {
	return &proof.Source{Broadcast: f.header.Broadcast, Position: f.header.Position}
}

// fatal reports whether a refusal ends the broadcast.
func (f *Flight) fatal(err error) bool {
	if f.part != nil && LostPosition(err) {
		return true
	}
	return errors.Is(err, playview.ErrFenced) || errors.Is(err, ErrUnauthorized) || errors.Is(err, ErrMalformed) || errors.Is(err, ErrSentAway)
}

const causeUnread = "this gateway was paused or short of CPU, or was waiting to start the broadcast, and read it too late; the encoder is not at fault"

// blame corrects the cause of a gap that lying unread, or a change of owner, has made.
func (f *Flight) blame() {
	if f.Result.Gap && f.overlaps {
		f.Result.Cause = "its gateway failed in the middle of the upload; the encoder is not at fault"
	} else if f.Result.Gap && f.unread > deadlines.Gap/2 {
		f.Result.Cause = causeUnread
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
