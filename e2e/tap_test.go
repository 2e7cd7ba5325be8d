package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/ops"
	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
)

// parts are what the test binary can be, when its first argument names one.
var parts = map[string]func(ctx context.Context, args []string) error{"tapped-worker": runTappedWorker, "twin": runTwin}

// playPart does not return if this process was started for a part.
func playPart() {
	if len(os.Args) < 2 || parts[os.Args[1]] == nil {
		return
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	if err := parts[os.Args[1]](ctx, os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// An offer is a ticket as it reached a worker: with its task, or as a second with a trailer that raised the price.
type offer struct {
	At      time.Time
	Gateway string
	Pay     work.Pay
	Task    work.TaskID
	// Only a first ticket has these.
	Basis work.Basis
	Rate  ticket.Rate
}

// earned returns what should stand of this first ticket, and any second of its task, for a result from a source.
func (o offer) earned(all []offer, src *proof.Source, profile proof.Profile) []offer {
	if i := slices.IndexFunc(all, func(s offer) bool {
		return s.Rate == 0 && s.Task == o.Task && s.Pay.Book.Gateway == o.Pay.Book.Gateway && s.Pay.Ticket.Worker == o.Pay.Ticket.Worker
	}); i >= 0 {
		return []offer{o, all[i]}
	}
	o.Pay.Ticket.Size = min(o.Pay.Ticket.Size, work.Final(src, o.Basis.Width, o.Basis.Height, o.Basis.Jobs).Price(o.Rate, profile))
	return []offer{o}
}

// A tappedLink shows each offer before the worker can refuse it.
type tappedLink struct {
	*transport.Conn
	gateway string
	show    func(offer)
}

func tapLinks(show func(offer)) func(string, *transport.Conn) worker.Link {
	return func(gateway string, conn *transport.Conn) worker.Link { return tappedLink{conn, gateway, show} }
}

func (l tappedLink) Next() (transport.Frame, error) {
	frame, err := l.Conn.Next()
	var assign work.Assign
	var trailer work.Trailer
	switch {
	case err != nil:
	case frame.Kind == work.KindAssign && frame.Decode(&assign) == nil:
		for _, task := range assign.Tasks {
			l.show(offer{time.Now(), l.gateway, *task.Pay, task.ID, assign.Basis(), assign.Rate})
		}
	case frame.Kind == work.KindTrailer && frame.Decode(&trailer) == nil:
		for _, repay := range trailer.Repays {
			l.show(offer{At: time.Now(), Gateway: l.gateway, Pay: repay.Pay, Task: repay.Task})
		}
	}
	return frame, err
}

// runTappedWorker is an honest worker that appends its offers to a file, so it can be paused and killed like any other.
func runTappedWorker(ctx context.Context, args []string) error {
	file, err := config.Load(args[0])
	if err != nil {
		return err
	}
	diary, err := os.OpenFile(args[1], os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	file.Worker.WrapLink = tapLinks(func(o offer) { _ = json.NewEncoder(diary).Encode(o) })
	return ops.Run(ctx, file.Ops, func(probe *ops.Probe) error {
		file.Worker.Ready = probe.Ready
		return worker.Run(ctx, file.Worker)
	})
}

// A tap reads what all the workers of a network have been offered.
type tap struct {
	n       *network
	diary   *bufio.Reader
	partial []byte
	all     []offer
}

// tapWorkers restarts every worker as a tapped one.
func (n *network) tapWorkers() *tap {
	diary, err := os.Create(filepath.Join(n.t.TempDir(), "offers"))
	require.NoError(n.t, err)
	n.t.Cleanup(func() { diary.Close() })
	for _, w := range n.Workers {
		w.Binary, w.Args = os.Args[0], []string{"tapped-worker", w.ConfigFile(), diary.Name()}
	}
	require.NoError(n.t, cluster.Stop(bounded(n.t), n.Workers...))
	require.NoError(n.t, cluster.Start(bounded(n.t), n.Workers...))
	return &tap{n: n, diary: bufio.NewReader(diary)}
}

func (t *tap) offers() []offer {
	for {
		line, err := t.diary.ReadBytes('\n')
		if t.partial = append(t.partial, line...); err == io.EOF {
			return t.all
		}
		var o offer
		require.NoError(t.n.t, json.Unmarshal(t.partial, &o))
		t.all, t.partial = append(t.all, o), nil
	}
}
