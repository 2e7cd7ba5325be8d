package money

import (
	"slices"
	"strings"
	"unicode"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
)

// checkIDShows refuses a new request id that may look like another, since a repeat under it would move money again.
// It is no rule of the log, which can have such ids from earlier releases.
func (s *common) checkIDShows(cmd *moneyv1.Command) error {
	r, record := transferOf(cmd)
	if r == nil {
		return nil
	}
	id := r.GetRequestId()
	shows := id == strings.TrimSpace(id) && !strings.ContainsFunc(id, func(c rune) bool { return !unicode.IsPrint(c) })
	hasID := func(way direction) bool { return withID(s.transfers[string(way)+record], fingerprint(r)) != nil }
	if shows || slices.ContainsFunc([]direction{inward, outward, reviewed}, hasID) || withID(s.requests[string(cmd.Caller.GetKey())+record], fingerprint(r)) != nil {
		return nil
	}
	return Refuse(Invalid, "the id %.200q has a character that does not show, such as a line end or a byte order mark; take that out of this id, and leave those that were accepted", id)
}

// transferOf returns a command's request and the record that keeps its id, if it moves money.
func transferOf(cmd *moneyv1.Command) (_ request, record string) {
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_FundAccount:
		return c.FundAccount, accountScope + c.FundAccount.Account
	case *moneyv1.Command_WithdrawFunds:
		return c.WithdrawFunds, accountScope + c.WithdrawFunds.Account
	case *moneyv1.Command_ReviewRefunds:
		return c.ReviewRefunds, accountScope + c.ReviewRefunds.Account
	case *moneyv1.Command_FundOperator:
		return c.FundOperator, operatorScope + c.FundOperator.Operator
	case *moneyv1.Command_WithdrawEarnings:
		return c.WithdrawEarnings, operatorScope + c.WithdrawEarnings.Operator
	case *moneyv1.Command_UpdateFund:
		return c.UpdateFund, fundScope
	}
	return nil, ""
}
