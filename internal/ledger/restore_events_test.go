package ledger_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/restore"
	"github.com/tombola-live/tombola/internal/raft"
)

func TestARestoreKeepsAnEventUntilTheWebhookHasTakenIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	restored := func() map[outbox.Notice]bool {
		groups := playlink.NewServer(n.public)
		out := must(restore.Run(restore.Request{FS: vfs.Default, Network: n.secret.Signer, Paths: []string{n.path(n.leader().Name + "/archive")}}))
		require.NoError(t, raft.ReplayBackup(out.Backup, n.public.Key, func(int) []raft.Machine {
			return append([]raft.Machine{money.New()}, cell.New().Share(groups.Machines())...)
		}))
		return groups.WaitingNotices()
	}
	gateway := playlink.NewClient(n.public, n.gateway.Identity)
	go func() { _ = gateway.Run(n.ctx) }()
	events := gateway.Outbox(0)
	n.until(func() bool {
		return gateway.Report(n.ctx, "a-recording", outbox.Report{Turn: outbox.RecordingReady}) == nil
	})
	n.until(func() bool { return len(restored()) == 1 })
	for notice := range restored() {
		require.Equal(t, []any{"a-recording", outbox.RecordingReady}, []any{notice.Subject, notice.Turn})
		taken := outbox.Round{Answers: []outbox.Answer{{Number: notice.Number, Taken: true}}}
		n.until(func() bool { return second(events.Collect(n.ctx, taken)) == nil })
	}
	n.until(func() bool { return len(restored()) == 0 })
}
