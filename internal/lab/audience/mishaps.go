package audience

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/publisher"
)

// lastGasp is how long a broadcaster that vanishes goes on sending its last segment.
const lastGasp = 200 * time.Millisecond

// mishaps decide when, how often and how much of a segment is sent. How it is made and sent is the broadcaster's business.
type mishaps struct {
	scenario.Mishaps
	stalls []scenario.Span
	// chance is apart from the broadcaster's random numbers, so that mishaps leave its segments as they were.
	chance  *rand.Rand
	resends sync.WaitGroup
}

func (b *broadcaster) noteMishap(e *record.Segment, m record.Mishap) {
	m.Channel, m.Index, m.Due = e.Channel, e.Index, e.Due
	b.Record.Write(&m)
}

// hold waits until the uplink carries segments again. All that fell due meanwhile then leave at once, with their true ages.
func (b *broadcaster) hold(ctx context.Context, e *record.Segment) {
	release := e.Due
	for _, s := range b.stalls {
		if s.From <= release && release < s.To {
			release = s.To
		}
	}
	if release > e.Due {
		b.Clock.Sleep(ctx, release)
		b.noteMishap(e, record.Mishap{Kind: record.Held, At: b.Clock.Now()})
	}
}

// drawResend returns what to do with the next segment once it is answered: mostly nothing, or else send it to any gateway again.
func (b *broadcaster) drawResend(ctx context.Context) func(e *record.Segment, data []byte) {
	if b.chance.Float64() >= b.ResendShare {
		return func(*record.Segment, []byte) {}
	}
	after, gateway := scenario.Seconds(b.ResendAfterS.Draw(b.chance)), b.chance.IntN(len(b.urls))
	return func(e *record.Segment, data []byte) {
		if e.Outcome != record.Listed && e.Outcome != record.Gap {
			return
		}
		b.resends.Go(func() {
			if b.Clock.Sleep(ctx, e.Answered+after) {
				m := record.Mishap{Kind: record.Resent, At: b.Clock.Now(), First: e.Outcome}
				m.Again = outcomeOf(b.send(ctx, b.spareSender(b.push, gateway), e, data))
				b.noteMishap(e, m)
			}
		})
	}
}

// vanish sends the start of one more segment, and then nothing. Its connection stays open until the run is over.
func (b *broadcaster) vanish(ctx context.Context, due record.Time) {
	e := b.next(due)
	data := b.capture(e)
	if !b.Clock.Sleep(ctx, due) {
		return
	}
	e.Source.Broadcast, e.Source.Position = b.broadcast.Number, b.broadcast.Next
	b.sender.Sign(&e.Source, data)
	var budget atomic.Int64
	budget.Store(int64(len(data) / 2))
	transport := &http.Transport{DialContext: func(dialing context.Context, network, address string) (net.Conn, error) {
		conn, err := b.gateways[0].dialer.dial(dialing, network, address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		return &fadingConn{conn, &budget}, nil
	}}
	sending, cancel := context.WithTimeout(ctx, lastGasp)
	defer cancel()
	b.noteMishap(e, record.Mishap{Kind: record.Vanished, At: b.Clock.Now()})
	_, _ = b.send(sending, b.spareSender(&http.Client{Transport: transport}, b.channel.Gateway), e, data) // No answer can come.
}

// spareSender does not record its failures, which the audit would take as a reason to buy a segment again.
func (b *broadcaster) spareSender(client *http.Client, gateway int) *publisher.Sender {
	cfg := b.senderConfig
	cfg.Client, cfg.Gateways, cfg.OnAttempt = client, b.urlsFrom(gateway), nil
	sender, _ := publisher.NewSender(cfg) // The broadcaster's own was made of the same key and URLs.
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
