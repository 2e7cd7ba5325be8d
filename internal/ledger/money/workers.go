package money

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// These count retired and banned keys too, which are never forgotten.
const (
	maxWorkers            = 1_000_000
	maxWorkersPerOperator = 20_000
)

type worker struct {
	*pb.Worker
	// paidBy sums, by payer, its prizes from the books that are still remembered.
	paidBy map[payer]uint64
}

func errBanned(w *worker) error {
	if w.HeldUntil > 0 {
		return Refuse(Unmet, "worker %x was convicted of wrong output, and is banned; its bond and wins are held until round %d, "+
			"and the network's staff can overturn a mistake until then", w.Key, w.HeldUntil)
	}
	return Refuse(Unmet, "worker %x was convicted of wrong output, and is banned for good", w.Key)
}

func (s *funds) joinWorker(caller *moneyv1.Caller, join *moneyv1.Join) (*pb.Worker, error) {
	r := join.Request
	if err := s.checkNewKey("worker", r.Worker); err != nil {
		return nil, err
	}
	if s.workers[proof.Key(r.Worker)] == nil && len(r.Consent) == 0 {
		return nil, Refuse(Denied, "worker %x is new, so the request needs its consent, signed with its key", r.Worker)
	}
	o := s.operators[r.Operator]
	if err := s.checkWorkerKey(o, r.Worker); err != nil {
		return nil, err
	}
	w := s.workerOrNew(o, r.Worker, join.Salt)
	return w.Worker, s.once(caller, o.scope(), r, func() error {
		return s.activate(o, w, cmp.Or(ticket.Rate(r.Rate), ticket.DefaultRate), join.Salt)
	})
}

// checkWorkerKey says whether an operator may join a key.
func (s *funds) checkWorkerKey(o *operator, key []byte) error {
	switch w := s.workers[proof.Key(key)]; {
	case w != nil && w.Operator != o.Name:
		return Refuse(Taken, "worker %x belongs to another operator; make a new key for it", key)
	case w == nil && (len(s.workers) >= maxWorkers || len(o.workers) >= maxWorkersPerOperator):
		return Refuse(Full, "the limit is %d worker keys for an operator and %d in all; join a retired one again", maxWorkersPerOperator, maxWorkers)
	}
	return nil
}

// workerOrNew adds no worker: activate does that.
func (s *funds) workerOrNew(o *operator, key []byte, salt uint64) *worker {
	if w := s.workers[proof.Key(key)]; w != nil {
		return w
	}
	return &worker{Worker: &pb.Worker{Key: key, Operator: o.Name, Salt: salt, Cell: s.cellForWorker(o, salt)}}
}

// activate sets a worker's rate and tops up its bond. A bond never shrinks with the rate,
// or a cheat would lower its rate to take the bond out of reach.
func (s *funds) activate(o *operator, w *worker, rate ticket.Rate, salt uint64) error {
	if w.Standing == pb.Worker_STANDING_BANNED {
		return errBanned(w)
	}
	more := max(Bond(s.rules, rate), w.Bond) - w.Bond
	if s.awaitsRedo() {
		return errPaused
	}
	if err := checkNotFrozen(o.scope(), o.Frozen); err != nil && more > 0 {
		return err
	}
	if more > o.Balance {
		return Refuse(Unmet, "a bond at rate %d needs %d more, and operator %q has %d; fund it first", rate, more, o.Name, o.Balance)
	}
	if s.since(version.V9) && w.Standing != pb.Worker_STANDING_UNSPECIFIED && outgrowsDraw(w.Bond, w.Bond+more) {
		w.Salt = salt
		s.sendWorker(w, s.cellForWorker(o, salt))
	}
	switch w.Standing {
	case pb.Worker_STANDING_UNSPECIFIED:
		s.addWorker(w)
		w.Probation = s.rules.ProbationJobs
	case pb.Worker_STANDING_RETIRED:
		s.cancelUnlock(w)
		w.Probation = max(w.Probation, s.rules.ProbationJobs)
	}
	o.Balance -= more
	w.Bond += more
	w.Rate, w.Standing = uint32(rate), pb.Worker_STANDING_ACTIVE
	s.feed.touch(w.Worker)
	s.countChange(inLogs5)
	return nil
}

// outgrowsDraw reports whether a worker's cell and gateways are drawn again. A draw holds only for bonds up to the next power of two.
// Otherwise a gang could try many keys at rate 1, and raise those that hit. A new draw at every top-up would be one for each step of the rate.
func outgrowsDraw(bond, raised uint64) bool { return bits.Len64(raised) > bits.Len64(bond) }

func (s *funds) addWorker(w *worker) {
	w.paidBy = map[payer]uint64{}
	s.workers[proof.Key(w.Key)] = w
	o := s.operators[w.Operator]
	at, _ := slices.BinarySearchFunc(o.workers, w, func(a, b *worker) int { return bytes.Compare(a.Key, b.Key) })
	o.workers = slices.Insert(o.workers, at, w)
}

func (s *funds) retireWorker(caller *moneyv1.Caller, r *pb.RetireWorkerRequest) (*pb.Worker, error) {
	w := s.workers[proof.Key(r.Worker)]
	if r.RequestId == "" || !s.since(version5) {
		return w.Worker, s.retire(w)
	}
	return w.Worker, s.once(caller, s.operators[w.Operator].scope(), r, func() error { return s.retire(w) })
}

func (s *funds) retire(w *worker) error {
	switch w.Standing {
	case pb.Worker_STANDING_BANNED:
		return errBanned(w)
	case pb.Worker_STANDING_ACTIVE:
		w.Standing = pb.Worker_STANDING_RETIRED
		s.lockBond(w)
		s.feed.touch(w.Worker)
	case pb.Worker_STANDING_RETIRED, pb.Worker_STANDING_UNSPECIFIED:
		if s.since(version7) {
			s.feed.touch(w.Worker) // A join that was given up before this must not follow it.
		}
		if !s.awaitsRedo() { // Or else a life that is yet to be redone may have joined it again.
			return nil
		}
	}
	s.countRetirement(w)
	return nil
}

func (s *funds) worker(key []byte) (*worker, error) {
	if err := checkKey("worker", key); err != nil {
		return nil, err
	}
	w := s.workers[proof.Key(key)]
	if w == nil {
		return nil, Refuse(Unknown, "worker %x has not joined; its operator must join it first", key)
	}
	return w, nil
}

func (s *funds) rates() (all []*pb.RateCount) {
	counts := map[uint32]uint32{}
	for _, w := range s.workers {
		if w.Standing == pb.Worker_STANDING_ACTIVE {
			counts[w.Rate]++
		}
	}
	for _, rate := range keys(counts) {
		all = append(all, &pb.RateCount{Rate: rate, Workers: counts[rate]})
	}
	return all
}
