package restore

import (
	"cmp"
	"maps"
	"math"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// branchUsage adds up the usage of all branches of a ledger's history. It never counts a listing twice, whatever
// files are missing, and however often they have been restored before. See journal/decisions/ledger/usage-across-restores.md.
type branchUsage struct {
	// lives is by channel, hour and the name of a life.
	lives map[string]map[uint32]map[int64]usageRange
	// creators has the accounts that created a channel of each name, on any branch.
	creators map[string][]string
}

// A usageRange is the lowest and the highest total that an hour is known to have had in one life. What lies between was listed in that life.
type usageRange struct{ low, high playlist.Usage }

func readBranchUsage(set *archive.Set) (branchUsage, error) {
	u := branchUsage{map[string]map[uint32]map[int64]usageRange{}, map[string][]string{}}
	for _, d := range set.Decisions() {
		if c := money.CommandOf(d.Decision).GetCreateChannel(); c != nil {
			u.creators[c.Name] = append(u.creators[c.Name], c.Account)
		}
	}
	return u, set.Batches(0, func(b *moneyv1.Batch) {
		for _, sample := range b.Usage {
			u.add(b.UsageLife, sample)
		}
	})
}

func (u branchUsage) add(life int64, sample *moneyv1.Batch_Usage) {
	if u.lives[sample.Channel] == nil {
		u.lives[sample.Channel] = map[uint32]map[int64]usageRange{}
	}
	hours := u.lives[sample.Channel]
	if hours[sample.Hour] == nil {
		hours[sample.Hour] = map[int64]usageRange{}
	}
	life = cmp.Or(life, unknownLife)
	r := usageRange{
		low:  playlist.Usage{Hour: sample.Hour, Ms: sample.Ms - sample.AddedMs, Price: sample.Price - sample.AddedPrice},
		high: playlist.Usage{Hour: sample.Hour, Ms: sample.Ms, Price: sample.Price},
	}
	if known, ok := hours[sample.Hour][life]; ok {
		if r.high = longer(r.high, known.high); known.low.Ms < r.low.Ms {
			r.low = known.low
		}
	}
	hours[sample.Hour][life] = r
}

// unknownLife is for samples that name none. They may include any other life's usage, so they come last, and add nothing to it.
const unknownLife = math.MaxInt64

func longer(a, b playlist.Usage) playlist.Usage {
	if b.Ms > a.Ms {
		return b
	}
	return a
}

// of returns a channel's totals, oldest first. It returns none for a name that another account has had, since they may be that one's.
func (u branchUsage) of(c *pb.Channel) (totals []playlist.Usage) {
	if slices.ContainsFunc(u.creators[c.Name], func(account string) bool { return account != c.Account }) {
		return nil
	}
	hours := u.lives[c.Name]
	for _, hour := range slices.Sorted(maps.Keys(hours)) {
		totals = append(totals, sumOf(hours[hour]))
	}
	return totals
}

// sumOf relies on a life's totals including only its own usage, and that of lives with lower names.
func sumOf(lives map[int64]usageRange) (sum playlist.Usage) {
	for _, life := range slices.Sorted(maps.Keys(lives)) {
		r := lives[life]
		if life != unknownLife {
			sum.Ms, sum.Price = sum.Ms+r.high.Ms-r.low.Ms, sum.Price+r.high.Price-min(r.high.Price, r.low.Price)
		}
		sum.Hour = r.high.Hour
		sum = longer(sum, r.high)
	}
	return sum
}
