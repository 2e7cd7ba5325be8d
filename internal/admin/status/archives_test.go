package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestAlertsSayWhenNoArchiveWouldRestoreTheLedger(t *testing.T) {
	type archive = tombolav1.GetNodeResponse_Archive
	const old = 3 * 3600
	for want, archives := range map[string][]*archive{
		"":                                      {{SharesDisk: true}, {BackupAgeSeconds: old}, nil},
		"on a second disk":                      {{SharesDisk: true}, {SharesDisk: true}, nil},
		"has made a backup in the last two":     {{BackupAgeSeconds: old}, {BackupAgeSeconds: old}, nil},
		"cannot write its archive: it is full.": {{Failure: "it is full"}, {}, {}},
	} {
		s := &Summary{}
		for _, a := range archives {
			s.Ledgers = append(s.Ledgers, ledgerNode(&tombolav1.Member{Name: "node"}, &tombolav1.GetNodeResponse{Archive: a}))
		}
		if s.diagnoseArchives(); want == "" {
			require.Empty(t, s.Alerts)
			continue
		}
		require.Len(t, s.Alerts, 1, want)
		require.Contains(t, s.Alerts[0].What, want)
	}
}

func TestAnAlertNamesWhoIsFrozen(t *testing.T) {
	s := &Summary{frozen: frozenIn(&tombolav1.InspectResponse{
		Accounts: []*tombolav1.Account{{Name: "acme", Frozen: 1}, {Name: "beta"}}, Operators: []*tombolav1.Operator{{Name: "north", Frozen: 1}},
	})}
	s.diagnoseFrozen()
	require.Contains(t, s.Alerts[0].What, "account acme and operator north are frozen")
}
