package pushclient

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// An attemptState says how far one gateway has got with a request.
//
//	sent → waiting → holding
//	any of those → dismissed → holding, if it turns out to have the position
//	any → cancelled
type attemptState uint8

const (
	// sent: the gateway has said nothing.
	sent attemptState = iota
	// waiting: it is alive, and has no position yet.
	waiting
	// holding: it has said that it has the position.
	holding
	// dismissed: another seems to have the position. It is cancelled soon, unless it says that it has taken that over.
	dismissed
	// cancelled: only its end is awaited.
	cancelled
)

// An attempt is one request to one gateway. Only the goroutine that reads its events may use its fields.
type attempt struct {
	gateway int
	state   attemptState
	// doubted says that it has been left for a silence. What it says afterwards may be out of date.
	doubted bool
	began   time.Time
	// openedIn is how long the gateway took to get the position, which is more than its round trip. It is 0 until then.
	openedIn time.Duration
	path     pathWatch

	// reached says that it has a connection, or that the gateway's machine has accepted one. Any goroutine may use it.
	reached atomic.Bool

	stop   context.CancelFunc
	events chan<- event
}

// An event is a sign from an attempt. The last has its reply or its error.
type event struct {
	attempt *attempt
	sign    sign
	reply   reply
	err     error
}

// newAttempt also returns the context for its request.
func newAttempt(ctx context.Context, gateway int, events chan<- event) (*attempt, context.Context) {
	attempting, stop := context.WithCancel(ctx)
	a := &attempt{gateway: gateway, began: time.Now(), stop: stop, events: events}
	return a, httptrace.WithClientTrace(attempting, &httptrace.ClientTrace{
		GotConn:     func(httptrace.GotConnInfo) { a.reached.Store(true) },
		ConnectDone: func(_, _ string, err error) { a.reached.CompareAndSwap(false, err == nil) },
	})
}

// run makes the request, and posts each sign and then the end. ctx ends when nobody reads them.
func (a *attempt) run(ctx context.Context, request func(report func(sign)) (reply, error)) {
	defer a.stop()
	got, err := request(func(s sign) { a.post(ctx, event{attempt: a, sign: s}) })
	a.post(ctx, event{a, sign{kind: ended}, got, err})
}

func (a *attempt) post(ctx context.Context, e event) {
	select {
	case a.events <- e:
	case <-ctx.Done():
	}
}

// isWanted reports whether its failure or its silence matters.
func (a *attempt) isWanted() bool { return a.state != dismissed && a.state != cancelled }

// isOutOfReach is asked after connectWithin. If that is much later, it may be this process that has stalled.
func (a *attempt) isOutOfReach() bool {
	return !a.reached.Load() && time.Since(a.began) <= connectWithin+ownStall
}

func (a *attempt) cancel() {
	a.state = cancelled
	a.stop()
}

// dismiss gives it so long to say that it has the position.
func (a *attempt) dismiss(ctx context.Context, notice time.Duration) {
	a.state = dismissed
	time.AfterFunc(notice, func() { a.post(ctx, event{attempt: a, sign: sign{kind: noticeOver}}) })
}

func (a *attempt) cancelIfDismissed() {
	if a.state == dismissed {
		a.cancel()
	}
}
