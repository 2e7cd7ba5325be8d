package manage

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// An Operator runs workers. Its statement has the rest.
type Operator struct {
	Name          string `json:"name"`
	ActiveWorkers uint32 `json:"active_workers"`
	Balance       uint64 `json:"balance"`
	Unlocking     uint64 `json:"unlocking" doc:"The sum of its withdrawals that are waiting."`
	Withdrawn     uint64 `json:"withdrawn" doc:"The sum of all that have unlocked, which is what it should have been paid."`
}

// Operators is one page of them.
type Operators struct {
	Operators []Operator `json:"operators"`
	Next      string     `json:"next,omitempty" doc:"The after of the next page, if there is one."`
}

// Operators needs the admin's key.
func (c Client) Operators(ctx context.Context, page Page) (Operators, error) {
	listed, err := c.ListOperators(ctx, &pb.ListOperatorsRequest{After: page.After, Limit: page.Limit})
	result := Operators{Operators: []Operator{}, Next: listed.GetNext()}
	for i, o := range listed.GetOperators() {
		result.Operators = append(result.Operators, Operator{o.Name, listed.ActiveWorkers[i], o.Balance, o.Unlocking, o.Withdrawn})
	}
	return result, err
}
