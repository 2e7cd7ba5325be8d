package money_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// use archives a channel's total for an hour.
func (s *saga) use(channel string, ms uint64) {
	s.advance(1)
	s.used(&moneyv1.Batch_Usage{Channel: channel, Hour: 500_000, Ms: ms})
}

func (s *saga) restoredUsage(to string) map[string]uint64 { return s.usageIn(s.restore(to).Backup) }

func (s *saga) usageIn(backup []byte) map[string]uint64 {
	groups, used := playlink.NewServer(&identity.Network{PlaylistGroups: 1}), map[string]uint64{}
	machines := func(int) []raft.Machine { return append([]raft.Machine{money.New()}, groups.Machines()...) }
	require.NoError(s, raft.ReplayBackup(backup, s.network.Key(), machines))
	for channel, history := range groups.MachineOf("").Histories() {
		used[channel] = history.Recent()[0].Ms
	}
	return used
}

func TestUsagePastAHoleIsKept(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.use("news", 2000)
		before := s.lose()
		s.createChannel("sport", "first")
		s.use("news", 6000)
		s.use("sport", 4000)
		require.Equal(t, map[string]uint64{"news": 6000, "sport": 4000}, s.restoredUsage(before))
	})
}

func TestALeftOutChannelsUsageIsNotBilledToItsNamesake(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.loseBranch(func() { s.createChannel("news", "acme's"); s.use("news", 6000) })
		s.must(as("beta"), &pb.Channel{Name: "news", Account: "beta", StreamKeyHash: key("beta's")})
		s.use("news", 2000)
		require.Equal(t, map[string]uint64{"news": 2000}, s.restoredUsage(s.hash()))
	})
}

func TestAnHourThatTwoBranchesShareHasTheUsageOfBoth(t *testing.T) {
	const symptom = "the hour has only the larger total"
	if knownbug.Fails(t, symptom) {
		return
	}
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.loseBranch(func() { s.use("news", 6000) })
		s.use("news", 2000)
		require.EqualValues(t, 8000, s.restoredUsage(s.hash())["news"], symptom)
	})
}

func TestARestoreKeepsTheUsageOfTheLastMinute(t *testing.T) {
	const symptom = "the archive does not have it yet"
	if knownbug.Fails(t, symptom) {
		return
	}
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.use("news", 2000)
		go s.used(&moneyv1.Batch_Usage{Channel: "news", Hour: 500_000, Ms: 6000})
		defer time.Sleep(time.Minute)
		time.Sleep(30 * time.Second)
		out, err := s.replay("")
		require.NoError(t, err)
		require.EqualValues(t, 6000, s.usageIn(out.Backup)["news"], symptom)
	})
}
