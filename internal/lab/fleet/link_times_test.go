package fleet

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// starvation is longer than the audit allows a message.
const starvation = 600 * time.Millisecond

// A tappedPair is a worker's link and its gateway's end.
type tappedPair struct {
	*link
	gatewayEnd *transport.Conn
	zero       time.Time
	dir        string
}

func newTappedPair(t *testing.T) *tappedPair {
	tier.System(t)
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
	a.scenario = new(scenario.Scenario)
	a.clock = func() record.Clock { return record.NewClock(p.zero) }
	a.record, err = record.Create(p.dir, "worker")
	require.NoError(t, err)
	p.link, p.gatewayEnd = a.tapLink("gateway", conn).(*link), <-accepted
	return p
}

// requireStall ends the link and the record, which must then show a stall at each instant between two.
func (p *tappedPair) requireStall(t *testing.T, from, to record.Time) {
	p.gatewayEnd.Close()
	_, err := p.Next()
	require.Error(t, err)
	p.Close()
	require.NoError(t, p.agent.record.Close())
	var stalls []*record.LinkStall
	require.NoError(t, record.Read(p.dir, func(e record.Event) {
		if stall, ok := e.(*record.LinkStall); ok {
			stalls = append(stalls, stall)
		}
	}))
	for at := from; at <= to; at += time.Millisecond {
		require.True(t, slices.ContainsFunc(stalls, func(s *record.LinkStall) bool { return s.Began <= at && at <= s.Ended }), "no stall at %s", at)
	}
}

// assign returns once a task has reached the worker's kernel.
func (p *tappedPair) assign(t *testing.T) {
	before := p.Arrived()
	require.NoError(t, p.gatewayEnd.Send(work.KindAssign, &work.Assign{Tasks: []work.Task{{ID: 1, Profile: ladder[0]}}}))
	require.Eventually(t, func() bool { return p.Arrived() > before }, time.Minute, time.Millisecond)
}

// starve does nothing for a while, and returns from when to when.
func (p *tappedPair) starve() (from, to record.Time) {
	from = p.agent.clock().Now()
	time.Sleep(starvation)
	return from, p.agent.clock().Now()
}

func TestTaskIsRecordedAsOfItsArrivalThoughItsWorkerIsStarved(t *testing.T) {
	p := newTappedPair(t)
	p.assign(t)
	arrived, read := p.starve()
	_, err := p.Next()
	require.NoError(t, err)
	p.requireStall(t, arrived, read)
}

func TestResultIsRecordedAsOfItsDepartureThoughItsWorkerIsStarved(t *testing.T) {
	p := newTappedPair(t)
	p.assign(t)
	reading := p.keepReading()
	p.delayed = make(chan message, 2) // It waits for another goroutine, as all but the first of a burst do.
	require.NoError(t, p.Send(work.KindResult, &work.Result{ID: 1}))
	require.NoError(t, p.Send(work.KindHeartbeat, &work.Load{}))
	queued, left := p.starve()
	go p.deliver()
	for range 2 {
		_, err := p.gatewayEnd.Next()
		require.NoError(t, err)
	}
	p.gatewayEnd.Close()
	reading.Wait()
	p.requireStall(t, queued, left)
}

// keepReading reads the worker's end until the link ends.
func (p *tappedPair) keepReading() *sync.WaitGroup {
	reading := new(sync.WaitGroup)
	reading.Go(func() {
		for err := error(nil); err == nil; {
			_, err = p.Next()
		}
	})
	return reading
}

// Otherwise every link would be one long stall, which excuses everything.
func TestALinkThatKeepsUpIsSeenTo(t *testing.T) {
	p := newTappedPair(t)
	p.assign(t)
	defer p.keepReading().Wait()
	defer p.gatewayEnd.Close()
	require.NoError(t, p.Send(work.KindResult, &work.Result{ID: 1}))
	require.Eventually(t, func() bool {
		p.probeStalls()
		asked := time.Now()
		p.probeStalls()
		p.stalls.mu.Lock()
		defer p.stalls.mu.Unlock()
		return p.stalls.readUpTo.After(asked) && p.stalls.writtenUpTo.After(asked)
	}, time.Minute, time.Millisecond)
}
