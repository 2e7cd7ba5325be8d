package status

import (
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// restoreState is what staff have yet to end after a restore of the ledger.
type restoreState struct {
	paused, withdrawalsHeld bool
	// backupUnixMs is 0 if the ledger was restored before version 8.
	backupUnixMs int64
}

func restoreStateOf(state *tombolav1.InspectResponse) restoreState {
	return restoreState{state.Paused, state.WithdrawalsHeld, state.BackupUnixMs}
}

func (s *Summary) diagnoseRestore() {
	cause := "the ledger was restored from a backup"
	if ms := s.restore.backupUnixMs; ms != 0 {
		cause += " of " + time.UnixMilli(ms).UTC().Format(time.RFC3339)
	}
	if s.restore.paused {
		s.alert(Down, "", "The network is paused, because "+cause+".", "No channel can broadcast. Withdrawals are held.",
			"Check that no newer archive exists, enter again what `tombola ledger restore` has listed, and run `tombola ledger resume`. That frees no money.")
	} else if s.restore.withdrawalsHeld {
		s.alert(AtRisk, "", "Withdrawals are held, because "+cause+".", "Nobody can take money out.",
			"Once you are sure that no newer archive exists, run `tombola ledger release`.")
	}
}
