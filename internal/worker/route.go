package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// A failed dial costs a gateway nothing, and is repeated sooner than a handshake that ends in a refusal.
	minRedial  = 20 * time.Millisecond
	maxRedial  = 250 * time.Millisecond
	maxReapply = time.Second
)

// A route keeps one link open to a gateway that the ledger has assigned.
type route struct {
	name, address string
	// incarnation is the gateway's incarnation key, as of the last poll.
	incarnation []byte
	leave       context.CancelFunc
}

// steer starts routes to these gateways, and drains all others.
func (w *worker) steer(gateways []*pb.Gateway) {
	w.mu.Lock()
	w.forgetUnread()
	w.mu.Unlock()
	for name, r := range w.routes {
		if !slices.ContainsFunc(gateways, func(g *pb.Gateway) bool { return g.Name == name && g.LinkAddress == r.address }) {
			r.leave()
			delete(w.routes, name)
		}
	}
	for _, g := range gateways {
		if r := w.routes[g.Name]; r == nil {
			ctx, leave := context.WithCancel(w.alive)
			r = &route{g.Name, g.LinkAddress, g.Run, leave}
			w.routes[g.Name] = r
			w.background.Go(func() { w.keepLinked(ctx, r) })
		} else if !bytes.Equal(r.incarnation, g.Run) {
			w.dropIncarnation(r.incarnation)
			r.incarnation = g.Run
		}
	}
}

// dropIncarnation closes the link to a gateway that has since restarted. If its machine lost power, the link would stay open.
func (w *worker) dropIncarnation(incarnation []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for l := range w.links {
		if bytes.Equal(l.incarnation[:], incarnation) {
			l.conn.Close()
		}
	}
}

func (w *worker) keepLinked(ctx context.Context, r *route) {
	config := w.id.ClientTLS(w.network.Key, proof.RoleGateway, work.Protocol, work.ProtocolWithoutParts)
	pause, lastError := minRedial, ""
	defer w.noteLink(r.name, nil)
	for e := w.awaitEngine(ctx); e != nil; e = w.awaitEngine(ctx) {
		limit, began := maxRedial, time.Now()
		conn, err := transport.Dial(ctx, r.address, config, work.Limits)
		if err == nil {
			limit, err = maxReapply, w.use(ctx, r.name, e, conn)
			if time.Since(began) > maxReapply {
				pause = minRedial
			}
		}
		if ctx.Err() != nil {
			return
		}
		if e.current.Err() != nil {
			pause = minRedial
			continue
		}
		if w.noteLink(r.name, err); pause == minRedial || err.Error() != lastError && pause < limit {
			slog.Warn("no link to a gateway; dialling again", "gateway", r.name, "error", err)
		}
		if !pace.Sleep(ctx, pause/2+rand.N(pause/2)) {
			return
		}
		pause, lastError = min(2*pause, limit), err.Error()
	}
}

// noteLink remembers why a gateway has no link, or forgets the gateway.
func (w *worker) noteLink(gateway string, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.trouble.links, gateway); err != nil {
		w.trouble.links[gateway] = err.Error()
	}
}

// use runs a link until it fails, or until it has drained because ctx has ended or the engine was replaced.
func (w *worker) use(ctx context.Context, gateway string, e *localEngine, raw *transport.Conn) error {
	if err := raw.LimitUnsent(); err != nil {
		raw.Close()
		return err
	}
	var conn Link = raw
	if w.cfg.WrapLink != nil {
		conn = w.cfg.WrapLink(gateway, raw)
	}
	defer conn.Close()
	// The ledger names no revoked gateway, so this keeps one from posing at another's address.
	if name := raw.Peer().Name; name != gateway {
		return fmt.Errorf("its address leads to gateway %q", name)
	}
	incarnation, err := w.greet(ctx, e, conn)
	if err != nil {
		return err
	}
	l := w.attach(gateway, incarnation, e, conn)
	defer l.detach()
	defer context.AfterFunc(ctx, l.drain)()
	defer context.AfterFunc(e.current, l.drain)()
	defer context.AfterFunc(w.alive, conn.Close)()
	slog.Info("serving a gateway", "gateway", gateway, "engine", e.ID)
	go func() {
		if err := raw.WidenIfLossy(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("the line to a gateway loses packets, and more connections could not be opened, so it will carry little", "gateway", gateway, "error", err)
		}
	}()
	w.ready()
	return l.read()
}

// greet returns the key that signs the link's tickets.
func (w *worker) greet(ctx context.Context, e *localEngine, conn Link) (proof.Key, error) {
	ctx, cancel := context.WithTimeout(ctx, w.cfg.patience.greeting)
	defer cancel()
	defer context.AfterFunc(ctx, conn.Close)()
	host, _ := os.Hostname() // It only helps a person to find this machine.
	process := canon.Marshal(&work.Process{Instance: w.instance, Host: host})
	if err := conn.Send(work.KindHello, &work.Hello{Engine: e.ID, Cores: uint16(w.meter.cores)}, process); err != nil {
		return proof.Key{}, err
	}
	frame, err := conn.Next()
	if err != nil {
		return proof.Key{}, err
	}
	var refusal work.Refusal
	if frame.Kind == work.KindRefusal && frame.Decode(&refusal) == nil {
		return proof.Key{}, fmt.Errorf("refused: %s", refusal.Reason)
	}
	var welcome work.Welcome
	if frame.Kind != work.KindWelcome || frame.Decode(&welcome) != nil ||
		welcome.Incarnation.Role != proof.RoleRun || !w.network.Key.Signs(w.network.Key, &welcome.Incarnation) {
		return proof.Key{}, errors.New("the gateway showed no incarnation key of this network")
	}
	return welcome.Incarnation.Key, nil
}
