package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// A gateway acts on its copy of the money group for client.SyncLease after it asked for it. So a change that takes something away
// returns only once each copy has it, or has lapsed. A copy that is fresh then has every such change that has returned.
// See journal/decisions/viewers/changes-wait-for-gateways.md.

const copyPoll = 10 * time.Millisecond

// gatewayCopies is what the leader has heard of those copies in its term. Its zero value is ready.
type gatewayCopies struct {
	mu    sync.Mutex
	term  uint64
	since time.Time
	heard map[string]gatewayCopy
}

type gatewayCopy struct {
	version uint64
	asked   time.Time
}

// lead notes that this node leads in that term. An earlier leader gave its last lease before then.
func (g *gatewayCopies) lead(term uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.heard == nil || term > g.term {
		g.term, g.since, g.heard = term, time.Now(), map[string]gatewayCopy{}
	}
}

// note comes before the answer to a gateway that has this version.
func (g *gatewayCopies) note(term uint64, gateway string, version uint64) {
	g.lead(term)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.heard[gateway] = gatewayCopy{version, time.Now()}
}

// behind returns the gateways that may be acting on a copy without this version. Of those that this leader has not heard, it knows the present ones.
func (g *gatewayCopies) behind(version uint64, present []string) (names []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	all := map[string]gatewayCopy{}
	for _, name := range present {
		all[name] = gatewayCopy{asked: g.since}
	}
	maps.Copy(all, g.heard)
	for name, c := range all {
		if c.version < version && time.Since(c.asked) < client.SyncLease {
			names = append(names, name)
		}
	}
	return names
}

// awaitGateways follows a commit. It returns once no gateway acts on a copy from before that.
func (s *service) awaitGateways(ctx context.Context) error {
	version, present, committed := s.machine.SyncVersion(), s.machine.PresentGateways(), time.Now()
	s.copies.lead(s.node.Status(moneyGroup).Term)
	// A revoked gateway is given no more copies, and exits.
	isAwaited := func(name string) bool { return !s.machine.Revoked(proof.RoleGateway, name) }
	for time.Since(committed) < client.SyncLease && slices.ContainsFunc(s.copies.behind(version, present), isAwaited) {
		if !pace.Sleep(ctx, copyPoll) {
			return fmt.Errorf("the change is made, but not every gateway has heard of it yet: %w", ctx.Err())
		}
	}
	return nil
}
