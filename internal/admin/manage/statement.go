package manage

import (
	"context"
	"encoding/hex"
	"strings"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

const day = 24 * time.Hour

// A Statement accounts for all of an operator's money so far: funded + won + debt = balance + bonded + unlocking + withdrawn + forfeited.
type Statement struct {
	Operator  string     `json:"operator"`
	Time      time.Time  `json:"time,omitzero" doc:"That of the ledger's last round."`
	Funded    uint64     `json:"funded"`
	Won       uint64     `json:"won"`
	Balance   uint64     `json:"balance"`
	Bonded    uint64     `json:"bonded"`
	Unlocking uint64     `json:"unlocking"`
	Withdrawn uint64     `json:"withdrawn"`
	Forfeited uint64     `json:"forfeited" doc:"The bonds of convicted workers."`
	Debt      uint64     `json:"debt,omitempty" doc:"What it took out before a restore that the restored ledger could not cover. It is taken from all that comes in."`
	Frozen    uint64     `json:"frozen,omitempty" doc:"What it withdrew before a restore that its restored funds do not cover yet. Until they do, it can spend nothing."`
	Workers   []Earnings `json:"workers"`

	Days  []Day `json:"days" doc:"The last 92 on which anything happened, oldest first."`
	Total Day   `json:"total" doc:"The sum of the days."`

	Unlocks         []Unlock `json:"unlocks" doc:"Withdrawals and retired workers' bonds that are waiting."`
	Payouts         []Payout `json:"payouts" doc:"The withdrawals that have unlocked in the last 92 days, oldest first."`
	WithdrawalsHeld bool     `json:"withdrawals_held" doc:"The ledger was restored, and nothing unlocks until staff release it."`
}

// Earnings are one worker's part.
type Earnings struct {
	Key       string    `json:"key"`
	Rate      uint32    `json:"rate"`
	Bond      uint64    `json:"bond"`
	Won       uint64    `json:"won"`
	HeldWins  uint64    `json:"held_wins" doc:"Prizes that it won while banned, which an overturn would pay."`
	HeldUntil time.Time `json:"held_until,omitzero" doc:"The earliest time at which its bond and held wins are forfeited."`
}

// A Day sets an operator's prizes against the worth of its tickets.
type Day struct {
	Date     string `json:"date,omitempty" doc:"In UTC."`
	Tickets  uint64 `json:"tickets" doc:"How many were issued to its workers."`
	Issued   uint64 `json:"issued" doc:"The sum of their prices."`
	Voids    []Void `json:"voids"`
	Expected int64  `json:"expected" doc:"Issued, less the voids."`
	Wins     uint64 `json:"wins"`
	Won      uint64 `json:"won"`
	Held     uint64 `json:"held" doc:"Prizes that convicts won."`
	Released uint64 `json:"released" doc:"Held prizes that an overturn paid. They are part of won."`
	Luck     int64  `json:"luck" doc:"won + held - released - expected. Tickets that are not drawn yet count against it."`

	Funded    uint64 `json:"funded"`
	Requested uint64 `json:"withdrawals_requested"`
	Withdrawn uint64 `json:"withdrawn"`
	Forfeited uint64 `json:"forfeited"`
}

// A Void sums up the tickets that were void for one cause.
type Void struct {
	Cause   string `json:"cause" enum:"cancelled,refused,unanswered,late,rejected,repriced,unspecified"`
	Tickets uint64 `json:"tickets"`
	Value   uint64 `json:"value"`
}

// An Unlock is money that is waiting out the unlock period.
type Unlock struct {
	Time   time.Time `json:"time,omitzero" doc:"The earliest at which it ends. Rounds stop while the ledger does."`
	Amount uint64    `json:"amount"`
	Worker string    `json:"worker,omitempty" doc:"Set for a bond, which goes to the balance."`
	ID     string    `json:"id,omitempty" doc:"Set for a withdrawal: the id that the operator gave it."`
}

// A Payout is a withdrawal that has unlocked, and that staff should pay.
type Payout struct {
	ID     string    `json:"id" doc:"The id that the operator gave it. The event withdrawal.unlocked has it too."`
	Time   time.Time `json:"time"`
	Amount uint64    `json:"amount"`
}

// RoundTime returns when a round was, or will be at the earliest, given the date of another. Without that it returns the zero time.
func RoundTime(rules *pb.Rules, dated uint64, unixMs int64, round uint64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs + int64(round-dated)*int64(rules.GetRoundMs())).UTC().Truncate(time.Second)
}

// Statement needs the operator's key or the admin's.
func (c Client) Statement(ctx context.Context, operator string) (Statement, error) {
	reply, err := c.GetOperator(ctx, &pb.GetOperatorRequest{Operator: operator})
	if err != nil {
		return Statement{}, err
	}
	o, at := reply.Operator, func(round uint64) time.Time { return RoundTime(reply.Rules, reply.Round, reply.RoundUnixMs, round) }
	s := Statement{
		Operator: o.Name, Time: at(reply.Round), Funded: o.Funded, Balance: o.Balance, Unlocking: o.Unlocking, Withdrawn: o.Withdrawn, Debt: o.Debt, Frozen: o.Frozen,
		Workers: []Earnings{}, Days: []Day{}, Unlocks: []Unlock{}, Payouts: []Payout{}, WithdrawalsHeld: reply.WithdrawalsHeld,
	}
	for _, w := range reply.Workers {
		s.Won, s.Bonded = s.Won+w.Won, s.Bonded+w.Bond
		earnings := Earnings{Key: hex.EncodeToString(w.Key), Rate: w.Rate, Bond: w.Bond, Won: w.Won, HeldWins: w.HeldWins}
		if w.HeldUntil > 0 {
			earnings.HeldUntil = at(w.HeldUntil)
		}
		s.Workers = append(s.Workers, earnings)
	}
	s.Forfeited = s.Funded + s.Won + s.Debt - s.Balance - s.Bonded - s.Unlocking - s.Withdrawn // Money leaves an operator in no other way.
	for _, u := range reply.Unlocking {
		s.Unlocks = append(s.Unlocks, Unlock{at(u.Round), u.Amount, hex.EncodeToString(u.Worker), u.WithdrawalId})
	}
	for _, p := range reply.Payouts {
		s.Payouts = append(s.Payouts, Payout{p.WithdrawalId, time.UnixMilli(p.UnixMs).UTC(), p.Amount})
	}
	for _, d := range reply.Days {
		described := sumDays(d)
		described.Date = time.UnixMilli(int64(d.Day) * day.Milliseconds()).UTC().Format(time.DateOnly)
		s.Days = append(s.Days, described)
	}
	s.Total = sumDays(reply.Days...)
	return s, nil
}

func sumDays(days ...*pb.Day) Day {
	sum, tally := Day{Voids: []Void{}}, &pb.Tally{}
	for _, d := range days {
		money.AddTally(tally, d.Tally)
		sum.Wins, sum.Won, sum.Held, sum.Released = sum.Wins+d.Wins, sum.Won+d.Won, sum.Held+d.Held, sum.Released+d.Released
		sum.Funded, sum.Requested = sum.Funded+d.Funded, sum.Requested+d.Requested
		sum.Withdrawn, sum.Forfeited = sum.Withdrawn+d.Withdrawn, sum.Forfeited+d.Forfeited
	}
	sum.Tickets, sum.Issued, sum.Expected = tally.Tickets, tally.Value, int64(tally.Value)
	for _, v := range tally.Voids {
		sum.Voids = append(sum.Voids, Void{strings.ToLower(strings.TrimPrefix(v.Cause.String(), "CAUSE_")), v.Tickets, v.Value})
		sum.Expected -= int64(v.Value)
	}
	sum.Luck = int64(sum.Won+sum.Held-sum.Released) - sum.Expected
	return sum
}
