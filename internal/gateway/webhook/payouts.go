package webhook

import (
	"context"
	"hash/crc32"
	"net/url"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const payoutsEvery = 5 * time.Second

// Payouts is the money group's list of the withdrawals that have lately unlocked.
type Payouts interface {
	ListPayouts(context.Context, *v1.ListPayoutsRequest) (*v1.ListPayoutsResponse, error)
}

// ReportPayouts has an event made of each, until ctx ends. Every gateway reports all of them, and a playlist group takes each once.
func (e *Events) ReportPayouts(ctx context.Context, money Payouts, ledger Ledger) {
	if e.endpoint.URL == "" {
		return
	}
	var reported uint64
	pace.Repeat(ctx, payoutsEvery, func() {
		ctx, cancel := context.WithTimeout(ctx, payoutsEvery)
		defer cancel()
		listed, _ := money.ListPayouts(ctx, &v1.ListPayoutsRequest{AfterSerial: reported}) // The next turn asks again.
		for _, p := range listed.GetPayouts() {
			report := outbox.Report{
				Turn: outbox.WithdrawalUnlocked, Operator: p.Operator, WithdrawalID: p.WithdrawalId, Amount: p.Amount,
				Times: crc32.ChecksumIEEE([]byte(p.Operator + "/" + p.WithdrawalId)), // It tells this report from the holder's others.
			}
			if ledger.Report(ctx, p.Account+p.Operator, report) != nil {
				return
			}
			reported = p.Serial
		}
	})
}

// describePayout gives the event an id that a restore does not change, since the withdrawal must be paid only once.
func describePayout(event Event, n outbox.Notice) Event {
	holder := "operator"
	if event.Operator = n.Operator; n.Operator == "" {
		holder, event.Account = "account", n.Subject
	}
	event.Withdrawal, event.Amount = n.WithdrawalID, n.Amount
	event.ID = event.Type + "/" + holder + "/" + n.Subject + "/" + url.PathEscape(n.WithdrawalID) // It is also a header.
	return event
}
