package webhook

import (
	"context"
	"hash/crc32"
	"net/url"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const payoutsEvery = 5 * time.Second

// PostPayouts takes the events of unlocked withdrawals from the money group to the webhook, until ctx ends.
func (e *Events) PostPayouts(ctx context.Context, money tombolav1connect.PayoutServiceClient) {
	var refused bool
	defer func() { e.setRefused(&refused, false) }()
	request := new(v1.CollectPayoutsRequest)
	for pause := payoutsEvery; e.endpoint.URL != "" && pace.Sleep(ctx, pause); {
		got, err := money.CollectPayouts(ctx, request)
		if pause = payoutsEvery; err != nil {
			continue // The answers go again.
		}
		request = &v1.CollectPayoutsRequest{Answers: e.deliverPayouts(ctx, got.Payouts)}
		taken := 0
		for _, a := range request.Answers {
			if a.Taken {
				taken++
			}
		}
		e.setRefused(&refused, refused && got.Refused || taken < len(request.Answers))
		if taken > 0 {
			pause = 0
		} else if refused {
			pause = collectEvery
		}
	}
}

func (e *Events) deliverPayouts(ctx context.Context, payouts []*v1.Payout) (answers []*v1.CollectPayoutsRequest_Answer) {
	replies := e.postEach(ctx, len(payouts), func(i int) Event {
		p := payouts[i]
		return e.describe(outbox.Notice{
			Turn: outbox.WithdrawalUnlocked, Subject: p.Account + p.Operator, Operator: p.Operator, WithdrawalID: p.WithdrawalId, Amount: p.Amount, Date: uint64(p.UnixMs),
		}, 0)
	})
	for i, a := range replies {
		answers = append(answers, &v1.CollectPayoutsRequest_Answer{Payout: payouts[i], Taken: a.err == nil, WaitMs: uint32(a.wait.Milliseconds())})
	}
	return answers
}

// Payouts is the money group's list of the withdrawals that have lately unlocked at version 8.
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
