package audience

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

const (
	// lastGasp is how long a broadcaster that vanishes goes on sending its last segment.
	lastGasp = 200 * time.Millisecond
	// stoppedFor is how long past its due time a segment that has stopped keeps its request open.
	stoppedFor = 7 * time.Second
)

// mishaps decide when, how often and how much of a segment is sent. How it is made and sent is the broadcaster's business.
type mishaps struct {
	scenario.Mishaps
	stalls []scenario.Span
	// chance is apart from the broadcaster's random numbers, so that mishaps leave its segments as they were.
	chance  *rand.Rand
	resends sync.WaitGroup
}

func (b *broadcaster) noteMishap(e *record.Segment, m record.Mishap) {
	m.Channel, m.Index, m.Due, m.Position = e.Channel, e.Index, e.Due, e.Source.Position
	b.Record.Write(&m)
}

// release returns when the uplink carries what was captured at a time.
func (m *mishaps) release(at record.Time) record.Time {
	for _, s := range m.stalls {
		if s.From <= at && at < s.To {
			at = s.To
		}
	}
	return at
}

// drawFault returns what goes wrong with the next segment, if anything.
func (m *mishaps) drawFault() record.MishapKind {
	if m.StopShare+m.MissignShare == 0 {
		return 0
	}
	switch draw := m.chance.Float64(); {
	case draw < m.StopShare:
		return record.Stopped
	case draw < m.StopShare+m.MissignShare:
		return record.Missigned
	}
	return 0
}

// drawResend returns what to do with the next segment once it is answered: mostly nothing, or else send it to any gateway again.
func (b *broadcaster) drawResend(ctx context.Context) func(*take) {
	if b.chance.Float64() >= b.ResendShare {
		return func(*take) {}
	}
	after, gateway := scenario.Seconds(b.ResendAfterS.Draw(b.chance)), b.chance.IntN(len(b.urls))
	return func(t *take) {
		e := t.event
		if t.fault != 0 || e.Outcome != record.Listed && e.Outcome != record.Gap {
			return
		}
		b.resends.Go(func() {
			if b.Clock.Sleep(ctx, e.Answered+after) {
				m := record.Mishap{Kind: record.Resent, At: b.Clock.Now(), First: e.Outcome}
				m.Again = outcomeOf(t.sendWhole(ctx, b.spareSender(b.push.Transport, gateway)))
				b.noteMishap(e, m)
			}
		})
	}
}

// vanish sends the first half of one more segment, and then nothing. Its connection stays open until the run is over.
func (b *broadcaster) vanish(ctx context.Context, due record.Time) {
	e := b.next(due)
	b.placing.Lock()
	e.Source.Broadcast, e.Source.Position = b.broadcast.Number, b.broadcast.Next
	b.placing.Unlock()
	var budget atomic.Int64
	t := b.capture(e)
	t.fault, t.sender = record.Vanished, b.spareSender(&http.Transport{DialContext: func(dialing context.Context, network, address string) (net.Conn, error) {
		conn, err := b.gateways[0].dialer.dial(dialing, network, address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		return &fadingConn{conn, &budget}, nil
	}}, b.channel.Gateway)
	silent := b.Clock.At(t.captured(t.half()) + lastGasp)
	sending, cancel := context.WithCancel(ctx)
	defer cancel()
	// Not even the end of the request's body gets out.
	defer time.AfterFunc(time.Until(silent), func() { budget.Store(0); cancel() }).Stop()
	if t.steps > 1 {
		budget.Store(math.MaxInt64)
		_, _ = t.play(sending) // No answer can come.
	} else if b.Clock.Sleep(ctx, due) {
		budget.Store(int64(len(t.data) / 2))
		t.sender.Sign(&e.Source, t.data)
		b.noteMishap(e, record.Mishap{Kind: record.Vanished, At: b.Clock.Now()})
		_, _ = t.sendWhole(sending, t.sender)
	}
}

// spareSender does not record its failures, which the audit would take as a reason to buy a segment again.
func (b *broadcaster) spareSender(transport http.RoundTripper, gateway int) *pushclient.Sender {
	cfg := b.senderConfig
	cfg.Client, cfg.Gateways, cfg.OnAttempt, cfg.OnSilence = &http.Client{Transport: transport}, b.urlsFrom(gateway), nil, nil
	sender, _ := pushclient.NewSender(cfg) // The broadcaster's own was made of the same key and URLs.
	return sender
}

// A fadingConn loses all that is written past its budget of bytes, and never tells its peer of a Close.
type fadingConn struct {
	net.Conn
	budget *atomic.Int64
}

func (c *fadingConn) Write(p []byte) (int, error) {
	n := int64(len(p))
	_, err := c.Conn.Write(p[:max(0, min(n, c.budget.Add(-n)+n))])
	return len(p), err
}

func (c *fadingConn) Close() error { return c.SetDeadline(time.Now()) }
