package manage

import (
	"cmp"
	"context"
	"encoding/hex"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// An Account is one as users see it.
type Account struct {
	Name       string `json:"name"`
	State      string `json:"state" enum:"active,suspended,deleted"`
	Owner      string `json:"owner" doc:"The owner's public key."`
	RateCap    uint32 `json:"rate_cap"`
	Deposit    uint64 `json:"deposit"`
	Reserve    uint64 `json:"reserve"`
	Escrow     uint64 `json:"escrow"`
	Unlocking  uint64 `json:"unlocking"`
	Funded     uint64 `json:"funded"`
	Paid       uint64 `json:"paid"`
	Refunded   uint64 `json:"refunded"`
	Repaid     uint64 `json:"repaid" doc:"Prizes that paid for nothing listed, which the network's fund has given back."`
	Owed       uint64 `json:"owed" doc:"Such prizes that it has yet to give back. They cannot be spent."`
	Unapproved uint64 `json:"unapproved" doc:"The part of owed that waits for staff's approval."`
	Denied     uint64 `json:"denied" doc:"Refunds that staff have denied."`
	Trusted    bool   `json:"trusted" doc:"Its refunds need no approval."`
	Advanced   uint64 `json:"advanced" doc:"What the fund lent it, while it was dry, for results that were handed in late. It is taken from its next deposit."`
	Arrears    uint64 `json:"arrears" doc:"What it owes workers for such results, where the fund lent nothing. It is paid from its next money, or once staff approve."`

	PledgesSold uint64 `json:"pledges_sold" doc:"What the fund paid for void tickets that were pledged for advances."`
	PledgesWon  uint64 `json:"pledges_won" doc:"The prizes that those tickets won for the fund."`

	Withdrawn uint64          `json:"withdrawn"`
	Debt      uint64          `json:"debt,omitempty" doc:"What it spent before a restore that the restored ledger could not cover. It is taken from all that comes in."`
	Frozen    uint64          `json:"frozen,omitempty" doc:"What it withdrew before a restore that its restored funds do not cover yet. Until they do, it can spend nothing."`
	Limits    AccountLimits   `json:"limits" doc:"What a new channel starts with, unless staff create it. Staff tighten them by limiting any of its channels."`
	Defaults  AccountDefaults `json:"defaults"`

	FormerOwners []FormerOwner `json:"former_owners,omitempty" doc:"The keys that staff have replaced, the oldest first."`
}

// A FormerOwner is the record of one change of an account's owner.
type FormerOwner struct {
	Key        string    `json:"key"`
	Replaced   time.Time `json:"replaced"`
	ReplacedBy string    `json:"replaced_by" doc:"The admin's public key."`
	Reason     string    `json:"reason"`
}

// DescribeFormerOwners is for an account's or an operator's.
func DescribeFormerOwners(owners []*pb.FormerOwner) (described []FormerOwner) {
	for _, o := range owners {
		replaced := time.UnixMilli(o.ReplacedUnixMs).UTC().Truncate(time.Second)
		described = append(described, FormerOwner{hex.EncodeToString(o.Key), replaced, hex.EncodeToString(o.ReplacedBy), o.Reason})
	}
	return described
}

// AccountLimits are the most that an owner may give a new channel. A cap of 0 is none.
type AccountLimits struct {
	Priority     int32  `json:"priority"`
	MaxPixels    uint32 `json:"max_pixels"`
	MaxFrameRate uint32 `json:"max_frame_rate"`
	MaxKbps      uint32 `json:"max_kbps"`
}

// AccountDefaults are the settings of a new channel whose request does not name them. Channels that exist keep theirs.
type AccountDefaults struct {
	OnDemand bool `json:"on_demand" doc:"Whether a new channel has that setting, unless its request names it."`
}

// DescribeAccount takes the results of any call that returns an account.
func DescribeAccount(a *pb.Account, err error) (Account, error) {
	if err != nil {
		return Account{}, err
	}
	return describeAccount(a), nil
}

func describeAccount(a *pb.Account) Account {
	r := Account{
		Name: a.Name, State: "active", Owner: hex.EncodeToString(a.Owner), RateCap: a.RateCap,
		Deposit: a.Deposit, Reserve: a.Reserve, Escrow: a.Escrow, Unlocking: a.Unlocking,
		Funded: a.Funded, Paid: a.Paid, Refunded: a.Refunded, Withdrawn: a.Withdrawn, Debt: a.Debt, Frozen: a.Frozen,
		Repaid: a.Repaid, Owed: a.Owed, Unapproved: a.Unapproved, Denied: a.Denied, Trusted: a.Trusted, Advanced: a.Advanced,
		PledgesSold: a.PledgesSold, PledgesWon: a.PledgesWon, Arrears: a.Arrears, Defaults: AccountDefaults{a.OnDemandDefault},
		Limits: AccountLimits{a.Limits.GetPriority(), a.Limits.GetMaxPixels(), a.Limits.GetMaxFrameRate(), a.Limits.GetMaxKbps()},
	}
	r.FormerOwners = append(r.FormerOwners, DescribeFormerOwners(a.FormerOwners)...)
	if a.Deleted {
		r.State = "deleted"
	} else if a.Suspended {
		r.State = "suspended"
	}
	return r
}

// Accounts is one page of them.
type Accounts struct {
	Accounts []Account `json:"accounts"`
	Next     string    `json:"next,omitempty" doc:"The after of the next page, if there is one."`
}

// Accounts lists those that are not deleted. It needs the admin's key.
func (c Client) Accounts(ctx context.Context, page Page) (Accounts, error) {
	const accountsPerRead = 10_000
	for result := (Accounts{Accounts: []Account{}, Next: page.After}); ; {
		listed, err := c.ListAccounts(ctx, &pb.ListAccountsRequest{After: result.Next, Limit: cmp.Or(page.Limit, accountsPerRead)})
		for _, a := range listed.GetAccounts() {
			result.Accounts = append(result.Accounts, describeAccount(a))
		}
		if result.Next = listed.GetNext(); result.Next == "" || page.Limit > 0 {
			return result, err
		}
	}
}
