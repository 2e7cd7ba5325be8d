package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestAConvictsWholeBondIsHeldPastAHole(t *testing.T) {
	join := func(s *saga, rate uint32) { s.must(as("op"), s.join("op", "cheat", rate)) }
	loseAndJoin := func(s *saga) string {
		defer join(s, 150)
		return s.lose()
	}
	for name, play := range map[string]func(*saga) (before string){
		"its join is left out":   loseAndJoin,
		"its join is in no file": func(s *saga) string { return s.hole(func() { join(s, 150) }) },
		"its higher rate is lost": func(s *saga) string {
			join(s, 50)
			return s.hole(func() { join(s, 150) })
		},
		"it has retired": func(s *saga) string {
			defer s.must(as("op"), &pb.RetireWorkerRequest{Worker: key("cheat")})
			return loseAndJoin(s)
		},
		"the archive is of version 6": func(s *saga) string {
			s.archivesAs = func(d *moneyv1.Decision) {
				if d.GetConvict() != nil {
					d.Reset()
				}
			}
			defer join(s, 50)
			return loseAndJoin(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inSaga(t, func(s *saga) {
				before := play(s)
				want, balance := s.convict("cheat"), s.operator("op").Balance
				out := s.restore(before)
				s.run(twinOf(t, s.m))
				s.release()
				require.Equal(t, []uint64{want.Held, balance}, []uint64{s.m.Conviction(want.Id).GetHeld(), s.operator("op").Balance})
				require.Empty(t, append(out.Waiting, out.EnterAgain...))
				s.refused(money.Unmet, as("op"), s.join("op", "cheat", 0))
				s.cashOut()
				require.Equal(t, want.Held, s.inspect().Burnt)
			})
		})
	}
}

func TestAConvictsBondIsTakenFromTheFundingThatStaffEnterAgain(t *testing.T) {
	for _, operatorIsLost := range []bool{false, true} {
		inSaga(t, func(s *saga) {
			create := func() {
				s.must(admin, &pb.CreateOperatorRequest{Name: "shady", Key: key("shady")})
				s.must(admin, &pb.FundOperatorRequest{RequestId: "first", Operator: "shady", Amount: 100})
			}
			if !operatorIsLost {
				create()
			}
			before := s.lose()
			create()
			s.must(admin, &pb.FundOperatorRequest{RequestId: "second", Operator: "shady", Amount: bond})
			s.must(as("shady"), s.join("shady", "cheat", 0))
			c := s.convict("cheat")
			out := s.restore(before)
			require.Len(t, out.Waiting, 1)
			s.run(twinOf(t, s.m))
			s.enterAll(out.EnterAgain)
			s.release()
			require.Equal(t, []uint64{bond, 100}, []uint64{s.m.Conviction(c.Id).GetHeld(), s.operator("shady").Balance})
			require.Empty(t, s.m.Waiting())

			s.must(admin, &pb.OverturnRequest{Id: c.Id})
			s.advance(s.rules.UnlockRounds)
			require.EqualValues(t, bond+100, s.operator("shady").Balance)
		})
	}
}

func TestAConvictsBondIsNotTakenFromItsOperatorsNamesake(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.loseBranch(func() { s.addOperator("shady", "cheat"); s.convict("cheat") })
		s.must(admin, &pb.CreateOperatorRequest{Name: "shady", Key: key("honest")})
		s.must(admin, &pb.FundOperatorRequest{RequestId: s.id(), Operator: "shady", Amount: bond})
		s.restore(s.hash())
		require.EqualValues(t, bond, s.operator("shady").Balance)
	})
}

func TestAnAcquittedWorkersJoinIsListedToBeEnteredAgain(t *testing.T) {
	inSaga(t, func(s *saga) {
		before := s.lose()
		s.addOperator("new", "honest")
		s.must(admin, &pb.OverturnRequest{Id: s.convict("honest").Id})
		lines := s.restore(before).EnterAgain
		require.Len(t, lines, 3, "the operator, its funding and the join")
		s.enterAll(lines[:2])
		s.must(as("new"), commandIn(t, lines[2]).GetJoinWorker())
		require.Equal(t, pb.Worker_STANDING_ACTIVE, s.worker("honest").Standing)
	})
}

func TestAConvictsBondIsTakenFromAFundingThoughTheArchivesAreOfVersion6(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.goBackToVersion6()
		s.must(admin, &pb.CreateOperatorRequest{Name: "shady", Key: key("shady")})
		before := s.lose()
		s.must(admin, &pb.FundOperatorRequest{RequestId: "first", Operator: "shady", Amount: bond})
		s.must(as("shady"), s.join("shady", "cheat", 0))
		c := s.convict("cheat")
		s.enterAll(s.restore(before).EnterAgain)
		require.EqualValues(t, bond, s.m.Conviction(c.Id).GetHeld())
	})
}

func TestARestoreRetiresAWorkerThatLeftAndListsOneThatEnrolled(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.must(admin, &pb.FundOperatorRequest{RequestId: s.id(), Operator: "op", Amount: 2 * bond})
		s.must(as("op"), tokenFor("pods", 5, "worker"))
		before := s.lose()
		s.must(as("w0"), &pb.LeaveRequest{})
		s.must(as("brief"), enrolment("pods", "worker", ""))
		s.must(as("brief"), &pb.LeaveRequest{})
		for range 2 {
			s.must(as("newcomer"), enrolment("pods", "worker", ""))
		}
		lines := s.restore(before).EnterAgain
		require.Equal(t, pb.Worker_STANDING_RETIRED, s.worker("w0").Standing)
		require.Len(t, lines, 1)
		require.EqualExportedValues(t, &pb.JoinWorkerRequest{Operator: "op", Worker: key("newcomer")}, commandIn(t, lines[0]).GetJoinWorker().GetRequest())
	})
}
