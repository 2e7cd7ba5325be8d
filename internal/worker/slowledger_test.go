package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A steppedLedger answers each poll once the test has taken it, and then let it go.
type steppedLedger struct {
	Ledger
	step  chan struct{}
	ended <-chan struct{}
}

func (l steppedLedger) Poll(ctx context.Context, r *pb.PollRequest) (*pb.PollResponse, error) {
	for range 2 {
		select {
		case l.step <- struct{}{}:
		case <-l.ended:
		}
	}
	return l.Ledger.Poll(ctx, r)
}

func TestAWorkerThatHasAGatewayPollsASlowLedgerLessOften(t *testing.T) {
	const round = 100 * time.Millisecond
	w := newWorker(t)
	g, step := w.gateway("gateway-1"), make(chan struct{})
	w.cfg.WrapLedger = func(Ledger) Ledger { return steppedLedger{w.ledger, step, t.Context().Done()} }
	w.start()
	var answered time.Time
	answer := func(after time.Duration) (gap time.Duration) {
		receive(t, step)
		gap = time.Since(answered)
		time.Sleep(after)
		answered = time.Now()
		receive(t, step)
		return gap
	}
	answer(0)
	g.welcome()
	for range 3 {
		answer(0)
	}
	answer(5 * round)
	answer(5 * round)
	require.GreaterOrEqual(t, answer(0), 4*round)
}
