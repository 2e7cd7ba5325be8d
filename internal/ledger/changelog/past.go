package changelog

import (
	"maps"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// A past is what the ledger that was lost had of all lives.
type past struct {
	// kept is what the newest release had of the lives before its own. People have gone on from there, and asked again for what it lacked.
	before int64
	kept   map[int64]*pb.Life
	// undone has the lives of restores after which the nodes were started on their old folders again.
	undone map[int64]bool
	heirs  heirs
}

// pastOf takes the releases that the logs have, and each life's last change. A release that the backup has closes its earlier lives altogether.
func pastOf(ledger *pb.RedoResponse, releases []*pb.Change, ended map[int64]*pb.LastChange, heirs heirs) past {
	p := past{before: ledger.ClosedBeforeUnixMs, undone: map[int64]bool{}, heirs: heirs}
	names := slices.Sorted(maps.Keys(ended))
	for _, release := range slices.Backward(slices.SortedFunc(slices.Values(releases), money.Order)) {
		own, kept := money.LifeOf(release), map[int64]*pb.Life{}
		if p.undone[own] || own <= p.before {
			continue
		}
		for _, life := range release.GetFollows().GetLives() {
			if name := money.Name(life); !p.isBefore(name) {
				kept[name] = life
			}
		}
		last, until := own, max(ended[own].GetTime(), release.Time)
		// A life whose dates are before its own name had a clock that was behind.
		for _, name := range names {
			if end := ended[name]; name >= p.before && name < own && end.Serial > kept[name].GetChanges() && end.Time > until && until >= dateOf(own) {
				last, until = name, end.Time
			}
		}
		if last == own {
			p.before, p.kept = own, kept
			break
		}
		for _, name := range names {
			p.undone[name] = p.undone[name] || heirs.of(name) > last && heirs.of(name) <= own
		}
	}
	return p
}

func dateOf(life int64) string { return time.UnixMilli(life).UTC().Format(time.RFC3339) }

func (p past) isBefore(life int64) bool { return p.heirs.of(life) < p.before }

func (p past) lacks(at id) bool {
	return p.undone[at.life] || p.isBefore(at.life) && !money.Has(p.kept[at.life], at.serial)
}

// doubts says why staff must hear of a change that the past lacks, if only dates say which ledger was the real one.
func (p past) doubts(c *pb.Change) string {
	switch {
	case c.GetFollows() != nil:
		return ""
	case p.undone[money.LifeOf(c)]:
		return "a restored ledger made this, and the one that it had replaced ran later"
	case c.Time > dateOf(p.before):
		return "a ledger made this after a restore had replaced it"
	}
	return ""
}
