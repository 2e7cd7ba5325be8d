package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

const (
	// deadline is how long after ingest a segment can still be listed.
	deadline = 6 * time.Second
	// pace is faster than real time, so that a short fault meets many segments.
	pace   = 400 * time.Millisecond
	plenty = 100_000_000
)

// A broadcaster pushes signed segments to a channel, and remembers what it was told of each.
type broadcaster struct {
	n       *network
	account *cluster.Account
	channel string
	sender  *pushclient.Sender

	mu        sync.Mutex
	broadcast playview.Broadcast
	answered  []*segment
}

// A segment is signed and ready to push. The last three fields are set by the push.
type segment struct {
	proof.Source
	data []byte

	ingested time.Time
	outcome  push.Outcome
	err      error
}

func (s *segment) String() string {
	return fmt.Sprintf("%s/%d at %s: %s %v", s.Channel, s.Position, s.ingested.Format("15:04:05.000"), s.outcome, s.err)
}

// addAccount makes an account with one channel of the same name.
func (n *network) addAccount(name string, deposit uint64) *cluster.Account {
	account := &cluster.Account{Name: name, Deposit: deposit, Channels: []cluster.Channel{{Name: name}}}
	require.NoError(n.t, n.AddAccounts(bounded(n.t), account))
	return account
}

// broadcaster starts a broadcast on a new channel. It uses the first gateway until that fails.
func (n *network) broadcaster(name string, gateways ...*cluster.Node) *broadcaster {
	return n.broadcasterOf(n.addAccount(name, plenty), gateways...)
}

func (n *network) broadcasterOf(account *cluster.Account, gateways ...*cluster.Node) *broadcaster {
	b := &broadcaster{n: n, account: account, channel: account.Name}
	b.sender = b.via(gateways...)
	var err error
	b.broadcast, err = b.sender.Start(bounded(n.t))
	require.NoError(n.t, err)
	return b
}

// via returns another way in for the same channel.
func (b *broadcaster) via(gateways ...*cluster.Node) *pushclient.Sender {
	return b.viaReporting(nil, gateways...)
}

// viaReporting is via, and reports each request once it is over.
func (b *broadcaster) viaReporting(report func(pushclient.Attempt), gateways ...*cluster.Node) *pushclient.Sender {
	cfg := pushclient.SenderConfig{
		OnAttempt: report,
		Client:    pushclient.NewHTTPClient(), Network: b.n.Network.Key, Signer: b.account.Owner.Signer, StreamKey: b.account.StreamKey(b.channel),
	}
	b.n.t.Cleanup(cfg.Client.CloseIdleConnections)
	for _, g := range gateways {
		cfg.Gateways = append(cfg.Gateways, g.URL())
	}
	sender, err := pushclient.NewSender(cfg)
	require.NoError(b.n.t, err)
	return sender
}

// cut signs two seconds of video for the next position.
func (b *broadcaster) cut(data []byte, frames uint32) *segment {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &segment{data: data, Source: proof.Source{Broadcast: b.broadcast.Number, Position: b.broadcast.Next, DurationMs: 2000, Frames: frames}}
	b.sender.Sign(&s.Source, data)
	b.broadcast.Next++
	return s
}

// next is cut, with filler that no other segment has.
func (b *broadcaster) next() *segment { return b.cut(filler.Source(rand.Uint64(), 0, 4<<10, 2000)) }

// pushTo sends a copy of the segment as if it had just been ingested, and returns it with the answer.
func (s segment) pushTo(t *testing.T, sender *pushclient.Sender) *segment {
	s.ingested = time.Now()
	s.outcome, s.err = sender.Send(t.Context(), &s.Source, s.data, s.ingested)
	return &s
}

// push sends a segment the usual way, and waits for the answer.
func (b *broadcaster) push(s *segment) *segment {
	s = s.pushTo(b.n.t, b.sender)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.answered = append(b.answered, s)
	return s
}

// stream pushes a segment at every pace, whatever became of the last. stop waits for the answers.
func (b *broadcaster) stream() (stop func()) {
	var flights sync.WaitGroup
	halt := repeat(b.n.t, pace, func() {
		s := b.next()
		flights.Go(func() { b.push(s) })
	})
	stop = func() { halt(); flights.Wait() }
	b.n.t.Cleanup(stop)
	return stop
}

// answers returns the segments that have had an answer.
func (b *broadcaster) answers() []*segment {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.answered)
}

// awaitListed waits until that many segments from now on have been listed whole.
func (b *broadcaster) awaitListed(count int) {
	b.n.t.Helper()
	since := time.Now()
	eventually(b.n.t, "segments of "+b.channel, func() bool {
		listed := slices.DeleteFunc(b.answers(), func(s *segment) bool { return s.outcome != push.Listed || s.ingested.Before(since) })
		return len(listed) >= count
	})
}

// requireAllListed requires that no segment was refused, or lacks a rendition.
func (b *broadcaster) requireAllListed() {
	b.n.t.Helper()
	require.NotEmpty(b.n.t, b.answers())
	var lost []string
	for _, s := range b.answers() {
		if s.outcome != push.Listed {
			lost = append(lost, s.String())
		}
	}
	require.Empty(b.n.t, lost)
}

// repeat calls do at every period, on a goroutine of its own, until stop is called or the test ends.
func repeat(t *testing.T, period time.Duration, do func()) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for ctx.Err() == nil {
			do()
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

// together runs do for each item, all at once, and returns the results in order.
func together[In, Out any](items []In, do func(In) Out) []Out {
	results := make([]Out, len(items))
	var running sync.WaitGroup
	for i, item := range items {
		running.Go(func() { results[i] = do(item) })
	}
	running.Wait()
	return results
}
