package money

import (
	"bytes"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// This file takes a gateway's report of its voids, its workers' tallies and its debts.

func (s *funds) report(name string, r *pb.ReportRequest) *pb.ReportResponse {
	g := s.membership.gateways[name]
	incarnation := g.incarnation(r.Run)
	incarnation.Heard = s.round
	// The start of an incarnation that died at once can reach the log after its successor's.
	if !incarnation.Left && (g.Absent || s.round-g.incarnation(g.Run).Heard > supersededAfter) {
		s.membership.announce(g, incarnation.Start)
	}
	isNew := r.Sequence > incarnation.Sequence
	if isNew {
		if incarnation.Sequence = r.Sequence; s.since(version5) {
			incarnation.Unsettled = r.Unsettled
		}
		s.tally(r.Tallies)
		s.countPassed(r.Passed)
	}
	answer := s.voidOnce(incarnation, r)
	if isNew && s.since(version7) {
		s.followDebts(incarnation, r, answer)
	}
	return answer
}

// voidOnce gives a repeat its first answer. Its books may have been paid out since, and their voids would then seem to have come too late.
func (s *funds) voidOnce(incarnation *moneyv1.Runs_Run, r *pb.ReportRequest) *pb.ReportResponse {
	if !s.since(version7) || len(r.Voids) == 0 || r.Sequence == 0 || r.Sequence < incarnation.Sequence {
		return s.void(r.Run, r.Voids)
	}
	if hash := proof.Sum(encode(r)); !bytes.Equal(hash[:], incarnation.Answered) {
		incarnation.Answered, incarnation.Answer = hash[:], s.void(r.Run, r.Voids)
	}
	return incarnation.Answer
}

func (s *funds) countPassed(all []*pb.ReportRequest_Passed) {
	for _, passed := range all {
		if w, err := s.worker(passed.Worker); err == nil && w.Probation > 0 {
			w.Probation -= min(passed.Jobs, w.Probation)
			s.feed.touch(w.Worker)
		}
	}
}
