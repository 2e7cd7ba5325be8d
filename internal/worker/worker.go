// Package worker transcodes for gateways, and is paid in tickets. With a referee's
// key it works unpaid, and settles disputes.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/wallet"
	"github.com/tombola-live/tombola/proof"
)

type worker struct {
	cfg     Config
	network *identity.Network
	id      *identity.Identity
	engine  atomic.Pointer[localEngine]
	ledger  Ledger
	// wallet is nil for a referee.
	wallet *wallet.Wallet
	// disputes is nil for a worker.
	disputes *disputes.Tracker
	ready    func()

	// alive ends when the drain does. Until then, background counts the links and disputes.
	alive      context.Context
	background sync.WaitGroup
	// life is the ledger's. It is 0 until a poll has been answered.
	life atomic.Int64
	// routes belong to the goroutine that polls.
	routes map[string]*route
	// pollNow hurries that goroutine.
	pollNow chan struct{}
	// instance tells this process from another with the same key.
	instance uint64

	// mu guards the rest, and every link's state. Messages are queued under it, so their loads are in order.
	mu     sync.Mutex
	meter  meter
	supply coreSupply
	// held is the cost of all tasks in hand, and heldBytes the size of their sources.
	capacity, held work.CPU
	heldBytes      int
	links          map[*link]struct{}
	// unread holds results by their gateway's incarnation, oldest first.
	unread map[proof.Key][]unreadResult
	// settling is the cost of the disputes that a referee is running.
	settling work.CPU
	// unfiled holds a referee's verdicts until the ledger has them.
	unfiled map[*work.Verdict]struct{}
	// hearing counts the disputes in hand that have each claim.
	hearing map[proof.Receipt]int
	// cases has each worker that a referee has found to cheat.
	cases   map[proof.Key]*caseFile
	terms   terms
	trouble trouble
	// cancelled counts the tasks that were, over the life of the folder.
	cancelled uint64
}

// Run serves until ctx ends, then finishes the tasks in hand. It fails if the
// engine fails its self-test, the disk fails, the worker is banned, the referee is revoked, or the ledger is restored.
func Run(ctx context.Context, cfg Config) (err error) {
	cfg.patience = cmp.Or(cfg.patience, usualPatience)
	if cfg.search == nil {
		cfg.search = engine.Doubt
	}
	w := &worker{cfg: cfg, pollNow: make(chan struct{}, 1), routes: map[string]*route{}, links: map[*link]struct{}{}, unread: map[proof.Key][]unreadResult{}, unfiled: map[*work.Verdict]struct{}{}, cases: map[proof.Key]*caseFile{}}
	w.hearing = map[proof.Receipt]int{}
	w.instance, w.trouble = rand.Uint64(), trouble{links: map[string]string{}, workedAt: time.Now()}
	if w.network, w.id, err = cfg.load(); err != nil {
		return err
	}
	if w.id.Certificate == nil {
		if w.wallet, err = wallet.Open(cfg.Dir, wallet.Owner{Network: w.network.Key, Worker: w.id.Key()}); err != nil {
			return fmt.Errorf("worker.dir: %w", err)
		}
		defer func() { err = errors.Join(err, w.wallet.Close()) }()
	} else if err := checkVerdictFolder(cfg.Dir); err != nil {
		return err
	}
	w.meter.cores = cmp.Or(cfg.Slots, min(runtime.GOMAXPROCS(0), MaxSlots))
	if cores := runtime.NumCPU(); w.network.Engine == engine.FFmpeg && w.meter.cores > cores {
		slog.Warn("worker.slots is more than this machine's cores, so it is lowered", "slots", cfg.Slots, "cores", cores)
		w.meter.cores = cores
	}
	w.supply = newCoreSupply(w.meter.cores)
	w.setCapacity()
	// The self-test is short, and a stop during it is not its failure.
	first, err := w.openEngine(context.WithoutCancel(ctx))
	if err != nil {
		return err
	}
	w.engine.Store(first)
	if w.wallet != nil {
		state, err := openState(cfg.Dir)
		if err != nil {
			return fmt.Errorf("worker.dir: %w", err)
		}
		defer state.close()
		w.cancelled = state.written.Cancelled
		watching, stop := context.WithCancel(context.WithoutCancel(ctx))
		var watcher sync.WaitGroup
		watcher.Go(func() { w.watchIdleness(watching, state) })
		defer watcher.Wait()
		defer stop()
	}
	if err := w.checkCell(ctx); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	if cfg.Enrol != nil {
		if err := cfg.Enrol(); err != nil {
			return err
		}
	}
	ledger := client.New(w.network, w.id).InCell(w.cfg.Cell)
	defer ledger.Close()
	if w.ledger = ledger; cfg.WrapLedger != nil {
		w.ledger = cfg.WrapLedger(ledger)
	}
	if w.wallet == nil {
		w.disputes = disputes.New(disputes.Config{Network: w.network.Key, Nodes: disputes.Nodes{Addresses: ledger.Nodes, Client: ledger.DisputeStores()}, Polls: true})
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
	build := w.engine.Load().Build
	slog.Info("started", "key", w.id.Key(), "referee", w.wallet == nil, "engine", build.ID, "build", build.Description, "slots", w.meter.cores)

	watching, stopWatching := context.WithCancel(ctx)
	w.background.Go(func() { w.watchEngine(watching) })
	if w.network.Engine == engine.FFmpeg {
		w.background.Go(func() { w.watchCores(watching) })
	}
	if w.disputes != nil {
		w.announceKept()
		w.background.Go(func() { w.hearDisputes(watching) })
	}
	err := w.follow(ctx)
	stopWatching()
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
