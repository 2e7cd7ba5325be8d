package e2e

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

func TestAnOperatorListsAndReplaysItsConviction(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Workers: 1, Rules: money.DefaultRules()})
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	n.impersonate(n.Workers[0], func(cfg *worker.Config) { cfg.Engine = wrongEngine{honest, new(atomic.Int64)} })
	b := n.broadcaster("news", n.Gateways[0])
	b.push(b.next())
	eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })

	own := []string{"--operator", "operator-1", "--key", n.OperatorKey("operator-1")}
	var listed struct {
		Convictions []struct {
			ID        string
			Time      time.Time
			HeldUntil time.Time  `json:"held_until"`
			Wrong     proof.Hash `json:"worker_output"`
			Right     proof.Hash `json:"referee_output"`
		}
	}
	n.tombola(append([]string{"conviction", "list", "--json"}, own...)...).into(&listed)
	c := listed.Convictions[0]
	require.WithinDuration(t, time.Now(), c.Time, 5*time.Minute)
	require.WithinDuration(t, c.Time.Add(7*24*time.Hour), c.HeldUntil, 5*time.Minute)
	require.Regexp(t, `held until \d{4}-\d\d-\d\d `, n.tombola(append([]string{"conviction", "list"}, own...)...).ok())

	dir := t.TempDir()
	saved := func(name string) proof.Hash {
		data, _ := os.ReadFile(filepath.Join(dir, name))
		return proof.Sum(data)
	}
	replay := append([]string{"conviction", "replay", c.ID, "--save", dir}, own...)
	eventually(t, "the evidence to reach the ledger", func() bool {
		n.tombola(replay...)
		return saved("worker.ts") == c.Wrong && saved("referee.ts") == c.Right
	})
	for _, node := range n.Ledgers { // One that has yet to hear of the conviction is sent the evidence again.
		eventually(t, "the evidence to reach "+node.Name, func() bool {
			parts, _ := filepath.Glob(filepath.Join(node.DataDir(), "evidence", c.ID+".*"))
			return len(parts) == 3
		})
	}
	n.Ledgers[0].Kill()
	n.Referees[0].Kill()
	require.Contains(t, n.tombola(replay...).ok(), "agrees with the referee")
	require.Equal(t, c.Right, saved("replay.ts"))

	n.tombola("operator", "create", "rival").ok()
	n.tombola("conviction", "replay", c.ID, "--operator", "rival", "--key", n.OperatorKey("rival")).fails(1, "no conviction")
	n.tombola("conviction", "overturn", c.ID).ok()
	n.tombola(replay...).fails(1, "kept only while a bond is held")
}

func TestAnOperatorsStatementAccountsForEveryTicket(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Workers: 1})
	b := n.broadcaster("news", n.Gateways[0])
	for range 24 { // These use up several books, so the worker is sure to win some.
		b.push(b.next())
	}
	// A worker that dies with a job in hand leaves its tickets unanswered.
	n.Workers[0].Pause()
	issued := n.metric(n.Gateways[0], "issued_total")
	b.stream()
	eventually(t, "a job for the paused worker", func() bool { return n.metric(n.Gateways[0], "issued_total") > issued })
	n.Workers[0].Kill()

	var s manage.Statement
	statement := []string{"operator", "statement", "operator-1", "--key", n.OperatorKey("operator-1")}
	eventually(t, "the statement to agree with the gateway", func() bool {
		n.tombola(append(statement, "--json")...).into(&s)
		issued, voided := n.metric(n.Gateways[0], "issued_total"), n.metric(n.Gateways[0], "voided_total")
		return s.Won > 0 && voided > 0 && int(s.Total.Issued) == issued && int(s.Total.Expected) == issued-voided
	})
	require.Equal(t, s.Won, s.Total.Won)
	require.EqualValues(t, s.Won, s.Total.Expected+s.Total.Luck)

	n.tombola("operator", "withdraw", "operator-1", "--amount", "123", "--id", "payout").ok()
	text := n.tombola(statement...).ok()
	require.Regexp(t, `\n(unanswered|cancelled) +\d+ +\d+ `, text)
	require.Regexp(t, `\d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC +123 +A withdrawal`, text)
}
