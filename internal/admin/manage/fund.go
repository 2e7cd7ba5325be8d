package manage

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A Fund is the network's: funded + forfeits = balance + repaid + advanced + withdrawn.
type Fund struct {
	Balance    uint64     `json:"balance"`
	Funded     uint64     `json:"funded"`
	Withdrawn  uint64     `json:"withdrawn"`
	Forfeits   uint64     `json:"forfeits" doc:"Its shares of convicts' bonds."`
	Repaid     uint64     `json:"repaid"`
	Owed       uint64     `json:"owed" doc:"Refunds that wait for money in the fund, or for staff's approval."`
	Unapproved uint64     `json:"unapproved" doc:"The part of owed that waits for approval."`
	Denied     uint64     `json:"denied"`
	Advanced   uint64     `json:"advanced" doc:"Lent to dry accounts, to pay for results that were handed in late."`
	Arrears    uint64     `json:"arrears" doc:"What dry accounts owe workers for such results, where the fund lent nothing."`
	Limits     FundLimits `json:"limits" doc:"What an account gets without approval, unless it is trusted."`

	PledgesSold uint64 `json:"pledges_sold" doc:"What the fund paid for void tickets that were pledged for advances."`
	PledgesWon  uint64 `json:"pledges_won" doc:"The prizes that those tickets won for the fund."`
}

// FundLimits are as in the ledger's FundLimits. A change names only those that it sets.
type FundLimits struct {
	MaxRate      *uint32 `json:"max_rate,omitempty" maximum:"4294967295" doc:"A prize is repaid as if its worker had asked at most this rate." help:"Repay a prize as if its worker had asked at most this rate." placeholder:"N"`
	SharePercent *uint32 `json:"share_percent,omitempty" maximum:"100" doc:"An account's refunds may reach this share of its charges, plus the allowance." help:"Let an account's refunds reach this share of its charges, plus the allowance." placeholder:"N"`
	Allowance    *uint64 `json:"allowance,omitempty" maximum:"4611686018427387904" help:"The refunds that an account may have beyond its share." placeholder:"N"`
}

// Record returns the limits as the ledger takes them.
func (l FundLimits) Record() *pb.FundLimits {
	return &pb.FundLimits{MaxRate: l.MaxRate, SharePercent: l.SharePercent, Allowance: l.Allowance}
}

// DescribeFund takes the results of any call that returns the fund.
func DescribeFund(f *pb.Fund, err error) (Fund, error) {
	if err != nil {
		return Fund{}, err
	}
	l := f.Limits
	return Fund{
		Balance: f.Balance, Funded: f.Funded, Withdrawn: f.Withdrawn, Forfeits: f.Forfeits, Repaid: f.Repaid,
		Owed: f.Owed, Unapproved: f.Unapproved, Denied: f.Denied, Advanced: f.Advanced, PledgesSold: f.PledgesSold, PledgesWon: f.PledgesWon,
		Arrears: f.Arrears, Limits: FundLimits{l.MaxRate, l.SharePercent, l.Allowance},
	}, nil
}

// A FundStatement is the fund, with the accounts that it has business with.
type FundStatement struct {
	Fund
	Accounts []Account `json:"accounts" doc:"Those that are owed anything, or have an advance or arrears, at most 1,000, the most owed first."`
}

// FundStatement needs the admin's key.
func (c Client) FundStatement(ctx context.Context) (FundStatement, error) {
	reply, err := c.GetFund(ctx, &pb.GetFundRequest{})
	fund, err := DescribeFund(reply.GetFund(), err)
	statement := FundStatement{fund, []Account{}}
	for _, a := range reply.GetAccounts() {
		statement.Accounts = append(statement.Accounts, describeAccount(a))
	}
	return statement, err
}
