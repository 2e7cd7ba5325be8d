package money_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/restore"
	"github.com/tombola-live/tombola/internal/raft"
)

const (
	usageHour = 500_000
	// usageLag is how much usage a restore may lose.
	usageLag = 5 * time.Second
)

func (s *saga) sampleUsage(m *money.Machine) (life int64, totals []*moneyv1.Batch_Usage) {
	if !m.Dates().Settled {
		return 0, nil
	}
	for channel, ms := range *s.usage.Load() {
		totals = append(totals, &moneyv1.Batch_Usage{Channel: channel, Hour: usageHour, Ms: ms, Price: 3 * ms})
	}
	return m.Stats().Life, totals
}

func (s *saga) playlists() *playlist.Machine {
	m := playlist.NewMachine()
	for channel, ms := range *s.usage.Load() {
		m.RaiseUsage(channel, "", playlist.Usage{Hour: usageHour, Ms: ms, Price: 3 * ms})
	}
	return m
}

// use has a channel list so much more, once the nodes have taken their first sample, and waits until they have archived that.
func (s *saga) use(channel string, ms uint64) {
	s.advance(1)
	time.Sleep(usageLag)
	s.settle()
	totals := maps.Clone(*s.usage.Load())
	totals[channel] += ms
	s.usage.Store(&totals)
	time.Sleep(usageLag)
	s.settle()
}

func (s *saga) restoredUsage(to string) map[string]uint64 { return s.usageIn(s.restore(to).Backup) }

func (s *saga) usageIn(backup []byte) map[string]uint64 {
	groups, used := playlink.NewServer(&identity.Network{PlaylistGroups: 1}), map[string]uint64{}
	machines := func(int) []raft.Machine {
		return append([]raft.Machine{money.New()}, cell.New().Share(groups.Machines())...)
	}
	require.NoError(s, raft.ReplayBackup(backup, s.network.Key(), machines))
	for channel, history := range groups.MachineOf("").Histories() {
		total := history.Recent()[0]
		require.Equal(s, 3*total.Ms, total.Price)
		used[channel] = total.Ms
	}
	return used
}

func TestUsagePastAHoleIsKept(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.use("news", 2000)
		before := s.lose()
		s.createChannel("sport", "first")
		s.use("news", 4000)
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
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.use("news", 1000)
		s.loseBranch(func() { s.use("news", 6000) })
		s.use("news", 2000)
		require.EqualValues(t, 9000, s.restoredUsage(s.hash())["news"], "what came before they parted counts once")
	})
}

func TestARestoreKeepsAllUsageButThatOfTheLastFiveSeconds(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.use("news", 2000)
		s.usage.Store(&map[string]uint64{"news": 6000})
		time.Sleep(usageLag)
		out, err := s.replay("") // The nodes still run, so this is what a crash leaves.
		require.NoError(t, err)
		require.EqualValues(t, 6000, s.usageIn(out.Backup)["news"])
	})
}

// Each seed lists, loads old backups, and restores to any end from some of the files. The last restore has them all.
func TestRestoresNeverCountUsageTwiceAndLoseNoneThatAFileHas(t *testing.T) {
	for seed := range uint64(30) {
		inSaga(t, func(s *saga) {
			random := rand.New(rand.NewPCG(seed, 0))
			s.createChannel("news", "first")
			listed, backups, folders := uint64(0), [][]byte{s.backup()}, slices.Clone(s.folders)
			restoreAnyEnd := func(paths []string) {
				out, err := s.replay("", paths...)
				if stopped, ok := errors.AsType[*restore.Stopped](err); ok {
					ends := slices.DeleteFunc(stopped.Ends, func(e restore.End) bool { return !e.Restorable })
					out, err = s.replay(ends[random.IntN(len(ends))].Hash, paths...)
				}
				require.NoError(t, err, "seed %d", seed)
				backups = append(backups, out.Backup)
			}
			for range 8 {
				ms := 1 + random.Uint64N(9000)
				s.use("news", ms)
				listed, backups = listed+ms, append(backups, s.backup())
				if random.IntN(2) == 0 {
					restoreAnyEnd(slices.DeleteFunc(slices.Clone(folders), func(f string) bool { return f != s.folders[0] && random.IntN(2) == 0 }))
				} else {
					backups = append(backups, backups[random.IntN(len(backups))])
				}
				s.newDisks()
				folders = append(folders, s.folders...)
				s.load(backups[len(backups)-1])
				s.release()
				require.LessOrEqual(t, (*s.usage.Load())["news"], listed, "seed %d", seed)
			}
			restoreAnyEnd(folders)
			require.Equal(t, listed, s.usageIn(backups[len(backups)-1])["news"], "seed %d", seed)
		})
	}
}
