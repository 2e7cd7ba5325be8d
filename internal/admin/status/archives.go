package status

import (
	"fmt"
	"slices"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// An Archive is the folder from which a ledger node's state can be restored.
type Archive struct {
	// SharesDisk says that losing the node's disk would lose it too.
	SharesDisk       bool   `json:"shares_disk"`
	BackupAgeSeconds uint64 `json:"backup_age_seconds"`
	// Failure is why it cannot be written, or empty.
	Failure string `json:"failure"`
}

// oldBackup is twice the time between two. deploy/alerts.yml has the same rule.
const oldBackup = 2 * time.Hour

func (a *Archive) backupAge() time.Duration { return time.Duration(a.BackupAgeSeconds) * time.Second }

func (a *Archive) describe() string {
	if a == nil {
		return "-"
	}
	return fmt.Sprintf("%.0f min ago", a.backupAge().Minutes())
}

func (s *Summary) diagnoseArchives() {
	s.diagnoseArchivesOf("ledger node", s.Ledgers)
	for _, c := range s.Cells {
		s.diagnoseArchivesOf(fmt.Sprint("node of cell ", c.Number), c.Nodes)
	}
}

func (s *Summary) diagnoseArchivesOf(kind string, nodes []LedgerNode) {
	var answered []*Archive
	for _, n := range nodes {
		if n.Archive == nil {
			continue
		}
		if answered = append(answered, n.Archive); n.Archive.Failure != "" {
			s.alert(AtRisk, "ledger", fmt.Sprintf("%s cannot write its archive: %s.", n.Name, n.Archive.Failure),
				"While it leads, staff's and customers' changes get errors, and no withdrawal unlocks.", "Mend or free the disk of `ledger.archive`. The node then goes on by itself.")
		}
	}
	if len(answered) == 0 {
		return
	}
	if !slices.ContainsFunc(answered, func(a *Archive) bool { return !a.SharesDisk }) {
		s.alert(AtRisk, "ledger", "No "+kind+" keeps its archive on a second disk.", "If the nodes' disks are lost, there is nothing to restore from.",
			"Set `ledger.archive` to a folder on another disk. If a tool copies the archive away, set `ledger.archive_may_share_disk`.")
	}
	if !slices.ContainsFunc(answered, func(a *Archive) bool { return a.backupAge() < oldBackup }) {
		s.alert(AtRisk, "ledger", "No "+kind+" has made a backup in the last two hours.", "A restore would be slow, and may not reach the present.",
			"Read the nodes' logs, and check the disk of `ledger.archive`.")
	}
}

func frozenIn(state *tombolav1.InspectResponse) (names []string) {
	for _, a := range state.Accounts {
		if a.Frozen > 0 {
			names = append(names, "account "+a.Name)
		}
	}
	for _, o := range state.Operators {
		if o.Frozen > 0 {
			names = append(names, "operator "+o.Name)
		}
	}
	return names
}

func (s *Summary) diagnoseFrozen() {
	if len(s.frozen) > 0 {
		s.alert(AtRisk, "", "Since a restore, "+are(s.frozen, "is", "are")+" frozen: the funds do not cover an earlier withdrawal.",
			"A frozen account cannot broadcast or withdraw. A frozen operator cannot withdraw, or join a worker.", "Enter the missing fundings again, or fund the prizes that were lost.")
	}
}
