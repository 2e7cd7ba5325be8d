package playlink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/version"
)

const (
	dialTimeout = 2 * time.Second
	redialDelay = 100 * time.Millisecond
	// linkTimeout is how long the other end of a link may acknowledge nothing. After a cut, a new link beats TCP's back-off.
	linkTimeout = 3 * time.Second
	// nodeSilence is how long a node may be silent while its machine acknowledges. It is paused or slow, and a new link would only give it more to do.
	nodeSilence = 10 * time.Second
	maxLinks    = 32
)

// A link is the client's continuing attempt to reach one address. Client.mu guards it.
type link struct {
	*keepaliveSender // nil between connections
	heard            time.Time
	silent           time.Duration
	// name is that of the node that it last led to.
	name string
}

// connect keeps a link to an address. One that is not listed in the network file is given up when it fails.
func (c *Client) connect(ctx context.Context, running *sync.WaitGroup, address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.links[address] != nil || len(c.links) >= maxLinks {
		return
	}
	l := new(link)
	c.links[address] = l
	config := c.id.ClientTLS(c.network.Key, c.network.NodeRole(), protocol.Names()...)
	running.Go(func() {
		for again := true; again; again = slices.Contains(c.network.Nodes(), address) && ctx.Err() == nil {
			dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
			conn, err := transport.DialEagerly(dialCtx, address, config, clientLimits)
			cancel()
			if err == nil && conn.Peer().Cell() != c.network.Cell() {
				conn.Close()
				err = fmt.Errorf("the address leads to %q, which is not of cell %d", conn.Peer().Name, c.network.Cell())
			}
			if err == nil {
				err = c.use(ctx, l, conn)
			}
			slog.Debug("no playlist link", "ledger", address, "error", err)
			pace.Sleep(ctx, redialDelay)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.links, address)
	})
}

// listed reports whether an address of the network file leads to the named node.
func (c *Client) listed(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.network.Nodes(), func(address string) bool { return c.links[address] != nil && c.links[address].name == name })
}

func (c *Client) keepaliveSenders(into []*keepaliveSender) []*keepaliveSender {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.keepaliveSender != nil {
			into = append(into, l.keepaliveSender)
		}
	}
	return into
}

// Conns returns the connections with ledger nodes.
func (c *Client) Conns() (conns []*transport.Conn) {
	for _, p := range c.keepaliveSenders(nil) {
		conns = append(conns, p.conn)
	}
	return conns
}

func (c *Client) tickLinks(elapsed time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.keepaliveSender == nil {
			continue
		}
		if heard := l.conn.Heard(); !heard.Equal(l.heard) {
			l.heard, l.silent = heard, 0
		} else if l.silent += elapsed; l.silent > nodeSilence {
			l.conn.Close()
		}
	}
}

// use reads a connection until it fails.
func (c *Client) use(ctx context.Context, l *link, conn *transport.Conn) error {
	conn.Expedite()
	_ = conn.DropUnacknowledged(linkTimeout) // Where the kernel cannot, nodeSilence ends it.
	r := receiver{client: c, keepaliveSender: &keepaliveSender{conn: conn}}
	c.mu.Lock()
	*l = link{keepaliveSender: r.keepaliveSender, name: conn.Peer().Name}
	c.mu.Unlock()
	c.demand.repeatTo(conn)
	defer func() {
		conn.Close()
		r.leadsMoney.hear(false)
		r.leadsCell.hear(false)
		for _, g := range c.groups {
			g.lost(conn)
		}
	}()
	defer context.AfterFunc(ctx, conn.Close)()

	for {
		frame, err := conn.Next()
		if err != nil {
			return err
		}
		if err := r.handle(frame); err != nil {
			slog.Warn("dropped a playlist link", "ledger", conn.Peer().Name, "error", err)
			return err
		}
	}
}

// A receiver handles the frames of one connection.
type receiver struct {
	client *Client
	*keepaliveSender
	payload []byte
	transit transit
}

func (r *receiver) handle(frame transport.Frame) error {
	switch frame.Kind {
	case kindHeartbeat:
		return r.heartbeat(frame)
	case kindWanted:
		return r.wanted(frame)
	case kindResult, kindCurrent, kindRetry, kindChange, kindAirStatuses:
		return r.answer(frame)
	}
	return nil
}

func (r *receiver) wanted(frame transport.Frame) error {
	var at place
	err := frame.Decode(&at)
	// A release must go by the link that carries the commands, or it could arrive after a later one.
	if g := r.client.group(at.channel); err == nil && g.follows(r.keepaliveSender) {
		g.letsGo(at, func() { r.client.writeBatcher.send(r.conn, kindRelease, &at) })
	}
	return err
}

func (r *receiver) answer(frame transport.Frame) error {
	var answer ref
	if err := frame.Decode(&answer); err != nil {
		return err
	}
	if int(answer.Group) >= len(r.client.groups) {
		return errors.New("an answer names a playlist group that does not exist")
	}
	g := r.client.groups[answer.Group]
	r.payload = slices.Grow(r.payload[:0], frame.PayloadBytes)[:frame.PayloadBytes]
	if err := r.conn.ReadPayload(r.payload); err != nil {
		return err
	}
	switch frame.Kind {
	case kindResult, kindCurrent:
		result, err := playlist.DecodeResult(r.payload)
		if err != nil {
			return fmt.Errorf("a playlist command's result: %w", err)
		}
		g.answered(r.conn, answer.ID, result)
	case kindAirStatuses:
		return r.client.reportAnswered(answer.ID, r.payload)
	case kindRetry:
		g.bounced(r.conn, answer.ID)
	case kindChange:
		change, err := playview.DecodeChange(r.payload)
		if err != nil {
			return fmt.Errorf("a playlist's change: %w", err)
		}
		return g.changed(answer.ID, change)
	}
	return nil
}

func (r *receiver) heartbeat(frame transport.Frame) error {
	var b heartbeat
	if err := frame.Decode(&b); err != nil {
		return err
	}
	if b.RestoreEpoch.differsFrom(r.client.joined) {
		return nil // The money group says which of the two is out of date. If the gateway is, it starts afresh.
	}
	r.knowsEpoch = b.RestoreEpoch.known && r.client.joined.known
	if err := version.Check(b.ActiveVersion); err != nil {
		r.client.stop(err)
		return err
	}
	if b.ActiveVersion > r.client.activeVersion.Load() {
		r.client.activeVersion.Store(b.ActiveVersion)
	}
	if len(b.Groups) != len(r.client.groups) {
		return fmt.Errorf("the node has %d playlist groups and the network file %d; use the network's own file", len(b.Groups), len(r.client.groups))
	}
	if r.leads.Store(b.leads()); r.leads.Load() {
		r.client.writeBatcher.spacing.Store(int64(min(b.Spacing, maxSpacing)))
		r.granted.Store(int64(b.Grace))
	}
	r.leadsMoney.hear(b.LeadsMoney)
	r.leadsCell.hear(b.Groups[0].Term != 0)
	r.client.calendar.hear(r.conn.Peer().Name, r.transit.current(b.UnixMs, b.Sent))
	// The first echo goes before any command, so the node can always tell a command's age.
	r.client.writeBatcher.send(r.conn, kindEcho, &echo{
		Sent: b.Sent, Received: r.client.reading(time.Now()), UnixMs: r.client.calendar.verdict(len(r.client.network.Nodes())), Mark: r.client.exchangeMarks(&b),
		CutOff: r.client.CutOff(),
	})
	cutOff := b.CutOff
	for i, g := range r.client.groups {
		if g.observe(r.keepaliveSender, &b.Groups[i]); g.follows(r.keepaliveSender) {
			g.slateless.Store(i < len(b.Slateless) && b.Slateless[i] == 1)
			g.cutOff.Store(&cutOff)
		}
	}
	return nil
}
