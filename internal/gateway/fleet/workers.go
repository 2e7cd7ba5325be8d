package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const helloTimeout = 5 * time.Second

// Protocol serves workers and referees on the gateway's link port, under one of the two names that package work has.
func (f *Fleet) Protocol(name string) transport.Protocol {
	return transport.Protocol{Name: name, Limits: work.Limits, Serve: func(ctx context.Context, conn *transport.Conn) error {
		return f.serve(ctx, conn, name != work.ProtocolWithoutParts)
	}}
}

// member joins the ledger's record of a worker with the verdicts that it may not show yet.
func (f *Fleet) member(key proof.Key) scheduler.Member {
	w := f.config.Registry.Worker(key)
	return scheduler.Member{
		Key: key, Operator: w.GetOperator(), Rate: ticket.Rate(w.GetRate()), Probation: w.GetProbation(),
		Retired: w.GetStanding() == v1.Worker_STANDING_RETIRED || !money.Serves(w, f.config.Registry.Cell()),
		Banned:  w.GetStanding() == v1.Worker_STANDING_BANNED || f.verdicts[key] > 0 || f.config.Registry.BannedInCell(key),
	}
}

// serve runs one link to a worker or a referee.
func (f *Fleet) serve(ctx context.Context, conn *transport.Conn, makesParts bool) error {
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
	var process work.Process
	if payload := make([]byte, min(frame.PayloadBytes, work.Limits.Head)); err == nil && len(payload) > 0 {
		err = cmp.Or(conn.ReadPayload(payload), canon.Unmarshal(payload, &process))
	}
	if err != nil {
		return err
	}
	peer := conn.Peer()
	refusal := f.vet(peer, &hello)
	if refusal != nil {
		// The worker may have heard of its joining, its engine or this gateway first.
		f.config.Registry.Refresh(ctx)
		refusal = f.vet(peer, &hello)
	}
	if refusal == nil {
		refusal = f.vetTwin(peer, process)
	}
	if refusal != nil {
		return refuse(conn, refusal)
	}
	helloTimer.Stop()
	if err := cmp.Or(conn.DropUnacknowledged(work.AckTimeout), conn.LimitUnsent()); err != nil {
		return err
	}

	defer conn.AcceptLanes()()
	l := f.newLink(conn, hello.Engine, process)
	l.makesParts = makesParts
	// The link that this one replaces may hold results that are earned.
	for old := f.connect(l, peer, &hello); old != nil; old = f.connect(l, peer, &hello) {
		old.Abort()
		<-old.ended
	}
	defer f.disconnect(l)
	_ = l.Send(work.KindWelcome, &work.Welcome{Incarnation: *f.config.Incarnation.Certificate})
	return l.run(ctx)
}

func (f *Fleet) vet(peer identity.Peer, hello *work.Hello) error {
	if !includes(f.config.Registry.Engines(), hello.Engine) {
		return fmt.Errorf("engine %.64s is not approved, or has been retired; upgrade Tombola if it is older than the network's, or install an approved build", hello.Engine)
	}
	if peer.Role == proof.RoleReferee {
		return nil
	}
	w := f.config.Registry.Worker(peer.Key)
	switch w.GetStanding() {
	case v1.Worker_STANDING_ACTIVE:
	case v1.Worker_STANDING_BANNED:
		return errors.New("this worker is banned")
	default:
		return errors.New("this worker has not joined, or has retired; see `tombola worker join`")
	}
	var names []string
	for _, gw := range f.config.Registry.Gateways() {
		names = append(names, gw.GetName())
	}
	if !money.Serves(w, f.config.Registry.Cell()) || !slices.Contains(money.Assigned(w.GetSalt(), names, int(cmp.Or(f.reach.Load(), f.config.Rules.GetGatewaysPerWorker()))), f.config.Name) {
		return errors.New("the ledger has assigned this worker to other gateways")
	}
	return nil
}

// vetTwin refuses a second process with one key while the first answers. They would otherwise take the link from each other for ever.
func (f *Fleet) vetTwin(peer identity.Peer, process work.Process) (err error) {
	f.ask(func() {
		if old := f.links[peer.Key]; old != nil && old.process != process && f.scheduler.Responds(old.worker) {
			err = fmt.Errorf("a duplicate: another process, on the machine %.64q, is working with this key; "+
				"give each machine its own, by running `tombola worker join` with a new --home", old.process.Host)
		}
	})
	return err
}

// connect adds a link, or returns the one that its worker still has.
func (f *Fleet) connect(l *link, peer identity.Peer, hello *work.Hello) (old *link) {
	f.ask(func() {
		if old = f.links[l.key]; old != nil {
			return
		}
		m, referee := scheduler.Member{Key: l.key}, peer.Role == proof.RoleReferee
		if !referee {
			m = f.member(l.key) // A ban is either in this record, or in an event that follows.
		}
		m.Engine, m.Cores = hello.Engine, int(hello.Cores)
		f.links[l.key], l.worker = l, f.scheduler.Connect(m, referee, l)
		l.worker.MakesParts = l.makesParts
		f.publish()
	})
	return old
}

func (f *Fleet) disconnect(l *link) {
	f.ask(func() {
		delete(f.links, l.key)
		f.scheduler.Disconnect(l.worker)
		f.publish()
	})
	close(l.ended)
}

// Outdated tells workers of an earlier protocol why they get no jobs. TLS would only say "no application protocol".
func Outdated(version int) transport.Protocol {
	return transport.Protocol{Name: fmt.Sprint("tombola-work/", version), Limits: work.Limits, Serve: func(_ context.Context, conn *transport.Conn) error {
		defer time.AfterFunc(helloTimeout, conn.Close).Stop()
		if _, err := conn.Next(); err != nil {
			return err
		}
		return refuse(conn, errors.New("this worker's version of Tombola is too old for the network; upgrade it, and keep its key and its folder"))
	}}
}

func refuse(conn *transport.Conn, reason error) error {
	_ = conn.Send(work.KindRefusal, &work.Refusal{Reason: reason.Error()})
	conn.Finish()
	_, _ = conn.Next() // Closing first could drop the refusal.
	return reason
}
