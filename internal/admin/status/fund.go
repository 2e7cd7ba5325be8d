package status

import (
	"fmt"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// Fund is the network's fund, which repays accounts what they paid for its trouble.
type Fund struct {
	Balance uint64 `json:"fund_balance"`
	Repaid  uint64 `json:"repaid"`
	Owed    uint64 `json:"owed"`
	// Unapproved is the part of Owed that waits for staff. The rest waits for money.
	Unapproved uint64 `json:"unapproved"`
}

func fundOf(f *tombolav1.Fund) Fund {
	return Fund{Balance: f.GetBalance(), Repaid: f.GetRepaid(), Owed: f.GetOwed(), Unapproved: f.GetUnapproved()}
}

// diagnoseFund says nothing of refunds that wait for approval. Any slow worker can leave some, and no safeguard is missing.
func (s *Summary) diagnoseFund() {
	if lacking := s.Totals.Owed - s.Totals.Unapproved; lacking > 0 {
		s.alert(AtRisk, "accounts", fmt.Sprintf("The network's fund is empty, and owes accounts %d.", lacking),
			"They have paid for the network's trouble, and can run dry sooner. Nothing stops.", "Fill it with `tombola fund add`.")
	}
}
