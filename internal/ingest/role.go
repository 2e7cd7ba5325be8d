package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// A roleState says what becomes of an encoder's segments.
type roleState uint32

const (
	// roleNewcomer: each is tried as the start of a broadcast. See takeover.go.
	roleNewcomer roleState = iota
	// roleOnAir: they are submitted.
	roleOnAir
	// roleStandby: the last few are kept. See standby.go.
	roleStandby
	// roleRefused: its start was, for good.
	roleRefused
	// roleGone: there are no more.
	roleGone
)

// roleChanges has the states that may follow each.
var roleChanges = map[roleState][]roleState{
	roleNewcomer: {roleOnAir, roleStandby, roleRefused, roleGone},
	roleOnAir:    {roleStandby, roleGone},
	roleStandby:  {roleOnAir, roleGone},
	roleRefused:  {roleGone},
}

var (
	broadcasts = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "tombola_ingest_broadcasts", Help: "Broadcasts that this process is cutting into segments.",
	}, []string{"protocol"})
	standbys = promauto.NewGauge(prometheus.GaugeOpts{Name: "tombola_ingest_standbys", Help: "Encoders that this process holds as standbys."})
)

// A role puts an encoder on air and takes it off. Only the goroutine that feeds the broadcast changes its state.
// Others ask for a change through cue and displaced.
type role struct {
	encoder   *encoder
	input     *input
	cutter    *cutter
	pacer     *pacer
	submitter *submitter
	// reported is nil unless the ledger is told of the encoder. Without that it is never a standby.
	reported *reported

	current atomic.Uint32 // a roleState
	// cue is a standby's. displaced is the number of a broadcast from which it must step down.
	cue       atomic.Pointer[datedCue]
	displaced atomic.Uint64

	// gathered has the chunks so far of a segment that must be whole, off air.
	gathered *datedChunk
	// failure is why a start was refused, or why a newcomer's last segment did not begin one.
	failure  error
	newcomer newcomerState
	spares   spareStore
	// moving says that the encoder has been asked to connect again.
	moving bool
}

func (r *role) state() roleState { return roleState(r.current.Load()) }

func (r *role) isOnAir() bool { return r.state() == roleOnAir }

func (r *role) isStandby() bool { return r.state() == roleStandby }

// become is the one way from a state to another.
func (r *role) become(next roleState) {
	e, last := r.encoder, r.state()
	if !slices.Contains(roleChanges[last], next) {
		panic(fmt.Sprintf("an encoder's role cannot go from state %d to %d", last, next))
	}
	switch last {
	case roleOnAir:
		broadcasts.WithLabelValues(e.request.Protocol).Dec()
		e.server.removeFromAir(r)
	case roleStandby:
		standbys.Dec()
		r.spares.release()
	}
	if next == roleStandby {
		r.spares.memory = e.server.Memory.Hold(e.channel)
		r.cue.Store(nil)
	}
	r.current.Store(uint32(next))
	switch next {
	case roleOnAir:
		broadcasts.WithLabelValues(e.request.Protocol).Inc()
		e.server.putOnAir(r)
	case roleStandby:
		standbys.Inc()
		e.log.Info("the encoder is a standby")
	}
}

// choose gives an encoder its first role, unless it is on air already.
func (r *role) choose(reported *reported) {
	if r.isOnAir() {
		return
	}
	if r.reported = reported; r.encoder.request.Backup && reported != nil {
		r.become(roleStandby)
	} else {
		r.newcomer.rivalled = r.hasRival()
	}
}

// wantsWholeSegments reports whether a segment must not begin to leave before its end.
func (r *role) wantsWholeSegments() bool {
	return r.isStandby() || r.state() == roleNewcomer && (r.newcomer.rivalled && !r.rivalIsSilent() || r.mayBeFile())
}

// takeOffAir takes a chunk of a newcomer or a standby.
func (r *role) takeOffAir(c datedChunk) error {
	if so := r.gathered; c.Header == nil && so != nil {
		c.Header, c.Data = so.Header, append(so.Data, c.Data...)
		if r.gathered = &c; !c.Last {
			return nil
		}
	} else if c.Header == nil {
		return nil // Its segment began on air.
	}
	if r.gathered = nil; r.isStandby() {
		return r.keepSpare(c)
	}
	return r.takeOver(c)
}

// change acts on what other goroutines have decided. Call it inside Feed, but not inside the cutter.
func (r *role) change(betweenBursts bool) error {
	if r.stepDownIfDisplaced(); !r.isStandby() {
		return nil
	}
	return r.followCue(betweenBursts)
}

// goOnAir starts the broadcast, in place of any other on the channel.
func (r *role) goOnAir(start Start) error {
	// A stream may have ended before its first segment has left.
	start.Request = r.encoder.request
	started, err := r.encoder.start(context.WithoutCancel(r.encoder.ctx), start)
	if err == nil {
		r.joinAir(started)
	}
	return err
}

// joinAir goes on in a broadcast that has started.
func (r *role) joinAir(started playview.Broadcast) {
	r.submitter.positions().begin(started)
	r.encoder.noteAllowed(time.Now())
	request := &r.encoder.request
	request.Admitted, request.Session, request.Connection, request.Flaw = false, 0, 0, nil // A restart is judged afresh.
	r.encoder.log.Info("broadcast started", "position", started.Next)
	r.become(roleOnAir)
}

// number is that of its broadcast, or 0 off air.
func (r *role) number() uint64 { return r.submitter.positions().number() }

// refuse stops a broadcast for a refusal that ends it. If it was fenced, its encoder may become a standby instead. Any goroutine may call it.
func (r *role) refuse(number uint64, cause error) {
	e := r.encoder
	if e.tell(cause); r.reported == nil || !errors.Is(cause, playview.ErrFenced) {
		e.stop(cause)
		return
	}
	go func() {
		switch status, err := e.server.askStatus(e.ctx, e.channel); {
		case err != nil: // Its next segment is refused too.
		case r.reported.ended(status):
			e.stop(ErrEndedByOrder)
		case standby.Stays(standby.Encoder{Backup: r.reported.request.Backup}, number, status):
			if r.displaced.Swap(number) != number {
				r.input.ifWaiting(0, r.cutter.endSegment)
			}
		case r.number() == number:
			e.stop(cause)
		}
	}()
}

func (r *role) stepDownIfDisplaced() {
	if number := r.displaced.Load(); number == 0 || number != r.number() {
		return
	}
	s := r.submitter
	if s.growing != nil {
		r.cutter.endSegment() // If it has kept its position, that would become a gap.
	}
	s.positions().leave(s.launched)
	s.abandon(errAbandoned)
	r.encoder.tell(errStandby)
	r.become(roleStandby)
}

// leave returns the state that the encoder had last.
func (r *role) leave() roleState {
	last := r.state()
	r.become(roleGone)
	if r.reported != nil {
		r.encoder.server.reportGone(r.reported, last == roleStandby, r.moving)
	}
	return last
}
