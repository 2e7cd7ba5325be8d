package othercells

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/internal/transport/tcp"
	"github.com/tombola-live/tombola/proof"
)

// This file chooses the gateway of the other cell. A channel keeps to one, since a sender's timing rests on that one's clock.

const (
	// A gateway is pinged when it has been silent for pingAfter, and given up after silenceLimit in all. It may be an ocean away.
	pingAfter, silenceLimit = 300 * time.Millisecond, time.Second
	// windowBytes of an answer are read ahead, which carries 20 Mbit/s across 200 ms.
	windowBytes = 512 << 10
	maxTries    = 3
	// A channel's choice is forgotten once it has not been used for choiceLife, or at most twice that.
	choiceLife = time.Minute
	// A gateway that could not be reached is tried last for shunFor.
	shunFor = 5 * time.Second
)

func newTransport(network proof.Key, id *identity.Identity) *http.Transport {
	t := &http.Transport{
		DialContext:     tcp.With(net.Dialer{Timeout: silenceLimit}),
		TLSClientConfig: id.ClientTLS(network, proof.RoleGateway, "h2"), TLSHandshakeTimeout: silenceLimit,
		IdleConnTimeout: 30 * time.Second, DisableCompression: true, Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: silenceLimit - pingAfter, MaxReceiveBufferPerStream: windowBytes},
	}
	t.Protocols.SetHTTP2(true)
	return t
}

// choices has what has been learnt of other cells' gateways. Its zero value is ready.
type choices struct {
	mu sync.Mutex
	// young and old name the gateway of each channel that has left its first.
	young, old map[string]string
	aged       time.Time
	shunned    map[string]time.Time
}

// order returns a channel's gateways, the best first.
func (c *choices) order(channel string, gateways []*v1.Gateway) []*v1.Gateway {
	rendezvous.Sort(gateways, channel, func(g *v1.Gateway) rendezvous.Node { return rendezvous.NodeOf(g.GetName()) })
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.aged) > choiceLife {
		c.young, c.old, c.aged = map[string]string{}, c.young, time.Now()
		maps.DeleteFunc(c.shunned, func(_ string, since time.Time) bool { return time.Since(since) > shunFor })
	}
	if _, known := c.young[channel]; !known && c.old[channel] != "" {
		c.young[channel] = c.old[channel]
	}
	first := max(slices.IndexFunc(gateways, func(g *v1.Gateway) bool { return g.GetName() == c.young[channel] }), 0)
	var fit, unfit []*v1.Gateway
	for _, g := range slices.Concat(gateways[first:], gateways[:first]) {
		if time.Since(c.shunned[g.GetName()]) > shunFor {
			fit = append(fit, g)
		} else {
			unfit = append(unfit, g)
		}
	}
	return append(fit, unfit...)
}

// choose follows order.
func (c *choices) choose(channel string, g *v1.Gateway) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.young[channel] = g.GetName()
}

func (c *choices) shun(g *v1.Gateway) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shunned == nil {
		c.shunned = map[string]time.Time{}
	}
	c.shunned[g.GetName()] = time.Now()
}

// A trip is one request's way to a gateway of another cell.
type trip struct {
	proxy    *Proxy
	channel  string
	cell     uint32
	isSender bool
	// bodyEnded says that all of the request has been read.
	bodyEnded atomic.Bool
}

// RoundTrip goes on to another gateway if one cannot be reached or cannot serve, for as long as none has read of the body.
func (t *trip) RoundTrip(r *http.Request) (answer *http.Response, err error) {
	transport, choices := t.proxy.forViewers, &t.proxy.choices
	if t.isSender {
		transport = t.proxy.forSenders
	}
	gateways := choices.order(t.channel, t.proxy.registry.GatewaysOf(t.cell))
	err = errors.New("it has no gateway")
	for i, g := range gateways[:min(len(gateways), maxTries)] {
		try, body := r.Clone(r.Context()), &triedBody{body: r.Body, ended: &t.bodyEnded}
		if try.URL.Host = g.GetLinkAddress(); r.Body != nil {
			try.Body = body
		}
		if answer, err = transport.RoundTrip(try); r.Context().Err() != nil {
			return answer, err
		}
		if err != nil && !body.failed.Load() {
			choices.shun(g)
		}
		isUnfit := err != nil || cannotServe(answer)
		if next := successor(gateways, i, answer, isUnfit); next != nil && t.isSender {
			choices.choose(t.channel, next)
		}
		if !isUnfit || i+1 == min(len(gateways), maxTries) || !body.withdraw() {
			break
		}
		if err == nil {
			_ = answer.Body.Close()
		}
	}
	return answer, err
}

// cannotServe does not go by the answer to a segment that is dated by another gateway's clock. Every gateway refuses that,
// and the publisher dates it again by the answer, so the next try must reach the same one.
func cannotServe(answer *http.Response) bool {
	if answer.Header.Get(push.HeaderMisdated) != "" {
		return false
	}
	return answer.StatusCode == http.StatusServiceUnavailable || answer.StatusCode == http.StatusBadGateway
}

// successor returns the gateway that should get a sender's next request in place of gateways[i], or nil.
func successor(gateways []*v1.Gateway, i int, answer *http.Response, isUnfit bool) *v1.Gateway {
	if answer != nil {
		advised := cmp.Or(answer.Header.Get(push.HeaderElsewhere), answer.Header.Get("Location"))
		if at := slices.IndexFunc(gateways, func(g *v1.Gateway) bool { return g.GetUrl() == advised }); at >= 0 {
			answer.Header.Del(push.HeaderElsewhere)
			return gateways[at]
		}
	}
	if isUnfit {
		return gateways[(i+1)%len(gateways)]
	}
	return nil
}

// A triedBody is one try's use of a request's body.
type triedBody struct {
	body  io.Reader
	ended *atomic.Bool
	state atomic.Int32
	// failed says that the client has broken off, which is no fault of the gateway's.
	failed atomic.Bool
}

const (
	unread int32 = iota
	read
	withdrawn
)

func (b *triedBody) Read(into []byte) (int, error) {
	if b.state.CompareAndSwap(unread, read); b.state.Load() == withdrawn {
		return 0, io.ErrClosedPipe
	}
	n, err := b.body.Read(into)
	b.ended.Store(errors.Is(err, io.EOF))
	b.failed.Store(err != nil && !errors.Is(err, io.EOF))
	return n, err
}

// Close leaves the body open for the next try. The server closes it.
func (*triedBody) Close() error { return nil }

// withdraw reports whether the body is still whole, and if so keeps it from this try.
func (b *triedBody) withdraw() bool { return b.state.CompareAndSwap(unread, withdrawn) }

const bufferBytes = 32 << 10

// A bufferPool implements httputil.BufferPool.
type bufferPool struct{ sync.Pool }

var buffers = &bufferPool{sync.Pool{New: func() any { return new([bufferBytes]byte) }}}

func (p *bufferPool) Get() []byte { return p.Pool.Get().(*[bufferBytes]byte)[:] }

func (p *bufferPool) Put(buffer []byte) { p.Pool.Put((*[bufferBytes]byte)(buffer)) }
