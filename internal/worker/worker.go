// Package worker transcodes for gateways, and is paid in tickets. With a referee's
// key it works unpaid, and settles disputes.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/transcode"
	"github.com/tombola-live/tombola/internal/worker/wallet"
	"github.com/tombola-live/tombola/internal/worklink"
	"github.com/tombola-live/tombola/proof"
)

type worker struct {
	cfg     Config
	network *identity.Network
	id      *identity.Identity
	hello   worklink.Hello
	ledger  Ledger
	// wallet is nil for a referee.
	wallet *wallet.Wallet
	ready  func()

	// alive ends when the drain does. Until then, background counts the links and disputes.
	alive      context.Context
	background sync.WaitGroup
	// routes belongs to the goroutine that polls.
	routes map[string]*route

	// mu guards the rest, and every link's state. Messages are queued under it, so their loads are in order.
	mu   sync.Mutex
	free int
	// bundling says that tasks have come several at a time. Then a decline wastes a large source.
	bundling bool
	links    map[*link]struct{}
	// unfiled holds a referee's verdicts until the ledger has them.
	unfiled map[*worklink.Verdict]struct{}
	terms   terms
}

// Run serves until ctx ends, then finishes the tasks in hand. It fails if the
// engine does not give the network's bytes, the disk fails, or the worker is banned.
func Run(ctx context.Context, cfg Config) (err error) {
	w := &worker{cfg: cfg, routes: map[string]*route{}, links: map[*link]struct{}{}, unfiled: map[*worklink.Verdict]struct{}{}}
	if w.network, w.id, err = cfg.load(); err != nil {
		return err
	}
	if w.id.Certificate == nil {
		if w.wallet, err = wallet.Open(cfg.Dir, wallet.Owner{Network: w.network.Key, Worker: w.id.Key()}); err != nil {
			return fmt.Errorf("worker.dir: %w", err)
		}
		defer func() { err = errors.Join(err, w.wallet.Close()) }()
	}
	if cfg.Engine == nil {
		if w.cfg.Engine, err = transcode.New(w.network); err != nil {
			return err
		}
	}
	w.free = cmp.Or(cfg.Slots, min(runtime.NumCPU(), MaxSlots))
	w.hello = worklink.Hello{Engine: w.network.Engine, Slots: uint16(w.free)}
	// The self-test is short, and a stop during it is not its failure.
	if w.hello.SelfTest, err = selfTest(context.WithoutCancel(ctx), w.network, w.cfg.Engine); err != nil {
		return err
	}
	ledger := client.New(w.network, w.id)
	defer ledger.Close()
	if w.ledger = ledger; cfg.WrapLedger != nil {
		w.ledger = cfg.WrapLedger(ledger)
	}
	return w.serve(ctx)
}

func (w *worker) serve(ctx context.Context) error {
	if w.ready = func() {}; w.cfg.Ready != nil {
		w.ready = sync.OnceFunc(w.cfg.Ready)
	}
	if w.cfg.Health != nil {
		w.cfg.Health(w.health)
	}
	var abandon context.CancelFunc
	w.alive, abandon = context.WithCancel(context.Background())
	defer abandon()
	slog.Info("started", "key", w.id.Key(), "referee", w.wallet == nil, "engine", w.network.Engine, "slots", w.hello.Slots)

	err := w.follow(ctx)
	w.steer(nil)
	defer time.AfterFunc(cmp.Or(w.cfg.DrainTimeout, Defaults().DrainTimeout), abandon).Stop()
	w.background.Wait()
	return err
}

func (w *worker) health() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.links) == 0 {
		return errors.New("no gateway has admitted this worker")
	}
	return nil
}

// SelfTest reports whether this machine's engine gives the network's bytes.
func SelfTest(ctx context.Context, network *identity.Network) error {
	engine, err := transcode.New(network)
	if err == nil {
		_, err = selfTest(ctx, network, engine)
	}
	return err
}

func selfTest(ctx context.Context, network *identity.Network, engine transcode.Engine) (proof.Hash, error) {
	want, err := transcode.SelfTestHash(network)
	if err != nil {
		return want, err
	}
	got, err := transcode.SelfTest(ctx, network.Engine, engine)
	if err == nil && got != want {
		err = fmt.Errorf("this machine's %s engine makes %s of the known segment, and the network's makes %s; "+
			"its work would be convicted, so install the build that the network uses", network.Engine, got, want)
	}
	return got, err
}
