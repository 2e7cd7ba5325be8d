package peers

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// Work is counted in bytes read or written. A command costs commandWork more, and a call of the money group syncWork.
const commandWork, syncWork = 500, 500

const squeezeFactor = 30

// A modelLedger is the real playlist server and machines. In place of Raft and the money group it has one CPU, on which all work queues.
type modelLedger struct {
	network  *identity.Network
	signer   *proof.Signer
	machines []raft.Machine
	batches  chan func() int
	entries  chan func()

	mu                       sync.Mutex
	busyUntil, squeezedUntil time.Time
	// workTime is how long one unit of work takes, in ns.
	workTime       float64
	work, commands int
	// worked is for how long the CPU has been or will be busy, in all, and busy its share of the last second.
	worked time.Duration
	busy   float64
	// commitTakes is what distance and disks add to a commit.
	commitTakes time.Duration
}

func newModelLedger(t *testing.T) *modelLedger {
	l := &modelLedger{signer: proof.NewSigner(), batches: make(chan func() int, 1), entries: make(chan func(), 1<<10)}
	port, front := simnet.Listen(t), simnet.Listen(t)
	l.network = &identity.Network{Key: l.signer.Key(), PlaylistGroups: 2, Ledgers: []string{front.Addr().String()}}
	server := playlink.NewServer(l.network)
	server.Attach(l)
	l.machines = server.Machines()
	id := identity.Issue(l.signer, proof.RoleLedger, "ledger")
	go func() { _ = transport.Serve(t.Context(), port, id.ServerTLS(l.network.Key), nil, server.Protocol()) }()
	go func() { _ = server.Run(t.Context()) }()
	go l.relay(t.Context(), front, port.Addr().String())
	go l.runBatches(t.Context())
	go l.commit(t.Context())
	var before time.Duration
	go pace.Repeat(t.Context(), time.Second, func() {
		l.locked(func() {
			done := l.worked - max(time.Until(l.busyUntil), 0)
			l.busy, before = (done - before).Seconds(), done
		})
	})
	return l
}

func (l *modelLedger) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (l *modelLedger) do(work int) {
	var wait time.Duration
	l.locked(func() {
		queued, takes := max(time.Until(l.busyUntil), 0), time.Duration(float64(work)*l.workTime)
		squeezed := min(takes, max(l.squeezedUntil.Sub(time.Now().Add(queued)), 0)/squeezeFactor)
		wait = queued + takes + (squeezeFactor-1)*squeezed
		l.work, l.worked, l.busyUntil = l.work+work, l.worked+wait-queued, time.Now().Add(wait)
	})
	time.Sleep(wait)
}

func (l *modelLedger) relay(ctx context.Context, front net.Listener, to string) {
	pump := func(dst, src net.Conn) {
		defer dst.Close()
		// A socket's buffer: one turn on the CPU takes all that has come.
		come := make(chan []byte, 1<<14)
		go func() {
			defer close(come)
			for buffer := make([]byte, 16<<10); ; {
				n, err := src.Read(buffer)
				if err != nil {
					return
				}
				come <- append([]byte(nil), buffer[:n]...)
			}
		}()
		for data := range come {
			for len(come) > 0 {
				data = append(data, <-come...)
			}
			l.do(len(data))
			_, _ = dst.Write(data)
		}
	}
	for near, err := front.Accept(); err == nil; near, err = front.Accept() {
		far, err := transport.DialContext(ctx, "tcp", to)
		if err != nil {
			near.Close()
			continue
		}
		go pump(near, far)
		go pump(far, near)
	}
}

func (l *modelLedger) runBatches(ctx context.Context) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		select {
		case gather := <-l.batches:
			gather()
		case <-ctx.Done():
			return
		}
	}
}

func (l *modelLedger) BeforeBatch(gather func() int) { l.batches <- gather }

func (l *modelLedger) Propose(g raft.GroupID, entry []byte, done func(any, error)) {
	var takes time.Duration
	if l.locked(func() { takes = l.commitTakes }); takes == 0 {
		l.apply(g, entry, done)
		return
	}
	committed := time.Now().Add(takes)
	l.entries <- func() {
		time.Sleep(time.Until(committed))
		l.apply(g, entry, done)
	}
}

func (l *modelLedger) commit(ctx context.Context) {
	for {
		select {
		case apply := <-l.entries:
			apply()
		case <-ctx.Done():
			return
		}
	}
}

func (l *modelLedger) apply(g raft.GroupID, entry []byte, done func(any, error)) {
	outcome := l.machines[g-1].Apply(entry).(*playlist.Outcome)
	l.locked(func() { l.commands += len(outcome.Results) })
	l.do(commandWork * len(outcome.Results))
	done(outcome, nil)
}

func (*modelLedger) ReadIndex(_ raft.GroupID, done func(error)) { done(nil) }

func (l *modelLedger) Busy() (share float64) {
	l.locked(func() { share = l.busy })
	return share
}

func (*modelLedger) SetReach(int) {}

func (*modelLedger) Status(raft.GroupID) (s raft.Status) {
	s.Leading, s.Serving, s.Term = true, true, 1
	return s
}
