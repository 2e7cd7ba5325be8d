package api

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

type fundTransfer struct {
	ID     string `json:"id" minLength:"1" maxLength:"128" doc:"Your reference. A repeat with the same one moves nothing."`
	Amount uint64 `json:"amount" minimum:"1" maximum:"4611686018427387904"`
}

type refundReview struct {
	ID      string `json:"id" minLength:"1" maxLength:"128" doc:"Your reference. A repeat with the same one changes nothing."`
	Approve uint64 `json:"approve,omitempty" maximum:"4611686018427387904" doc:"With deny, at most the account's unapproved. Any more is advanced for its arrears."`
	Deny    uint64 `json:"deny,omitempty" maximum:"4611686018427387904"`
	Trusted *bool  `json:"trusted,omitempty" doc:"The later refunds of a trusted account need no approval."`
}

func (s *Server) routeFund() {
	update := func(ctx context.Context, r *pb.UpdateFundRequest) (manage.Fund, error) {
		return manage.DescribeFund(s.admin.UpdateFund(ctx, r))
	}
	route(s, call{"getFund", "GET /v1/fund", ScopeRead, "Show the network's fund, and the accounts that it owes", 0},
		func(ctx context.Context, token Token, _ *struct{}) (manage.FundStatement, error) {
			if token.Account != "" {
				return manage.FundStatement{}, money.Refuse(money.Denied, "token %q reaches only account %q", token.Name, token.Account)
			}
			return s.admin.FundStatement(ctx)
		})
	route(s, call{"addToFund", "POST /v1/fund/add", ScopeMoney, "Add to the network's fund", 0},
		func(ctx context.Context, _ Token, in *body[fundTransfer]) (manage.Fund, error) {
			return update(ctx, &pb.UpdateFundRequest{RequestId: in.Body.ID, Add: in.Body.Amount})
		})
	route(s, call{"withdrawFromFund", "POST /v1/fund/withdraw", ScopeMoney, "Take money out of the network's fund", 0},
		func(ctx context.Context, _ Token, in *body[fundTransfer]) (manage.Fund, error) {
			return update(ctx, &pb.UpdateFundRequest{RequestId: in.Body.ID, Withdraw: in.Body.Amount})
		})
	route(s, call{"limitFund", "PATCH /v1/fund/limits", ScopeMoney, "Set what an account gets from the fund without approval", 0},
		func(ctx context.Context, _ Token, in *body[manage.FundLimits]) (manage.Fund, error) {
			return update(ctx, &pb.UpdateFundRequest{Limits: in.Body.Record()})
		})
	route(s, call{"reviewRefunds", "POST /v1/accounts/{name}/refunds", ScopeMoney, "Approve or deny an account's refunds, or trust it", 0},
		func(ctx context.Context, _ Token, in *namedBody[refundReview]) (manage.Account, error) {
			r := in.Body
			return manage.DescribeAccount(s.admin.ReviewRefunds(ctx, &pb.ReviewRefundsRequest{
				RequestId: r.ID, Account: in.Name, Approve: r.Approve, Deny: r.Deny, Trusted: r.Trusted,
			}))
		})
}
