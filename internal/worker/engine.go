package worker

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

const (
	// watchEngineEvery is how soon the links drain after ffmpeg is replaced. No output waits for it: the engine checks each run.
	watchEngineEvery = 100 * time.Millisecond
	// retestEvery is the wait after a new build has failed its self-test, as one that is half installed does.
	retestEvery = time.Second
)

// A localEngine is one build. A link names it in its Hello and runs every task on it, so a receipt always names what made its output.
type localEngine struct {
	engine.Engine
	engine.Build
	installed engine.Engine
	// current ends when the build has been replaced, and succeeded is closed once the worker has the next.
	current   context.Context
	expire    context.CancelFunc
	succeeded chan struct{}
}

func (w *worker) openEngine(ctx context.Context) (*localEngine, error) {
	installed, build, err := engine.Open(ctx, w.network)
	if err != nil {
		return nil, err
	}
	e := &localEngine{Engine: installed, Build: build, installed: installed, succeeded: make(chan struct{})}
	if w.cfg.Engine != nil {
		e.Engine = w.cfg.Engine
	}
	e.current, e.expire = context.WithCancel(context.Background())
	return e, nil
}

// watchEngine moves the worker to each build that is installed in place of the last, until ctx ends.
func (w *worker) watchEngine(ctx context.Context) {
	if w.network.Engine == engine.Builtin {
		return // It is part of this program.
	}
	for old := w.engine.Load(); pace.Sleep(ctx, watchEngineEvery); old = w.engine.Load() {
		if !engine.Replaced(old.installed) {
			continue
		}
		slog.Warn("ffmpeg or one of its libraries has been replaced; testing the new build", "was", old.ID)
		old.expire()
		next, err := w.openEngine(ctx)
		for said := ""; err != nil; next, err = w.openEngine(ctx) {
			if err.Error() != said && ctx.Err() == nil {
				slog.Error("the new build does not work; no job is taken until it does", "error", err)
			}
			if said = err.Error(); !pace.Sleep(ctx, retestEvery) {
				return
			}
		}
		slog.Info("changed engine", "engine", next.ID, "build", next.Description)
		w.engine.Store(next)
		close(old.succeeded)
	}
}

// awaitEngine returns a build that has not been replaced, or nil if ctx ends first.
func (w *worker) awaitEngine(ctx context.Context) *localEngine {
	for {
		e := w.engine.Load()
		if e.current.Err() == nil {
			return e
		}
		select {
		case <-e.succeeded:
		case <-ctx.Done():
			return nil
		}
	}
}

// heedEngines takes the ledger's live engines, and says once why the gateways will refuse this worker, if they will.
// A referee is trusted, so on a network that has no engine it approves its own.
func (w *worker) heedEngines(ctx context.Context, live []*pb.Engine) {
	build := w.engine.Load().Build
	if len(live) == 0 && w.wallet == nil {
		first, err := w.ledger.ApproveEngine(ctx, &pb.ApproveEngineRequest{Id: build.ID, Description: build.Description})
		if err != nil {
			slog.Warn("could not approve the network's first engine", "error", err)
			return
		}
		slog.Info("approved the network's first engine", "engine", first.Id)
		live = append(live, first)
	}
	advice := ""
	if err := CheckApproved(build, live); err != nil {
		advice = err.Error()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if advice != "" && advice != w.trouble.engine {
		slog.Warn("gateways refuse this engine", "error", advice)
	}
	w.trouble.engine = advice
}

// CheckApproved returns an error that says what to install, unless the build is one of the live engines.
func CheckApproved(build engine.Build, live []*pb.Engine) error {
	if slices.ContainsFunc(live, func(e *pb.Engine) bool { return e.Id == build.ID }) {
		return nil
	}
	if len(live) == 0 {
		return fmt.Errorf("this machine has %v, and the network has no engine yet; it takes that of its first referee, so wait for staff to start one", build)
	}
	var wanted []string
	for _, e := range live {
		wanted = append(wanted, engine.Build{ID: e.Id, Description: e.Description}.String())
	}
	return fmt.Errorf("this machine has %v, which the network does not approve; install the build that the network uses, %s, or ask staff to approve yours. Another recipe takes another version of Tombola",
		build, strings.Join(wanted, " or "))
}
