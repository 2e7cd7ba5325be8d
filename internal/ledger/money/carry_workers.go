package money

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// Only its operator can join a worker again, and a cheat's never will. So a conviction brings its worker and its bond along.

func (s *state) decisionToConvict(key []byte) *moneyv1.Decision {
	w := s.funds.workers[proof.Key(key)]
	return &moneyv1.Decision{
		Owner:   s.funds.operators[w.Operator].firstKey(),
		Convict: &pb.Worker{Key: w.Key, Operator: w.Operator, Rate: w.Rate, Bond: w.Bond, Salt: w.Salt},
	}
}

// decisionOfWorker has a worker's enrolment stand as its operator's join, and its leaving as a retirement. It returns nil for the other commands of enrolment:
// a restore revokes every token, and any other node that is running lists itself again.
func (s *state) decisionOfWorker(cmd *moneyv1.Command) *moneyv1.Decision {
	key, same := cmd.Caller.Key, new(moneyv1.Command)
	w, err := s.funds.worker(key)
	switch r, active := cmd.GetEnrol(), err == nil && w.Standing == pb.Worker_STANDING_ACTIVE; {
	case r.GetRole() == WorkerRole && !active:
		t := s.membership.tokenWith(r.SecretHash)
		same.Change = &moneyv1.Command_JoinWorker{JoinWorker: &moneyv1.Join{Request: &pb.JoinWorkerRequest{Operator: t.Operator, Worker: key, Rate: t.Rate}, Salt: r.Salt}}
	case cmd.GetLeave() != nil && cmd.GetLeave().Role == "" && active:
		same.Change = &moneyv1.Command_RetireWorker{RetireWorker: &pb.RetireWorkerRequest{Worker: key}}
	default:
		return nil
	}
	return &moneyv1.Decision{Command: encode(same)}
}

// WithConvict adds its worker to a conviction that was archived without, from that worker's joins.
func (m *Machine) WithConvict(d *moneyv1.Decision, joins []*moneyv1.Command) *moneyv1.Decision {
	if d.Convict != nil || len(joins) == 0 {
		return d
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	rateOf := func(cmd *moneyv1.Command) ticket.Rate {
		return cmp.Or(ticket.Rate(cmd.GetJoinWorker().Request.Rate), ticket.DefaultRate)
	}
	highest := slices.MaxFunc(joins, func(a, b *moneyv1.Command) int { return cmp.Compare(rateOf(a), rateOf(b)) })
	join, rate := highest.GetJoinWorker(), rateOf(highest)
	return &moneyv1.Decision{
		Command: d.Command, Owner: highest.Caller.GetKey(),
		Convict: &pb.Worker{Key: join.Request.Worker, Operator: join.Request.Operator, Rate: uint32(rate), Bond: Bond(m.rules, rate), Salt: join.Salt},
	}
}

// JoinsConvict reports whether a decision joins a worker that is banned, or that a waiting conviction will bring along and leave so.
func (m *Machine) JoinsConvict(d *moneyv1.Decision) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	key := CommandOf(d).GetJoinWorker().GetRequest().GetWorker()
	if w, err := m.funds.worker(key); err == nil {
		return w.Standing == pb.Worker_STANDING_BANNED
	}
	return key != nil && m.since(version7) && m.banWaitsFor(key)
}

// banWaitsFor is false if an overturn waits after the worker's convictions. That names one, and pardons the others.
func (s *state) banWaitsFor(worker []byte) bool {
	var ids [][]byte
	for _, d := range s.recovery.Waiting {
		if cmd := CommandOf(d); bytes.Equal(d.Convict.GetKey(), worker) {
			ids = append(ids, cmd.GetConvict().Id)
		} else if slices.ContainsFunc(ids, func(id []byte) bool { return bytes.Equal(id, cmd.GetOverturn().GetId()) }) {
			ids = nil
		}
	}
	return ids != nil
}

// carryConviction bans at once. It goes on waiting while the bond is held and short, since staff may enter a funding again.
func (s *state) carryConviction(d *moneyv1.Decision, c *pb.Conviction, replicated bool) CarryResult {
	o := s.operatorOfConvict(d)
	if replicated && !s.since(version7) {
		o = nil // Nodes of version 6 know nothing of it.
	}
	w, err := s.funds.worker(c.Worker)
	if err != nil && o == nil {
		return Waits // It is banned by the very command that enters its operator again, or joins it.
	} else if err != nil {
		// An overturn leaves it retired, so its bond goes back unless it joins again.
		w = &worker{Worker: &pb.Worker{Key: c.Worker, Operator: o.Name, Rate: d.Convict.Rate, Salt: d.Convict.Salt, Standing: pb.Worker_STANDING_RETIRED}}
		s.funds.addWorker(w)
	}
	if _, err := s.funds.convict(c, true); err != nil {
		return Superseded // It was overturned, or the ban is for good already.
	}
	if o == nil || o.Name != w.Operator || w.HeldUntil == 0 {
		return Carried
	}
	if s.raiseHeldBond(o, w, d.Convict.Bond); w.Bond < d.Convict.Bond && s.since(version7) {
		return Waits
	}
	return Carried
}

// operatorOfConvict returns nil unless the ledger has the very operator that a conviction's worker had.
func (s *state) operatorOfConvict(d *moneyv1.Decision) *operator {
	if o := s.funds.operators[d.Convict.GetOperator()]; o != nil && bytes.Equal(o.firstKey(), d.Owner) {
		return o
	}
	return nil
}

// raiseHeldBond takes as much as the operator has.
func (s *state) raiseHeldBond(o *operator, w *worker, to uint64) {
	more := min(max(to, w.Bond)-w.Bond, o.Balance)
	if more == 0 {
		return
	}
	o.Balance -= more
	w.Bond += more
	held := s.funds.holding(w)
	raised := proto.CloneOf(held)
	raised.Held = w.Bond
	s.funds.held[slices.Index(s.funds.held, held)], s.funds.convictions[slices.Index(s.funds.convictions, held)] = raised, raised
	s.feed.touch(w.Worker)
}

func (s *state) carryOverturn(r *pb.OverturnRequest) CarryResult {
	c, err := s.funds.overturn(r)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Reason == Unknown {
		return Waits
	}
	return resultOf(c, err)
}

func (s *state) carryRetirement(r *pb.RetireWorkerRequest) CarryResult {
	w, err := s.funds.worker(r.Worker)
	if err != nil {
		return Carried // Only its operator can join it.
	}
	if s.funds.retire(w) != nil {
		s.retireOnAcquittal(w)
	}
	return Carried
}

func (s *state) retireOnAcquittal(w *worker) {
	if convict := s.funds.convicts[string(w.Key)]; convict != nil {
		convict.Standing = pb.Worker_STANDING_RETIRED
	}
}
