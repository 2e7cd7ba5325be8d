package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

func TestOnlyAnIngestProcessThatStartsChangesItsRecord(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	process := n.party(proof.RoleIngest)
	join := func(host string, starting bool) (listed string) {
		must(process.JoinIngest(n.ctx, &pb.JoinIngestRequest{Ingest: &pb.Ingest{Name: "another", Host: host}, Replace: starting}))
		all := must(n.admin.Inspect(n.ctx, &pb.InspectRequest{})).Ingests
		require.Len(t, all, 1)
		require.Equal(t, process.Certificate.Name, all[0].Name)
		return all[0].Host
	}
	require.Equal(t, "old.test", join("old.test", false), "a restored ledger may lack it")
	require.Equal(t, "new.test", join("new.test", true))
	require.Equal(t, "new.test", join("old.test", false), "its predecessor still runs")
}

func TestASnapshotKeepsIngestProcesses(t *testing.T) {
	m, restored := money.New(), money.New()
	m.Apply(money.Encode(&moneyv1.Command{Change: &moneyv1.Command_Found{Found: money.DefaultRules()}}))
	m.Apply(money.Encode(&moneyv1.Command{Change: &moneyv1.Command_ListIngest{ListIngest: &pb.Ingest{Name: "one", Host: "one.test"}}}))
	require.NoError(t, restored.Restore(m.Snapshot()))
	require.Equal(t, "one.test", restored.Ingest("one").GetHost())
}
