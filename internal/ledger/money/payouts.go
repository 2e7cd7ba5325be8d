package money

import (
	"maps"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

const (
	// maxPayouts is for the statements of the whole ledger, within keptDays.
	maxPayouts = 50_000
	// AnnouncedFor is how long a payout waits for a gateway that has a webhook.
	AnnouncedFor   = 24 * time.Hour
	payoutsPerPage = 1000
)

// notePayout keeps a withdrawal that has unlocked. Neither the list nor its records change in place.
func (s *funds) notePayout(id string, u *moneyv1.Unlock) {
	if !s.since(version.V8) {
		return
	}
	paid := &pb.Payout{Serial: 1, Account: u.GetAccount(), Operator: u.GetOperator(), WithdrawalId: id, Amount: u.Amount, UnixMs: s.now}
	if len(s.payouts) > 0 {
		paid.Serial += s.payouts[len(s.payouts)-1].Serial
	}
	for len(s.payouts) >= maxPayouts || len(s.payouts) > 0 && s.now-s.payouts[0].UnixMs > (keptDays*24*time.Hour).Milliseconds() {
		s.payouts = s.payouts[1:]
	}
	s.payouts = append(s.payouts, paid)
	if s.since(version.V9) {
		paid.Round, s.unannounced = s.round, append(s.unannounced, paid)
	}
}

func (s *funds) payoutsTo(operator string) (paid []*pb.Payout) {
	for _, p := range s.payouts {
		if p.Operator == operator {
			paid = append(paid, p)
		}
	}
	return paid
}

// Payouts returns the next of those from before version 9 that are still announced.
func (m *Machine) Payouts(r *pb.ListPayoutsRequest) (*pb.ListPayoutsResponse, error) {
	return read(m, func() (*pb.ListPayoutsResponse, error) {
		first, _ := slices.BinarySearchFunc(m.funds.payouts, r.AfterSerial+1, bySerial)
		reply := &pb.ListPayoutsResponse{}
		for _, p := range m.funds.payouts[first:] {
			if p.Round > 0 || len(reply.Payouts) == payoutsPerPage {
				break
			} else if m.roundUnixMs-p.UnixMs < AnnouncedFor.Milliseconds() {
				reply.Payouts = append(reply.Payouts, p)
			}
		}
		return reply, nil
	})
}

// Operators returns a page of them.
func (m *Machine) Operators(r *pb.ListOperatorsRequest) (*pb.ListOperatorsResponse, error) {
	return read(m, func() (*pb.ListOperatorsResponse, error) {
		reply := &pb.ListOperatorsResponse{}
		reply.Operators, reply.Next, _ = page(sortedAfter(maps.Keys(m.funds.operators), r.After), paging{limit: r.Limit}, func(name string) (*pb.Operator, bool) {
			return m.funds.operators[name].Operator, true
		})
		for _, o := range reply.Operators {
			var active uint32
			for _, w := range m.funds.operators[o.Name].workers {
				if w.Standing == pb.Worker_STANDING_ACTIVE {
					active++
				}
			}
			reply.ActiveWorkers = append(reply.ActiveWorkers, active)
		}
		return reply, nil
	})
}
