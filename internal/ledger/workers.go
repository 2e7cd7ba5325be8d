package ledger

import (
	"context"
	"crypto/rand"
	"encoding/binary"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func (s *service) CreateOperator(ctx context.Context, r *pb.CreateOperatorRequest) (*pb.Operator, error) {
	return change[*pb.Operator](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_CreateOperator{CreateOperator: r}})
}

func (s *service) FundOperator(ctx context.Context, r *pb.FundOperatorRequest) (*pb.Operator, error) {
	return change[*pb.Operator](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_FundOperator{FundOperator: r}})
}

func (s *service) WithdrawEarnings(ctx context.Context, r *pb.WithdrawEarningsRequest) (*pb.Operator, error) {
	return change[*pb.Operator](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_WithdrawEarnings{WithdrawEarnings: r}})
}

func (s *service) SetOperatorKey(ctx context.Context, r *pb.SetOperatorKeyRequest) (*pb.Operator, error) {
	return change[*pb.Operator](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_SetOperatorKey{SetOperatorKey: r}})
}

func (s *service) GetOperator(ctx context.Context, r *pb.GetOperatorRequest) (*pb.GetOperatorResponse, error) {
	return current(ctx, s, func() (*pb.GetOperatorResponse, error) { return s.machine.Operator(callerOf(ctx), r.Operator) })
}

func (s *service) JoinWorker(ctx context.Context, r *pb.JoinWorkerRequest) (*pb.Worker, error) {
	key, err := proof.KeyFrom(r.Worker)
	if err != nil {
		return nil, money.Refuse(money.Invalid, "worker: %v", err)
	}
	if len(r.Consent) > 0 && !money.Consents(s.network.Key, key, r.Operator, r.Consent) {
		return nil, money.Refuse(money.Denied, "the consent is not worker %s's to operator %.80q in this network", key, r.Operator)
	}
	join := &moneyv1.Join{Request: r, Salt: newSalt()}
	return change[*pb.Worker](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_JoinWorker{JoinWorker: join}})
}

// newSalt is drawn after a worker's key is chosen, so nobody can search for a key that serves a chosen gateway.
func newSalt() uint64 {
	var salt [8]byte
	rand.Read(salt[:])
	return binary.BigEndian.Uint64(salt[:])
}

func (s *service) RetireWorker(ctx context.Context, r *pb.RetireWorkerRequest) (*pb.Worker, error) {
	return change[*pb.Worker](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_RetireWorker{RetireWorker: r}})
}

func (s *service) Poll(ctx context.Context, r *pb.PollRequest) (*pb.PollResponse, error) {
	if status := s.node.Status(moneyGroup); !status.Serving || status.Stalled && !status.Leading {
		return nil, &raft.NotLeaderError{}
	}
	peer := peerOf(ctx)
	reply, err := optimistic(ctx, s, func() (*pb.PollResponse, error) {
		return s.machine.Poll(peer.Key, peer.Role == proof.RoleReferee, r)
	})
	if err == nil {
		reply.CellKey = s.cellKey(reply.Worker.GetCell())
	}
	return reply, err
}

func (s *service) Redeem(ctx context.Context, r *pb.RedeemRequest) (*pb.Payment, error) {
	var t ticket.Ticket
	if err := canon.Unmarshal(r.Ticket, &t); err != nil {
		return nil, money.Refuse(money.Invalid, "ticket: %v", err)
	}
	if peer := peerOf(ctx); peer.Role != proof.RoleGateway && peer.Key != t.Worker {
		return nil, money.Refuse(money.Denied, "the ticket is worker %s's; only that key or a gateway can redeem it", t.Worker)
	}
	incarnation, err := optimistic(ctx, s, func() (proof.Key, error) { return s.machine.Issuer(t.Book) })
	if err != nil {
		return nil, err
	}
	if !incarnation.Signs(s.network.Key, &t) {
		return nil, money.Refuse(money.Invalid, "the ticket is not signed by the gateway that bought book %s", t.Book)
	}
	claim := money.Claim(&t, incarnation)
	// Nearly every win was registered, and paid at its draw.
	if payment := s.machine.Paid(claim); payment != nil {
		return payment, nil
	}
	return change[*pb.Payment](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_Redeem{Redeem: claim}})
}
