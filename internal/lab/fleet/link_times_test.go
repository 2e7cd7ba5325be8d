package fleet

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// The audit takes a worker's times for those of the wire. See journal/bugs/payments/starved-worker-misleads-audit.md.

// starvation is longer than any test takes, so real time cannot blur what came before it and after.
const starvation = time.Hour

// A tappedPair is a worker's link and its gateway's end, with a clock that the test moves.
type tappedPair struct {
	*link
	gatewayEnd *transport.Conn
	zero       time.Time
	dir        string
}

func newTappedPair(t *testing.T) *tappedPair {
	p, network, accepted := &tappedPair{zero: time.Now(), dir: t.TempDir()}, proof.NewSigner(), make(chan *transport.Conn)
	listener, err := transport.Listen("127.0.0.1:0")
	require.NoError(t, err)
	serve := func(_ context.Context, conn *transport.Conn) error {
		accepted <- conn
		<-t.Context().Done()
		return t.Context().Err()
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		config := identity.Issue(network, proof.RoleGateway, "gateway").ServerTLS(network.Key())
		_ = transport.Serve(t.Context(), listener, config, nil, transport.Protocol{Name: work.Protocol, Limits: work.Limits, Serve: serve})
	})
	conn, err := transport.Dial(t.Context(), listener.Addr().String(), identity.New().ClientTLS(network.Key(), proof.RoleGateway, work.Protocol), work.Limits)
	require.NoError(t, err)
	t.Cleanup(conn.Close)

	a := &agent{machine: &machine{Part: Part{Worker: scenario.Worker{Strategy: scenario.Honest}}, process: new(process)}}
	a.clock = func() record.Clock { return record.NewClock(p.zero) }
	a.record, err = record.Create(p.dir, "worker")
	require.NoError(t, err)
	p.link, p.gatewayEnd = &link{Conn: conn, agent: a}, <-accepted
	return p
}

func (p *tappedPair) starve() { p.zero = p.zero.Add(-starvation) }

// onlyEvent ends the record.
func (p *tappedPair) onlyEvent(t *testing.T) record.Event {
	require.NoError(t, p.agent.record.Close())
	var events []record.Event
	require.NoError(t, record.Read(p.dir, func(e record.Event) { events = append(events, e) }))
	require.Len(t, events, 1)
	return events[0]
}

func TestTaskIsRecordedAsOfItsArrivalThoughItsWorkerIsStarved(t *testing.T) {
	const symptom = "the task has the time at which it was read"
	if knownbug.Fails(t, symptom) {
		return
	}
	p := newTappedPair(t)
	before := p.Arrived()
	require.NoError(t, p.gatewayEnd.Send(work.KindAssign, &work.Assign{Tasks: []work.Task{{ID: 1, Profile: ladder[0]}}}))
	require.Eventually(t, func() bool { return p.Arrived() > before }, time.Minute, time.Millisecond)
	p.starve()
	_, err := p.Next()
	require.NoError(t, err)
	require.Less(t, p.onlyEvent(t).(*record.Task).At, starvation, symptom)
}

func TestResultIsRecordedAsOfItsDepartureThoughItsWorkerIsStarved(t *testing.T) {
	const symptom = "the result has the time at which it was queued"
	if knownbug.Fails(t, symptom) {
		return
	}
	p := newTappedPair(t)
	p.delayed = make(chan message, 1) // It waits for another goroutine, as all but the first of a burst do.
	require.NoError(t, p.Send(work.KindResult, &work.Result{ID: 1}))
	p.starve()
	go p.deliver()
	_, err := p.gatewayEnd.Next()
	require.NoError(t, err)
	require.GreaterOrEqual(t, p.onlyEvent(t).(*record.Reply).At, starvation, symptom)
}
