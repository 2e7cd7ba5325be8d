package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

const (
	helloTimeout = 5 * time.Second
	// A link may carry this much that the gateway did not ask for: all but wanted results. Each 16 KiB of unwanted output counts as a message.
	messagesPerSecond, messageBurst, messageBytes = 5000, 10_000, 16 << 10
	// maxParts is several times the chunks of the longest segment.
	maxParts = 200
)

var errChatter = fmt.Errorf("the worker sent over %d messages a second", messagesPerSecond)

// A workerLink implements scheduler.Link. A failed send ends the link, which its reader then reports.
type workerLink struct {
	*transport.Conn
	worker  *scheduler.Worker
	key     proof.Key
	chatter *rate.Limiter
	// outputs belongs to its reader.
	outputs map[work.TaskID]partial
	// draining says that its engine has been retired. g.mu guards it.
	draining bool
	// ended is closed once the scheduler has had its last message.
	ended chan struct{}
}

// allow counts a message, and any bytes of it that were not wanted.
func (l *workerLink) allow(unwanted int) error {
	if !l.chatter.AllowN(time.Now(), 1+unwanted/messageBytes) {
		return errChatter
	}
	return nil
}

// member joins the ledger's record of a worker with the verdicts that it may not show yet. The caller holds g.mu.
func (g *gateway) member(key proof.Key) scheduler.Member {
	w := g.registry.Worker(key)
	return scheduler.Member{
		Key: key, Operator: w.GetOperator(), Rate: ticket.Rate(w.GetRate()), Probation: w.GetProbation(),
		Retired: w.GetStanding() == v1.Worker_STANDING_RETIRED, Banned: w.GetStanding() == v1.Worker_STANDING_BANNED || g.verdicts[key] > 0,
	}
}

// serveWorker runs one link to a worker or a referee.
func (g *gateway) serveWorker(ctx context.Context, conn *transport.Conn) error {
	helloTimer := time.AfterFunc(helloTimeout, conn.Close)
	defer helloTimer.Stop()
	var hello work.Hello
	frame, err := conn.Next()
	if err == nil && frame.Kind != work.KindHello {
		err = errors.New("the first message was not a hello")
	}
	if err == nil {
		err = frame.Decode(&hello)
	}
	if err != nil {
		return err
	}
	peer := conn.Peer()
	refusal := g.vet(peer, &hello)
	if refusal != nil {
		// The worker may have heard of its joining, its engine or this gateway first.
		g.registry.Refresh(ctx)
		refusal = g.vet(peer, &hello)
	}
	if refusal != nil {
		_ = conn.Send(work.KindRefusal, &work.Refusal{Reason: refusal.Error()})
		conn.Finish()
		_, _ = conn.Next() // Closing first could drop the refusal.
		return refusal
	}
	helloTimer.Stop()
	if err := conn.DropUnacknowledged(work.AckTimeout); err != nil {
		return err
	}

	link := &workerLink{
		Conn: conn, key: peer.Key, chatter: rate.NewLimiter(messagesPerSecond, messageBurst),
		outputs: map[work.TaskID]partial{}, ended: make(chan struct{}),
	}
	// The link that this one replaces may hold results that are earned.
	for old := g.connect(link, peer, &hello); old != nil; old = g.connect(link, peer, &hello) {
		old.Abort()
		<-old.ended
	}
	defer g.disconnect(link)
	for {
		if err := g.receive(ctx, link); err != nil {
			return err
		}
	}
}

func (g *gateway) vet(peer identity.Peer, hello *work.Hello) error {
	if !includes(g.registry.Engines(), hello.Engine) {
		return fmt.Errorf("engine %.64s is not approved, or has been retired", hello.Engine)
	}
	if peer.Role == proof.RoleReferee {
		return nil
	}
	w := g.registry.Worker(peer.Key)
	switch w.GetStanding() {
	case v1.Worker_STANDING_ACTIVE:
	case v1.Worker_STANDING_BANNED:
		return errors.New("this worker is banned")
	default:
		return errors.New("this worker has not joined, or has retired; see `tombola worker join`")
	}
	var names []string
	for _, gw := range g.registry.Gateways() {
		names = append(names, gw.GetName())
	}
	if !slices.Contains(money.Assigned(w.GetSalt(), names, int(g.rules.GetGatewaysPerWorker())), g.id.Certificate.Name) {
		return errors.New("the ledger has assigned this worker to other gateways")
	}
	return nil
}

// connect welcomes a worker, or returns the link that it still has.
func (g *gateway) connect(link *workerLink, peer identity.Peer, hello *work.Hello) *workerLink {
	g.mu.Lock()
	defer g.mu.Unlock()
	if old := g.links[link.key]; old != nil {
		return old
	}
	g.links[link.key] = link
	m, referee := scheduler.Member{Key: link.key}, peer.Role == proof.RoleReferee
	if !referee {
		// Read under the lock, so that a ban is either in this record or still to be applied.
		m = g.member(link.key)
	}
	m.Engine, m.Cores = hello.Engine, int(hello.Cores)
	_ = link.Send(work.KindWelcome, &work.Welcome{Incarnation: *g.incarnation.Certificate})
	link.worker = g.scheduler.Connect(time.Now(), m, referee, link)
	g.noteWorkers()
	return nil
}

func (g *gateway) disconnect(link *workerLink) {
	g.schedule(func(now time.Time) {
		delete(g.links, link.key)
		g.scheduler.Disconnect(now, link.worker)
		g.noteWorkers()
	})
	close(link.ended)
}

// noteWorkers follows each change of links. The caller holds g.mu.
func (g *gateway) noteWorkers() {
	workers, _ := g.scheduler.Linked()
	g.hasWorkers.Store(workers > 0)
}
