package ledger

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func (s *service) GetFund(ctx context.Context, _ *pb.GetFundRequest) (*pb.GetFundResponse, error) {
	return current(ctx, s, s.machine.Fund)
}

func (s *service) UpdateFund(ctx context.Context, r *pb.UpdateFundRequest) (*pb.Fund, error) {
	return change[*pb.Fund](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_UpdateFund{UpdateFund: r}})
}

func (s *service) ReviewRefunds(ctx context.Context, r *pb.ReviewRefundsRequest) (*pb.Account, error) {
	return change[*pb.Account](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_ReviewRefunds{ReviewRefunds: r}})
}

var (
	fundBalanceGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_ledger_fund_balance", Help: "The money in the network's fund.",
	})
	fundOwedGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_ledger_fund_owed", Help: "Refunds that wait for money in the fund, or for staff's approval.",
	})
	fundUnapprovedGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_ledger_fund_unapproved", Help: "Those of them that wait for approval.",
	})
	arrearsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_ledger_arrears", Help: "What dry accounts owe workers for results that were handed in late.",
	})
)

func gaugeFund(f *pb.Fund) {
	fundBalanceGauge.Set(float64(f.Balance))
	fundOwedGauge.Set(float64(f.Owed))
	fundUnapprovedGauge.Set(float64(f.Unapproved))
	arrearsGauge.Set(float64(f.Arrears))
}
