package restore

import (
	"cmp"
	"maps"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// leftOutUsage is what was archived beside left-out entries. Each is a total, so an hour that two branches share gets the larger.
type leftOutUsage struct {
	totals map[string]map[uint32]playlist.Usage
	// creators has the accounts that created a channel of each name, on any branch.
	creators map[string][]string
}

func readLeftOutUsage(set *archive.Set, left money.Spans) (leftOutUsage, error) {
	u := leftOutUsage{map[string]map[uint32]playlist.Usage{}, map[string][]string{}}
	if len(left) == 0 {
		return u, nil
	}
	for _, d := range set.Decisions() {
		if c := money.CommandOf(d.Decision).GetCreateChannel(); c != nil {
			u.creators[c.Name] = append(u.creators[c.Name], c.Account)
		}
	}
	earliest := slices.MinFunc(left, func(a, b *moneyv1.Span) int { return cmp.Compare(a.First, b.First) })
	return u, set.Batches(left, earliest.First, u.add)
}

func (u leftOutUsage) add(b *moneyv1.Batch) {
	for _, total := range b.Usage {
		if u.totals[total.Channel] == nil {
			u.totals[total.Channel] = map[uint32]playlist.Usage{}
		}
		if hours := u.totals[total.Channel]; total.Ms > hours[total.Hour].Ms {
			hours[total.Hour] = playlist.Usage{Hour: total.Hour, Ms: total.Ms, Price: total.Price}
		}
	}
}

// of returns a channel's totals, oldest first. It returns none for a name that another account has had, since they may be that one's.
func (u leftOutUsage) of(c *pb.Channel) []playlist.Usage {
	if slices.ContainsFunc(u.creators[c.Name], func(account string) bool { return account != c.Account }) {
		return nil
	}
	return slices.SortedFunc(maps.Values(u.totals[c.Name]), func(a, b playlist.Usage) int { return cmp.Compare(a.Hour, b.Hour) })
}
