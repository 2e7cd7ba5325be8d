package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func (s *saga) capNews(by *moneyv1.Caller, kbps uint32) {
	s.change(by, &pb.UpdateChannelRequest{Name: "news", Settings: &pb.ChannelSettings{MaxKbps: &kbps}})
}

func TestStaffsCapOnANameIsAsItWasPastAHole(t *testing.T) {
	createAgain := func(s *saga) { s.deleteNews(); s.createChannel("news", "second") }
	for name, play := range map[string]func(*saga){
		"created again":         func(s *saga) { s.capNews(admin, 500); createAgain(s) },
		"deleted":               func(s *saga) { s.capNews(admin, 500); s.deleteNews() },
		"after its owner's own": func(s *saga) { s.capNews(as("acme"), 9000); s.capNews(admin, 500) },
		"lifted for the account": func(s *saga) {
			s.capNews(admin, 500)
			s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "acme", Limits: &pb.ChannelSettings{MaxKbps: new(uint32(0))}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inSaga(t, func(s *saga) {
				s.createChannel("news", "first")
				before := s.lose()
				play(s)
				limits := func() []uint32 {
					return []uint32{s.channel("news").Limits.GetMaxKbps(), s.account("acme").Limits.GetMaxKbps()}
				}
				want := limits()
				s.enterAll(s.restore(before).EnterAgain)
				require.Equal(t, want, limits())
			})
		})
	}
}

func TestStaffsCapReachesTheSuccessorOfAChannelWhoseCreationIsLost(t *testing.T) {
	inSaga(t, func(s *saga) {
		before := s.hole(func() { s.createChannel("news", "first") })
		s.capNews(admin, 500)
		s.deleteNews()
		s.createChannel("news", "second")
		s.restore(before)
		require.EqualValues(t, 500, s.channel("news").Settings.GetMaxKbps())
	})
}

func TestOnlyStaffsLaterCapReplacesALeftOutOne(t *testing.T) {
	for want, by := range map[uint32]*moneyv1.Caller{9000: admin, 500: as("acme")} {
		for _, createdAgain := range []bool{false, true} {
			inSaga(t, func(s *saga) {
				s.createChannel("news", "first")
				s.loseBranch(func() { s.capNews(admin, 500) })
				if createdAgain {
					s.deleteNews()
					s.createChannel("news", "second")
				}
				s.capNews(by, 9000)
				s.enterAll(s.restore(s.hash()).EnterAgain)
				require.Equal(t, want, s.channel("news").Settings.GetMaxKbps())
			})
		}
	}
}

func TestADeletedNameKeepsItsLastSuspensionOrResumptionPastAHole(t *testing.T) {
	for _, last := range []bool{false, true} {
		inSaga(t, func(s *saga) {
			s.createChannel("news", "first")
			before := s.lose()
			for _, suspended := range []bool{true, !last, last} {
				s.change(admin, &pb.UpdateChannelRequest{Name: "news", Suspended: &suspended})
			}
			s.deleteNews()
			s.enterAll(s.restore(before).EnterAgain)
			s.release()
			s.createChannel("news", "second")
			require.Equal(t, last, s.channel("news").Suspended)
		})
	}
}

// Replacing the key of a platform's API, or an owner's that is lost, takes no channel off the air. A restore must not either.
func TestAStreamKeyThatOutlastedItsChooserIsCarriedOver(t *testing.T) {
	inSaga(t, func(s *saga) {
		before, api := s.lose(), &pb.Holder{Role: "admin", Name: "api"}
		s.createChannel("news", "the owner's")
		s.must(&moneyv1.Caller{Key: key("api"), Admin: true, Holder: api}, &pb.Channel{Name: "sport", Account: "acme", StreamKeyHash: key("the API's")})
		s.setOwner("acme", "heir")
		s.must(admin, api)
		require.Empty(t, s.restore(before).Keyless)
		require.Equal(t, [][]byte{key("the owner's"), key("the API's")}, [][]byte{s.channel("news").StreamKeyHash, s.channel("sport").StreamKeyHash})
	})
}
