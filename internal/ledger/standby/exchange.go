package standby

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// This file has the cell's half of an exchange with the money group. Requests and answers may be lost, repeated or late.

// Request returns what the cell has to tell the money group next.
func (s *State) Request() *pb.ExchangeStandbyRequest {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r := &pb.ExchangeStandbyRequest{LifeUnixMs: s.life, GrantsSeen: s.grantsSeen}
	r.Entries, r.Backlog = s.queue.oldest()
	return r
}

// IsNews reports whether an answer would change the state, and so must be committed.
func (s *State) IsNews(answer *pb.ExchangeStandbyResponse) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	over := func(limit *pb.StandbyAmount) bool { return s.allowances[limit.Account] > limit.Amount }
	return answer.LifeUnixMs != s.life || s.queue.startsBy(answer.HandedOver) || s.hasNewGrants(answer) || slices.ContainsFunc(answer.Limits, over)
}

// hasNewGrants is false for an answer from before the reset, which cancels its grants.
func (s *State) hasNewGrants(answer *pb.ExchangeStandbyResponse) bool {
	return answer.GetHandedOver() >= s.resetEntry && answer.GetGrants().GetNumber() > s.grantsSeen
}

func (s *State) takeAnswer(answer *pb.ExchangeStandbyResponse) {
	s.queue.drop(answer.GetHandedOver())
	if life := answer.GetLifeUnixMs(); life != s.life {
		// After a restore the two sides may disagree on any allowance, so both begin again from none.
		s.life, s.allowances, s.grantsSeen = life, nil, 0
		s.resetEntry = s.queue.add(&pb.StandbyEntry{ResetLifeUnixMs: life})
		return
	}
	if s.hasNewGrants(answer) {
		s.grantsSeen = answer.Grants.Number
		for _, grant := range answer.Grants.Amounts {
			s.setAllowance(grant.Account, s.allowances[grant.Account]+grant.Amount)
		}
	}
	release := &pb.StandbyEntry{}
	for _, limit := range answer.GetLimits() {
		if left := s.allowances[limit.Account]; left > limit.Amount {
			s.setAllowance(limit.Account, limit.Amount)
			release.Released = append(release.Released, &pb.StandbyAmount{Account: limit.Account, Amount: left - limit.Amount})
		}
	}
	if len(release.Released) > 0 {
		s.queue.add(release)
	}
}
