package money_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/restore"
	"github.com/tombola-live/tombola/proof"
)

// The worst restore has a whole hour after its backup. This is one of busyWorld, which has ten times Kestrel's channels
// and workers, with what gateways add each second: ten registrations, and a report with 500 voids and the tallies of 240 workers.
func BenchmarkRestoringAnHour(b *testing.B) {
	w, step := busyWorld(b, 300)
	network, dir := proof.NewSigner(), b.TempDir()
	ctx, stop := context.WithCancel(b.Context())
	var running errgroup.Group
	var nodes []*archive.Writer
	for i := range 3 {
		node, err := archive.Open(archive.Config{
			FS: vfs.Default, Dir: dir, Node: fmt.Sprint("node-", i), Key: archive.NewKey(network), Backups: 1,
			Members: func() []string { return nil },
			Usage:   func() (int64, []*moneyv1.Batch_Usage) { return 0, nil },
			Freeze: func() *archive.Frozen {
				head, write := w.m.FreezeWithHead()
				head.PlaylistGroups = 1
				return &archive.Frozen{Head: head, Groups: []func(io.Writer) error{write, playlist.NewMachine().Freeze()}}
			},
		})
		require.NoError(b, err)
		running.Go(func() error { return node.Run(ctx) })
		nodes = append(nodes, node)
	}
	w.m.Hook(money.Hooks{Applied: func(follows *moneyv1.Mark, entry *moneyv1.Batch_Entry, after *moneyv1.Moment) {
		for _, node := range nodes {
			node.Append(follows, entry, after)
		}
	}})
	for round := range uint64(1800) {
		for second := range uint64(2) {
			w.gatewaysSecond(2*round + second + 1)
		}
		step()
		for _, node := range nodes {
			require.NoError(b, node.Await(ctx, node.Newest().Count))
		}
	}
	stop()
	require.NoError(b, running.Wait())

	for b.Loop() {
		out, err := restore.Run(restore.Request{FS: vfs.Default, Network: network, Paths: []string{dir}})
		require.NoError(b, err)
		require.Equal(b, w.m.History().Mark.Count, out.End.Entries)
		b.ReportMetric(float64(out.Replayed), "entries")
	}
	files, _ := filepath.Glob(filepath.Join(dir, "*-node-0-*.entries"))
	var size int64
	for _, path := range files {
		info, _ := os.Stat(path)
		size += info.Size()
	}
	b.ReportMetric(float64(size)/1e6, "MB/node")
}

func (w *world) gatewaysSecond(sequence uint64) {
	for i := range 10 {
		name := fmt.Sprint("g", i)
		for range 10 {
			l := w.registration()
			l.Request.Run = key(name)
			w.must(gateway(name), l)
		}
		order := w.order("acme", 125_000, 125_000)
		order.Draw += 10
		var bounds []uint64
		for void := range uint64(500) {
			bounds = append(bounds, void*250, 125)
		}
		report := voids(w.buy(name, order), bounds...)
		for worker := range 240 {
			report.Tallies = append(report.Tallies, &pb.ReportRequest_WorkerTally{Worker: key(fmt.Sprint("w", 80*i+worker)), Tally: &pb.Tally{Tickets: 5, Value: 625}})
		}
		report.Sequence = 1 + sequence
		w.must(gateway(name), report)
	}
}
