package sim

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// The ends of links, besides the gateways and the cells. A playlist group is on its cell's nodes.
const (
	atMoney   = "money"
	atStaff   = "staff"
	atReferee = "referee"
)

// retryAfter is how long a caller waits for a call that was lost, or that found no leader.
const retryAfter = 300 * time.Millisecond

var errUnavailable = connect.NewError(connect.CodeUnavailable, errors.New("no leader answers"))

// A network knows which links are cut, and which ends have no quorum or process.
type network struct {
	mu sync.Mutex
	// shutUntil is by the sender and the receiver of a link. An end that is down has both the same.
	shutUntil map[[2]string]time.Time
	// Of all messages, one in mishapOneIn is lost, one is slow, and one is also delivered again much later.
	mishapOneIn int
	// lost is the end that is down for good, if any.
	lost string
}

func (n *network) shut(from, to string, d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if link, until := [2]string{from, to}, time.Now().Add(d); until.After(n.shutUntil[link]) {
		n.shutUntil[link] = until
	}
}

func (n *network) cut(a, b string, d time.Duration) {
	n.shut(a, b, d)
	n.shut(b, a, d)
}

func (n *network) down(end string, d time.Duration) { n.shut(end, end, d) }

// opensAt returns when messages can, or could first, pass from one end to the other.
func (n *network) opensAt(from, to string) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return latest(n.shutUntil[[2]string{from, to}], n.shutUntil[[2]string{from, from}], n.shutUntil[[2]string{to, to}])
}

func (n *network) passes(from, to string) bool { return !time.Now().Before(n.opensAt(from, to)) }

// openSince is opensAt for both ways.
func (n *network) openSince(a, b string) time.Time { return latest(n.opensAt(a, b), n.opensAt(b, a)) }

func (n *network) lose(end string) {
	n.down(end, forGood)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lost = end
}

// heal ends every cut and outage, but those of an end that is lost.
func (n *network) heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for link, until := range n.shutUntil {
		if link != [2]string{n.lost, n.lost} && until.After(time.Now()) {
			n.shutUntil[link] = time.Now()
		}
	}
}

func latest(times ...time.Time) (last time.Time) {
	for _, t := range times {
		if t.After(last) {
			last = t
		}
	}
	return last
}

// carry reports whether a message arrives, and takes its time.
func (w *world) carry(ctx context.Context, from, to string) bool {
	if w.oneIn(w.net.mishapOneIn) && !pace.Sleep(ctx, w.upTo(2*time.Second)) {
		return false
	}
	return w.net.passes(from, to) && !w.oneIn(w.net.mishapOneIn) && ctx.Err() == nil
}

// call tries until it has an answer or ctx ends, as the ledger's client does. A request that was held up may be served long after that.
func call[Request proto.Message, Reply any](ctx context.Context, w *world, from, to string, r Request, serve func(context.Context, Request) (Reply, error)) (none Reply, _ error) {
	restores := w.restores.Load()
	for heldUp := false; ctx.Err() == nil; pace.Sleep(ctx, retryAfter) {
		arrives := w.carry(ctx, from, to)
		if !heldUp && w.oneIn(w.net.mishapOneIn) {
			late := proto.CloneOf(r)
			heldUp = true
			w.after(max(time.Until(w.net.opensAt(from, to)), 0)+w.upTo(10*time.Second), func() {
				ctx, cancel := context.WithTimeout(w.ctx, time.Second)
				defer cancel()
				if w.net.passes(from, to) && w.restores.Load() == restores { // No connection outlasts a restore.
					_, _ = serve(ctx, late) // Nobody waits for the answer.
				}
			})
		}
		if !arrives {
			continue
		}
		reply, err := serve(ctx, proto.CloneOf(r))
		if refusal, ok := errors.AsType[*money.Refusal](err); ok {
			err = connect.NewError(refusal.Reason.Code(), err)
		}
		if (err == nil || client.Refused(err) || client.Restored(err)) && w.carry(ctx, to, from) {
			return reply, err
		}
	}
	return none, ctx.Err()
}
