package money

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// rememberedConvictions bounds the evidence, except that of bonds that are held. A ban outlasts it.
	rememberedConvictions = 10_000
	// rememberedEvidence is for each convict. It need only cover the segments that were in dispute at its ban.
	rememberedEvidence = 1024
	// suspicionPeriod keeps an operator's run of convictions from doubling its workers' load.
	suspicionPeriod = 10 * time.Minute
)

// ConvictionIDBytes is the length of a ConvictionID.
const ConvictionIDBytes = 16

// ConvictionID is the same for all of a worker's renditions of one segment, whichever referee judged them.
func ConvictionID(receipt *proof.Receipt) []byte {
	segment := receipt.Job
	segment.Profile = proof.Profile{}
	id := proof.Sum(slices.Concat([]byte("tombola/conviction/1\x00"), receipt.Worker[:], canon.Marshal(&segment)))
	return id[:ConvictionIDBytes]
}

// convict bans a worker, and holds its bond or forfeits it at once.
func (s *funds) convict(c *pb.Conviction, hold bool) (*pb.Conviction, error) {
	w := s.workers[proof.Key(c.Worker)]
	if w.Standing == pb.Worker_STANDING_BANNED {
		if w.HeldUntil > 0 && s.noteEvidence(w, c.Id) {
			s.countChange(inLogs5)
		}
		for _, earlier := range slices.Backward(s.convictions) {
			if bytes.Equal(earlier.Worker, w.Key) {
				return earlier, nil
			}
		}
		return nil, errBanned(w)
	}
	if !s.noteEvidence(w, c.Id) {
		return nil, Refuse(Unmet, "the conviction of worker %x for this segment was overturned", w.Key)
	}
	convict := s.convicts[string(w.Key)]
	convict.Standing, convict.Refunds = w.Standing, s.refunds(w)
	c.Operator, c.Round, c.UnixMs = w.Operator, s.round, s.now
	w.Standing = pb.Worker_STANDING_BANNED
	if hold {
		s.holdBond(c, w)
	} else {
		s.forfeit(c, w)
	}
	s.suspect(s.operators[w.Operator])
	for len(s.convictions) >= rememberedConvictions && s.convictions[0].HeldUntil == 0 {
		s.convictions = s.convictions[1:]
	}
	s.convictions = append(s.convictions, c)
	s.countChange(inLogs5)
	return c, nil
}

// Conviction returns the newest with this id, or nil.
func (m *Machine) Conviction(id []byte) *pb.Conviction {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, c := range slices.Backward(m.funds.convictions) {
		if len(id) > 0 && bytes.Equal(c.Id, id) {
			return c
		}
	}
	return nil
}

// noteEvidence remembers evidence against a worker, and reports whether it is new.
func (s *funds) noteEvidence(w *worker, id []byte) bool {
	convict := s.convicts[string(w.Key)]
	if convict == nil {
		convict = &moneyv1.Convict{Worker: w.Key}
		s.convicts[string(w.Key)] = convict
	}
	if slices.ContainsFunc(convict.Evidence, func(earlier []byte) bool { return bytes.Equal(earlier, id) }) {
		return false
	}
	if len(convict.Evidence) == rememberedEvidence {
		convict.Evidence = convict.Evidence[1:]
	}
	convict.Evidence = append(convict.Evidence, id)
	return true
}

// refunds give accounts back what they paid a cheat, in proportion if the bond falls short.
// Only half of the bond serves: a cheat could otherwise save it all by being its own customer.
// They are worked out at the conviction, because the ledger forgets payments long before a hold ends.
func (s *funds) refunds(w *worker) (all []*moneyv1.Convict_Refund) {
	var paid uint64
	for p, amount := range w.paidBy {
		share := s.shareOf(p)
		at, found := slices.BinarySearchFunc(all, share, func(a, b *moneyv1.Convict_Refund) int {
			return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.PaidBy, b.PaidBy))
		})
		if !found {
			all = slices.Insert(all, at, share)
		}
		all[at].Paid += amount
		paid += amount
	}
	pool := min(paid, w.Bond/2)
	for _, share := range all {
		if share.Amount = scale(share.Paid, pool, paid); !s.since(version6) {
			share.Paid = 0
		}
	}
	return all
}

// forfeit pays the refunds and burns the rest of the bond. The ban is then for good.
func (s *funds) forfeit(c *pb.Conviction, w *worker) {
	s.refundPrizesOf(w)
	for _, refund := range s.convicts[string(w.Key)].Refunds {
		// A redo can leave less of the bond than there was at the conviction.
		amount := min(refund.Amount, w.Bond-c.Refunded)
		c.Refunded += amount
		if refund.Account == fundPayer {
			s.takeBondShare(refund.PaidBy, amount)
			continue
		}
		a := s.accounts[refund.Account]
		a.Deposit += amount
		a.Refunded += amount
		s.collectDues(a)
		s.feed.touch(a.Account)
	}
	delete(s.convicts, string(w.Key))
	c.Burnt = w.Bond - c.Refunded
	s.burnt += c.Burnt
	s.today(s.operators[w.Operator]).Forfeited += w.Bond
	w.Bond = 0
	s.feed.touch(w.Worker)
	s.countChange(inLogs5)
}

func (s *funds) suspect(o *operator) {
	if s.round < o.suspectedUntil {
		return
	}
	o.suspectedUntil = s.round + roundsIn(s.rules, suspicionPeriod)
	for _, sibling := range o.workers {
		if sibling.Standing == pb.Worker_STANDING_ACTIVE {
			sibling.Probation += min(s.rules.ProbationJobs, math.MaxUint32-sibling.Probation)
			s.feed.touch(sibling.Worker)
		}
	}
}
