package e2e

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof/canon"
)

// A lostResult silences the first link that sends a result once it is armed, and follows what its worker is then told.
type lostResult struct {
	armed               atomic.Bool
	link                atomic.Pointer[losingLink]
	cancelled, recalled chan struct{}
}

type losingLink struct {
	*transport.Conn
	lost *lostResult
}

func (l *losingLink) Send(kind transport.Kind, head canon.Value, payload ...[]byte) error {
	if kind == work.KindResult && l.lost.armed.Load() {
		l.lost.link.CompareAndSwap(nil, l)
	}
	if l.lost.link.Load() == l {
		return nil
	}
	return l.Conn.Send(kind, head, payload...)
}

func (l *losingLink) Next() (transport.Frame, error) {
	frame, err := l.Conn.Next()
	var news chan struct{}
	if frame.Kind == work.KindRecall {
		news = l.lost.recalled
	} else if frame.Kind == work.KindCancel && l.lost.link.Load() == l {
		news = l.lost.cancelled
	}
	select {
	case news <- struct{}{}:
	default:
	}
	return frame, err
}

// See journal/bugs/payments/result-for-a-gap.md.
func TestResultIsAskedForOnceThePlaylistShowsADecisionThatItsGatewayNeverHeard(t *testing.T) {
	t.Parallel()
	const (
		// The gateway waits a second for the answer to its cancel. By half of that, it has the other copies and has registered their tickets.
		untilRegistered = 600 * time.Millisecond
		outage          = deadline + 4*time.Second
		// A gateway that learns nothing asks 30 s after the segment's end.
		askedBy = 28 * time.Second
	)
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Referees: -1})
	lost := &lostResult{cancelled: make(chan struct{}, 1), recalled: make(chan struct{}, 1)}
	for _, w := range n.Workers {
		n.impersonate(w, func(cfg *worker.Config) {
			cfg.WrapLink = func(_ string, conn *transport.Conn) worker.Link { return &losingLink{conn, lost} }
		})
	}
	g := n.Gateways[0]
	eventually(t, "every worker to link", func() bool { return n.metric(g, "workers") == len(n.Workers) })
	b := n.broadcaster("unheard", g)
	require.Equal(t, push.Listed, b.push(b.next()).outcome)

	lost.armed.Store(true)
	tooLate, answer := time.After(askedBy), make(chan *segment, 1)
	go func() { answer <- b.push(b.next()) }()
	select {
	case <-lost.cancelled:
	case <-tooLate:
		t.Fatal("the silent worker's tasks were never cancelled")
	}
	time.Sleep(untilRegistered)
	n.Ledgers[0].Pause()
	time.Sleep(outage)
	n.Ledgers[0].Resume()
	select {
	case <-lost.recalled:
	case <-tooLate:
		t.Error("the worker was not asked for its result")
	}
	<-answer
}
