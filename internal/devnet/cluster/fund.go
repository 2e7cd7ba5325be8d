package cluster

import (
	"context"
	"fmt"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// FillFund gives the network's fund its first money. A repeated call changes nothing.
func (c *Cluster) FillFund(ctx context.Context, amount uint64) error {
	if amount == 0 {
		return nil
	}
	if _, err := c.Admin.UpdateFund(ctx, &tombolav1.UpdateFundRequest{RequestId: "open/fund", Add: amount}); err != nil {
		return fmt.Errorf("fill the network's fund: %w", err)
	}
	return nil
}
