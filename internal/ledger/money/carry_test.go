package money_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func (s *saga) change(by *moneyv1.Caller, r *pb.UpdateChannelRequest) {
	r.RequestId = s.id()
	s.must(by, r)
}

func (s *saga) deleteNews() {
	s.change(as("acme"), &pb.UpdateChannelRequest{Name: "news", Delete: true})
}

func (s *saga) setOwner(account, owner string) {
	s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: account, NewOwner: key(owner), Reason: "the key was stolen"})
}

func (s *saga) retention(c *pb.Channel) *pb.GetRetentionResponse {
	return s.m.Retention(&pb.GetRetentionRequest{Account: c.Account, Channel: c.Name, CreationId: c.CreationId})
}

// loseBranch plays some entries, and then has the ledger go on from a backup that is from before them.
func (s *saga) loseBranch(entries func()) {
	backup := s.backup()
	entries()
	s.load(backup)
	s.release()
}

func commandIn(t require.TestingT, line string) *moneyv1.Command {
	cmd := &moneyv1.Command{}
	require.NoError(t, protojson.Unmarshal([]byte(line), cmd))
	return cmd
}

// enter gives a line of a restore's report as staff.
func (w *world) enter(line string) money.Result {
	cmd := commandIn(w, line).ProtoReflect()
	return w.do(admin, cmd.Get(cmd.WhichOneof(cmd.Descriptor().Oneofs().ByName("change"))).Message().Interface())
}

func (w *world) enterAll(lines []string) {
	for _, line := range lines {
		require.NoError(w, w.enter(line).Err, line)
	}
}

func policy(private bool) *pb.ChannelSettings { return &pb.ChannelSettings{Private: &private} }

func keptFor(days uint32) *pb.ChannelSettings {
	return &pb.ChannelSettings{Recording: &pb.RecordingSettings{RetentionDays: &days}}
}

func TestALeftOutDeletionSparesALaterChannelOfTheName(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.loseBranch(func() { s.deleteNews(); s.createChannel("news", "lost") })
		s.deleteNews()
		s.createChannel("news", "living")
		living := s.channel("news")
		out := s.restore(s.hash())
		s.release()
		require.Equal(t, pb.GetRetentionResponse_STATE_CURRENT, s.retention(living).State)
		require.Empty(t, slices.Concat(out.Carried, out.EnterAgain))
		require.Len(t, out.Namesakes, 1, "the lost creation")
	})
}

func TestALeftOutDeletionOfAChannelThatHasBeenUsedSinceIsLeftToStaff(t *testing.T) {
	for use, play := range map[string]func(*saga){
		"a new key":   func(s *saga) { s.rotate("second") },
		"a broadcast": func(s *saga) { s.started("news"); s.advance(1) },
		"":            func(s *saga) { s.started("sport"); s.advance(1) },
	} {
		inSaga(t, func(s *saga) {
			s.createChannel("news", "first")
			s.started("news")
			s.settle()
			s.loseBranch(s.deleteNews)
			play(s)
			out := s.restore(s.hash())
			require.Equal(t, use == "", s.channel("news").Deleted, use)
			require.Equal(t, use == "", len(out.Doubtful) == 0, use)
		})
	}
}

func TestWhatShutsSomebodyOutOfALeftOutAccountHolds(t *testing.T) {
	for _, creationIsLost := range []bool{false, true} {
		inSaga(t, func(s *saga) {
			createChannels := func(by *moneyv1.Caller) {
				for _, name := range []string{"board", "pirate"} {
					s.must(by, &pb.Channel{Name: name, Account: "late", StreamKeyHash: key(s.id())})
				}
			}
			create := func() { s.addAccount("late", 5000, 0); createChannels(as("late")) }
			var before string
			if creationIsLost {
				before = s.hole(create)
			} else {
				before = s.lose()
				create()
			}
			s.change(as("late"), &pb.UpdateChannelRequest{Name: "board", Settings: policy(true)})
			s.change(admin, &pb.UpdateChannelRequest{Name: "pirate", Suspended: new(true)})
			s.setOwner("late", "heir")

			out := s.restore(before)
			s.run(twinOf(t, s.m))
			if s.enterAll(out.EnterAgain); creationIsLost {
				require.Equal(t, []int{0, 3}, []int{len(out.Carried), len(out.Waiting)})
				createChannels(admin)
			}
			s.release()
			s.refused(money.Denied, as("late"), &pb.WithdrawFundsRequest{RequestId: "loot", Account: "late", Deposit: 1})
			require.True(t, s.channel("board").Settings.GetPrivate() && s.channel("pirate").Suspended)
			require.Empty(t, s.m.Waiting())
		})
	}
}

func TestNoKeyThatAFormerOwnerGaveUpOrChoseWorksAfterARestore(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "closed")
		s.createChannel("sport", "leaked")
		signing := s.must(as("acme"), &pb.CreateSigningKeyRequest{RequestId: s.id(), Account: "acme", Name: "leaked"}).(*pb.SigningKey)
		s.loseBranch(func() {
			s.change(as("acme"), &pb.UpdateChannelRequest{Name: "sport", StreamKeyHash: key("a thief's")})
			s.createChannel("film", "a thief's")
			s.deleteNews()
			s.must(as("acme"), &pb.RevokeSigningKeyRequest{RequestId: s.id(), Account: "acme", Id: signing.Id})
		})
		s.setOwner("acme", "heir")
		out := s.restore(s.hash())
		for _, name := range []string{"sport", "film"} {
			require.NotContains(t, [][]byte{key("leaked"), key("a thief's")}, s.channel(name).GetStreamKeyHash())
		}
		require.True(t, s.channel("news").Deleted)
		require.Empty(t, s.account("acme").SigningKeys)
		require.Equal(t, []string{"film", "sport"}, out.Keyless)
	})
}

func TestAnOwnerThatStaffEnteredAgainGivesWayToItsLeftOutSuccessor(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.loseBranch(func() { s.setOwner("acme", "stolen too"); s.setOwner("acme", "heir") })
		s.setOwner("acme", "stolen too")
		s.restore(s.hash())
		require.Equal(t, key("heir"), s.account("acme").Owner)
	})
}

func TestALeftOutChannelKeepsItsIDItsKeyAndItsLongerRetention(t *testing.T) {
	inSaga(t, func(s *saga) {
		limit := func(kbps uint32) {
			s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "acme", Limits: &pb.ChannelSettings{MaxKbps: &kbps}})
		}
		limit(1000)
		before := s.hole(func() { limit(9000) })
		settings := keptFor(1)
		settings.MaxKbps = new(uint32(5000))
		s.must(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("first"), Settings: settings})
		s.change(as("acme"), &pb.UpdateChannelRequest{Name: "news", StreamKeyHash: key("second"), Settings: keptFor(30)})
		was := s.channel("news")
		out := s.restore(before)
		s.release()
		require.Equal(t, []any{pb.GetRetentionResponse_STATE_CURRENT, uint32(30)}, []any{s.retention(was).State, s.retention(was).Days})
		require.Equal(t, key("second"), s.channel("news").StreamKeyHash)
		require.Empty(t, out.EnterAgain)
	})
}

func TestARestorePastAHoleForbidsNoSourceThatItsOrdersAllowed(t *testing.T) {
	inSaga(t, func(s *saga) {
		recorded := func() *pb.ChannelSettings {
			return &pb.ChannelSettings{Recording: &pb.RecordingSettings{Automatic: new(true)}}
		}
		orders := func(name string) *pb.ChannelOrders {
			return s.m.Retention(&pb.GetRetentionRequest{Account: "acme", Channel: name, CreationId: s.channel(name).CreationId, OrdersFromBroadcast: new(uint64(0))}).Orders
		}
		s.createChannel("lost", "first")
		before := s.hole(func() { s.change(as("acme"), &pb.UpdateChannelRequest{Name: "lost", Settings: recorded()}) })
		s.must(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("second"), Settings: recorded()})
		s.change(as("acme"), &pb.UpdateChannelRequest{Name: "news", StreamKeyHash: key("third")})
		was, lostSince := orders("news"), orders("lost").Recorded[0].FromUnixMs
		s.unixMs += 60_000
		s.restore(before)
		require.True(t, orders("news").InDoubt)
		s.change(admin, &pb.UpdateChannelRequest{Name: "lost", Settings: recorded()})
		s.release()
		require.Equal(t, was.String(), orders("news").String(), "a carried order keeps its date")
		require.LessOrEqual(t, orders("lost").Recorded[0].FromUnixMs, lostSince)
	})
}

func TestNoRecordingIsErasedBeforeTheRelease(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.must(as("acme"), &pb.Channel{Name: "sport", Account: "acme", StreamKeyHash: key("first"), Settings: keptFor(1)})
		s.createChannel("news", "first")
		s.deleteNews()
		require.True(t, s.restore("").Whole, "stale archives look the same")
		erases := func() []bool {
			return []bool{s.retention(s.channel("sport")).Days > 0, s.retention(s.channel("news")).State == pb.GetRetentionResponse_STATE_DELETED}
		}
		require.Equal(t, []bool{false, false}, erases())
		s.release()
		require.Equal(t, []bool{true, true}, erases())
	})
}

func TestAChannelWhoseDeletionIsInAHoleGivesWayToItsPrivateSuccessor(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		before := s.hole(s.deleteNews)
		want := s.must(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("second"), Settings: policy(true)}).(*pb.Channel)
		out := s.restore(before)
		require.Equal(t, []any{want.CreationId, true}, []any{s.channel("news").CreationId, s.channel("news").Settings.GetPrivate()})
		require.Len(t, out.Carried, 2, "the deletion and the creation")
	})
}

func TestEnteringWhatARestoreListsUndoesNoLaterDecision(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.createChannel("sport", "first")
		before := s.lose()
		for _, shut := range []bool{false, true} {
			s.change(admin, &pb.UpdateChannelRequest{Name: "sport", Suspended: &shut, Settings: policy(shut)})
		}
		for _, days := range []uint32{1, 0} {
			s.change(admin, &pb.UpdateChannelRequest{Name: "sport", Settings: keptFor(days)})
		}
		s.change(admin, &pb.UpdateChannelRequest{Name: "news", Settings: keptFor(1)})
		s.deleteNews()
		s.createChannel("news", "second")
		s.enterAll(s.restore(before).EnterAgain)
		s.release()
		require.True(t, s.channel("sport").Suspended && s.channel("sport").Settings.GetPrivate())
		require.Zero(t, s.retention(s.channel("sport")).Days+s.retention(s.channel("news")).Days)
	})
}

func TestALaterKeyDoesNotUndoThePolicyThatCameWithALeftOutOne(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.loseBranch(func() {
			s.change(admin, &pb.UpdateChannelRequest{Name: "news", StreamKeyHash: key("second"), Settings: policy(true)})
		})
		s.rotate("third")
		s.restore(s.hash())
		require.Equal(t, []any{key("third"), true}, []any{s.channel("news").StreamKeyHash, s.channel("news").Settings.GetPrivate()})
	})
}

func TestAChannelThatAFullerArchiveBringsGetsTheKeyThatWaitedForIt(t *testing.T) {
	inSaga(t, func(s *saga) {
		before := s.lose()
		s.hole(func() { s.createChannel("news", "leaked") }, 0)
		s.rotate("second")
		s.restore(before, s.folders[0])
		s.restore(s.hash())
		require.Equal(t, key("second"), s.channel("news").GetStreamKeyHash())
	})
}

func TestAWithdrawalFromTheFundIsCarriedOverOnce(t *testing.T) {
	for _, lost := range []uint64{0, 6000} {
		inSaga(t, func(s *saga) {
			s.must(admin, &pb.UpdateFundRequest{RequestId: "in", Add: 9000 - lost})
			addLost := func() { s.do(admin, &pb.UpdateFundRequest{RequestId: "lost", Add: lost}) }
			withdraw := func() { s.must(admin, &pb.UpdateFundRequest{RequestId: "out", Withdraw: 7000}) }
			before := s.hole(addLost)
			withdraw()
			out := s.restore(before)
			require.LessOrEqual(t, s.inspect().Fund.Balance, uint64(2000))
			require.Equal(t, lost > 0, strings.Contains(strings.Join(out.Waiting, ""), `"withdraw":"4000"`))
			s.run(twinOf(t, s.m))
			addLost()
			s.release()
			withdraw()
			require.Equal(t, []uint64{2000, 7000}, []uint64{s.inspect().Fund.Balance, s.inspect().Fund.Withdrawn})
		})
	}
}

func TestStaleArchivesSellNoBookForARoundWhoseSeedIsPublic(t *testing.T) {
	inSaga(t, func(s *saga) {
		order := s.order("acme", 900, 900)
		order.Draw += 5
		s.registerTickets(stub(s.buy("g0", order), "w0", 0, 900))
		s.hole(func() { s.advance(6) })
		require.True(t, s.restore("").Whole)
		require.GreaterOrEqual(t, s.round(), order.Draw)
		require.EqualValues(t, 900, s.worker("w0").Won)
	})
}

func TestARetiredWorkerStaysRetiredPastAHole(t *testing.T) {
	inSaga(t, func(s *saga) {
		before := s.lose()
		s.must(as("op"), s.join("op", "w0", 150))
		s.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w0")})
		require.Empty(t, s.restore(before).EnterAgain)
		require.Equal(t, pb.Worker_STANDING_RETIRED, s.worker("w0").Standing)
	})
}

func TestTheRecordingsOfAChannelWhoseCreationIsLostCanBePlayedOrErased(t *testing.T) {
	inSaga(t, func(s *saga) {
		before := s.hole(func() { s.createChannel("news", "first") })
		lost := s.channel("news")
		s.advance(1)
		s.restore(before)
		s.release()
		s.createChannel("news", "entered again")
		require.Zero(t, s.retention(lost).State, "a fuller archive may yet bring it back")
		s.deleteNews()
		require.Equal(t, pb.GetRetentionResponse_STATE_DELETED, s.retention(lost).State, "the recordings are nobody's")
		s.createChannel("news", "before the sweep")
		require.Equal(t, pb.GetRetentionResponse_STATE_DELETED, s.retention(lost).State)
	})
}

func TestAnEarlierDeletionDoesNotEraseAChannelWhoseCreationIsLost(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.restore(s.hole(func() { s.advance(1) }))
		s.release()
		s.createChannel("news", "first")
		s.deleteNews()
		before := s.hole(func() { s.createChannel("news", "second") })
		lost := s.channel("news")
		s.advance(1)
		s.restore(before)
		s.release()
		require.NotZero(t, s.channel("news").DeletedAfterRestore)
		require.Zero(t, s.retention(lost).State)
	})
}

func TestADeletedChannelsRecordingsAreErasedHoweverOftenItsNameIsUsedAgain(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		first := s.channel("news")
		for i := range 70 {
			s.advance(1)
			s.deleteNews()
			s.createChannel("news", strconv.Itoa(i))
			require.Equal(t, pb.GetRetentionResponse_STATE_DELETED, s.retention(first).State, i)
		}
	})
}
