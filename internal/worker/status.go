package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/wallet"
	"github.com/tombola-live/tombola/proof"
)

// Status joins what a worker's folder says with what the ledger does.
type Status struct {
	Key proof.Key `json:"key"`
	wallet.Summary

	// Standing is "active", "retired" or "banned". It is "unknown" if the ledger gave LedgerError instead.
	Standing    string `json:"standing"`
	LedgerError string `json:"ledger_error,omitempty"`
	// Record is nil then.
	*Record

	Running bool `json:"running"`
	// IdleCause and Cancelled are as in State.
	IdleCause string `json:"idle_cause,omitempty"`
	Cancelled uint64 `json:"cancelled_jobs"`

	// Engine is the one that a worker would use if it were started now. EngineError says why it could take no job with it.
	Engine      engine.Build `json:"engine,omitzero"`
	EngineError string       `json:"engine_error,omitempty"`
	// RunningEngine is the running worker's, which may have another PATH.
	RunningEngine engine.Build `json:"running_engine,omitzero"`
}

// A Record is what only the ledger knows of a worker.
type Record struct {
	Operator string        `json:"operator"`
	Rate     ticket.Rate   `json:"rate"`
	Bond     ticket.Amount `json:"bond"`
	// HeldUntil is the round in which a convict's bond and HeldWins are forfeited. It is 0 if nothing is held.
	HeldUntil ticket.Round  `json:"held_until_round"`
	HeldWins  ticket.Amount `json:"held_wins"`
	// ForfeitAt is the earliest that that round can come.
	ForfeitAt time.Time `json:"held_until,omitzero"`
	// Probation is how many more jobs are sure to be checked.
	Probation uint32 `json:"probation"`
	// Earned is all that the ledger has paid for this worker, with the wins that gateways redeemed for it.
	Earned   ticket.Amount `json:"earned"`
	Gateways []string      `json:"gateways"`
}

// ReadStatus works beside a running worker, whose totals it sees up to a round late.
func ReadStatus(ctx context.Context, cfg Config) (Status, error) {
	network, id, err := cfg.load()
	if err != nil {
		return Status{}, err
	}
	if id.Certificate != nil {
		return Status{}, errors.New("worker.key is a referee's, and a referee has no standing or earnings")
	}
	status := Status{Key: id.Key(), Standing: "unknown"}
	if status.Summary, err = wallet.Read(cfg.Dir, wallet.Owner{Network: network.Key, Worker: id.Key()}); err != nil {
		return Status{}, err
	}
	if _, status.Engine, err = engine.Open(ctx, network); err != nil {
		status.EngineError = err.Error()
	}
	if err := status.addState(cfg.Dir); err != nil {
		return Status{}, fmt.Errorf("worker.dir: %w", err)
	}
	ledger := client.New(network, id)
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if reply, err := ledger.Poll(ctx, &pb.PollRequest{}); err != nil {
		status.LedgerError = err.Error()
	} else {
		status.addLedger(reply)
	}
	return status, nil
}

func (s *Status) addState(dir string) (err error) {
	s.Running, err = isRunning(dir)
	state, age := readState(dir)
	switch s.Cancelled = state.Cancelled; {
	case !s.Running:
		s.IdleCause = "it is not running; start it with `tombola worker --config FILE`, or with `systemctl start tombola-worker`"
	case age > frozenAfter:
		s.IdleCause = "its process has stopped responding, or cannot write to its folder; see its log, and restart it"
	default:
		s.IdleCause, s.RunningEngine = state.IdleCause, state.Engine
	}
	return err
}

func (s *Status) addLedger(reply *pb.PollResponse) {
	w := reply.GetWorker()
	s.Record = &Record{Gateways: []string{}}
	s.IdleCause = cmp.Or(causeInRecord(w), s.IdleCause)
	s.Standing = strings.ToLower(strings.TrimPrefix(w.GetStanding().String(), "STANDING_"))
	s.Operator, s.Rate, s.Probation = w.GetOperator(), ticket.Rate(w.GetRate()), w.GetProbation()
	s.Bond, s.Earned = ticket.Amount(w.GetBond()), ticket.Amount(w.GetWon())
	s.HeldUntil, s.HeldWins = ticket.Round(w.GetHeldUntil()), ticket.Amount(w.GetHeldWins())
	if left := w.GetHeldUntil() - min(reply.Round, w.GetHeldUntil()); s.HeldUntil > 0 {
		s.ForfeitAt = time.Now().Add(time.Duration(left) * time.Duration(reply.GetRules().GetRoundMs()) * time.Millisecond).UTC().Truncate(time.Second)
	}
	for _, g := range reply.Gateways {
		s.Gateways = append(s.Gateways, g.Name)
	}
	if err := CheckApproved(s.Engine, reply.Engines); err != nil && s.EngineError == "" {
		s.EngineError = err.Error()
	}
}
