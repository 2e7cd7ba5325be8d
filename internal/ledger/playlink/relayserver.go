package playlink

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	relayProtocol transport.Family = "tombola-playlist-home"
	// maxFetches bounds those that wait on one link.
	maxFetches = 1 << 14
	// A relay that owes an answer sends a sign of life once it has sent nothing for reassureAfter, at its next tick.
	reassureAfter = 75 * time.Millisecond
)

const (
	kindFetch   transport.Kind = iota + 1 // fetchRequest
	kindFetched                           // fetchAnswer, and a playview.Change as the payload if it has one
)

type fetchRequest struct {
	// ID counts a link's requests from 1.
	ID      uint64
	Channel string
	// Have is how far the gateway's copy goes. The answer waits until the playlist has all that is behind Reach.
	Have, Reach  playview.Cursor
	RestoreEpoch restoreEpoch
}

func (r *fetchRequest) Fields(c *canon.Codec) {
	canon.U64(c, &r.ID)
	c.String(&r.Channel)
	cursorFields(c, &r.Have)
	cursorFields(c, &r.Reach)
	r.RestoreEpoch.Fields(c)
}

// A fetchAnswer with no ID is a sign of life.
type fetchAnswer struct {
	ID      uint64
	Outcome fetchOutcome
	// Received is the id of the last request that the relay has read.
	Received uint64
	// Lacks has the groups whose leaders it has not heard lately.
	Lacks []groupIndex
}

func (a *fetchAnswer) Fields(c *canon.Codec) {
	canon.U64(c, &a.ID)
	canon.U8(c, &a.Outcome)
	canon.U64(c, &a.Received)
	canon.List(c, &a.Lacks, maxGroups)
}

type groupIndex uint16

func (g *groupIndex) Fields(c *canon.Codec) { canon.U16(c, g) }

// A fetchOutcome is an index in fetchErrors.
type fetchOutcome uint8

// fetchErrors begins with the one that stands for any that is not listed.
var fetchErrors = []error{ErrUnavailable, nil, playview.ErrUnknownChannel, context.DeadlineExceeded}

func outcomeOf(err error) fetchOutcome {
	return fetchOutcome(max(slices.IndexFunc(fetchErrors, func(known error) bool { return errors.Is(err, known) }), 0))
}

func (o fetchOutcome) err() error {
	if int(o) >= len(fetchErrors) {
		return ErrUnavailable
	}
	return fetchErrors[o]
}

// A guest is a relay's side of one link.
type guest struct {
	conn *transport.Conn

	mu       sync.Mutex
	owed     int
	received uint64
	lacks    []groupIndex
	sent     time.Time
}

// send needs g.mu.
func (g *guest) send(id uint64, outcome fetchOutcome, change []byte) {
	g.sent = time.Now()
	_ = g.conn.Send(kindFetched, &fetchAnswer{id, outcome, g.received, g.lacks}, change) // A broken link shows when it is read.
}

type guests struct {
	mu  sync.Mutex
	all map[*guest]struct{}
}

// tick tells the guests that wait that this relay is alive, and all of them of any change in what it reaches.
func (gs *guests) tick(inTouch []bool) {
	lacks := lacking(inTouch)
	gs.mu.Lock()
	defer gs.mu.Unlock()
	for g := range gs.all {
		g.mu.Lock()
		if !slices.Equal(g.lacks, lacks) || g.owed > 0 && time.Since(g.sent) >= reassureAfter {
			g.lacks = lacks
			g.send(0, 0, nil)
		}
		g.mu.Unlock()
	}
}

func lacking(inTouch []bool) (groups []groupIndex) {
	for group, heard := range inTouch {
		if !heard {
			groups = append(groups, groupIndex(group))
		}
	}
	return groups
}

// add returns the function that removes the guest.
func (gs *guests) add(g *guest) func() {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	gs.all[g] = struct{}{}
	return func() {
		gs.mu.Lock()
		defer gs.mu.Unlock()
		delete(gs.all, g)
	}
}

// Protocol answers other gateways' fetches, whether or not this one takes itself for a relay.
func (h *Relays) Protocol() transport.Protocol {
	return transport.Protocol{Family: relayProtocol, Limits: serverLimits, Serve: h.serve}
}

func (h *Relays) serve(ctx context.Context, conn *transport.Conn) error {
	if conn.Peer().Role != proof.RoleGateway {
		return errors.New("only a gateway may fetch playlists")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g := &guest{conn: conn, lacks: lacking(h.client.InTouch())}
	g.send(0, 0, nil)
	defer h.guests.add(g)()
	for {
		frame, err := conn.Next()
		if err == nil && frame.Kind == kindFetch {
			err = h.accept(ctx, g, frame)
		}
		if err != nil {
			return err
		}
	}
}

func (h *Relays) accept(ctx context.Context, g *guest, frame transport.Frame) error {
	var r fetchRequest
	if err := frame.Decode(&r); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.received = r.ID; g.owed >= maxFetches || r.RestoreEpoch.differsFrom(h.client.joined) {
		g.send(r.ID, outcomeOf(ErrUnavailable), nil)
		return nil
	}
	if g.owed++; g.owed == 1 {
		g.sent = time.Now() // The guest times a silence from about now.
	}
	go h.answer(ctx, g, &r)
	return nil
}

func (h *Relays) answer(ctx context.Context, g *guest, r *fetchRequest) {
	var change []byte
	view, err := h.client.readFor(ctx, r.Channel, r.Reach)
	if err == nil {
		change = view.Since(r.Have)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.owed--
	g.send(r.ID, outcomeOf(err), change)
}
