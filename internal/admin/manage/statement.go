package manage

import (
	"context"
	"encoding/hex"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A Statement accounts for all of an operator's money so far: funded + won = balance + bonded + unlocking + withdrawn + forfeited.
type Statement struct {
	Operator  string     `json:"operator"`
	Funded    uint64     `json:"funded"`
	Won       uint64     `json:"won"`
	Balance   uint64     `json:"balance"`
	Bonded    uint64     `json:"bonded"`
	Unlocking uint64     `json:"unlocking"`
	Withdrawn uint64     `json:"withdrawn"`
	Forfeited uint64     `json:"forfeited" doc:"The bonds of convicted workers."`
	Workers   []Earnings `json:"workers"`
}

// Earnings are one worker's part.
type Earnings struct {
	Key  string `json:"key"`
	Rate uint32 `json:"rate"`
	Bond uint64 `json:"bond"`
	Won  uint64 `json:"won"`
}

// Statement needs the operator's key or the admin's.
func (c Client) Statement(ctx context.Context, operator string) (Statement, error) {
	reply, err := c.GetOperator(ctx, &pb.GetOperatorRequest{Operator: operator})
	if err != nil {
		return Statement{}, err
	}
	o := reply.Operator
	s := Statement{Operator: o.Name, Funded: o.Funded, Balance: o.Balance, Unlocking: o.Unlocking, Withdrawn: o.Withdrawn, Workers: []Earnings{}}
	for _, w := range reply.Workers {
		s.Won, s.Bonded = s.Won+w.Won, s.Bonded+w.Bond
		s.Workers = append(s.Workers, Earnings{hex.EncodeToString(w.Key), w.Rate, w.Bond, w.Won})
	}
	s.Forfeited = s.Funded + s.Won - s.Balance - s.Bonded - s.Unlocking - s.Withdrawn // Money leaves an operator in no other way.
	return s, nil
}
