package money

import (
	"cmp"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// LifeOf returns the Name of the life that made a change.
func LifeOf(c *pb.Change) int64 { return cmp.Or(c.GetLifeUnixMs(), c.GetRestoredUnixMs()) }

// Order compares changes by when they were made. nil is before all.
func Order(a, b *pb.Change) int {
	return cmp.Or(cmp.Compare(LifeOf(a), LifeOf(b)), cmp.Compare(a.GetSerial(), b.GetSerial()))
}

// IsRelease reports whether a change says what a ledger had of its earlier lives when it was released. A life's first says what it began with.
func IsRelease(c *pb.Change) bool { return c.GetFollows() != nil && c.Serial > 1 }

// Has reports whether a ledger with this record of a life, which may be nil, has that life's change.
func Has(life *pb.Life, serial uint64) bool {
	_, lacks := gapOf(life, serial)
	return serial <= life.GetChanges() && !lacks
}

func gapOf(life *pb.Life, serial uint64) (int, bool) {
	gaps := life.GetGaps()
	at, _ := slices.BinarySearchFunc(gaps, serial, func(g *pb.Life_Gap, serial uint64) int { return cmp.Compare(g.Last, serial) })
	return at, at < len(gaps) && gaps[at].First <= serial
}

// gain notes a change that the ledger did not have.
func gain(life *pb.Life, serial uint64) {
	gap := &pb.Life_Gap{First: life.Changes + 1, Last: serial}
	at, inGap := gapOf(life, serial)
	if inGap {
		gap = life.Gaps[at]
		life.Gaps = slices.Delete(life.Gaps, at, at+1)
	}
	if serial < gap.Last {
		life.Gaps = slices.Insert(life.Gaps, at, &pb.Life_Gap{First: serial + 1, Last: gap.Last})
	}
	if gap.First < serial {
		life.Gaps = slices.Insert(life.Gaps, at, &pb.Life_Gap{First: gap.First, Last: serial - 1})
	}
	life.Changes = max(life.Changes, serial)
}

// noteLast lets a redo tell the changes that a backup has from later ones that were given their serials.
func (s *common) noteLast(c *pb.Change) {
	l := s.lineage
	if l.LastChanges == nil {
		l.LastChanges = map[int64]*pb.LastChange{}
	}
	l.LastChanges[c.LifeUnixMs] = &pb.LastChange{Serial: c.Serial, Time: max(c.Time, l.LastChanges[c.LifeUnixMs].GetTime())}
}

func (s *state) lives() []*pb.Life { return append(slices.Clip(s.lineage.Earlier), s.lineage.Present) }

func (s *state) life(name int64) *pb.Life {
	for _, life := range s.lives() {
		if Name(life) == name {
			return life
		}
	}
	return nil
}

// hasAllBefore reports whether the ledger is sure to have every change that c's life had when it made c.
// It knows what a life went on from only if the backup is of that life, or the newest release that it has redone is.
func (s *state) hasAllBefore(c *pb.Change) bool {
	l, name := s.lineage, c.LifeUnixMs
	if name == 0 || name != l.ClosedBeforeUnixMs && name != LifeOf(l.Release) || s.life(name).GetChanges()+1 != c.Serial {
		return false
	}
	return !slices.ContainsFunc(slices.Concat(l.Earlier, l.Release.GetFollows().GetLives()), func(known *pb.Life) bool {
		own := s.life(Name(known))
		return Name(known) >= l.ClosedBeforeUnixMs && (own.GetChanges() < known.Changes || len(own.GetGaps()) > 0)
	})
}

// hasAnyAfter reports whether the ledger has a change of an earlier life that was made after c.
func (s *state) hasAnyAfter(c *pb.Change) bool {
	return slices.ContainsFunc(s.lineage.Earlier, func(life *pb.Life) bool {
		return Order(&pb.Change{LifeUnixMs: Name(life), Serial: life.Changes}, c) > 0
	})
}

// outlive keeps the present life the newest, when a clock was wrong and a log has a later name.
func (s *state) outlive(name int64) {
	was := s.lineage.Present
	if name <= Name(was) {
		return
	}
	life := &pb.Life{RestoredUnixMs: was.RestoredUnixMs, BeganUnixMs: s.dateAfter(name, s.funds.seed(s.round))}
	for _, stamp := range s.lineage.Stamps {
		if stamp.LifeUnixMs == Name(was) {
			stamp.LifeUnixMs, stamp.Serial = Name(life), 0
		}
	}
	s.begin(life, false)
}

// placeOf returns where a change stands among the names of lives. That is its life's name, or just before the life that outlive began in its stead.
func (s *common) placeOf(c *pb.Change) int64 {
	place := LifeOf(c)
	for _, life := range s.lineage.Earlier {
		if c.LifeUnixMs != 0 && life.RestoredUnixMs == c.LifeUnixMs {
			place = max(place, Name(life)-1)
		}
	}
	return place
}

// claim reports whether no newer change has set a setting since the restore, and if so stamps it with this one.
// So the newest wins in whatever order the logs come, and over them all wins what is set while the ledger is paused.
func (s *common) claim(setting string, c *pb.Change) bool {
	if s.superseded(setting, c) {
		return false
	}
	if s.lineage.Stamps == nil {
		s.lineage.Stamps = map[string]*moneyv1.Lineage_Stamp{}
	}
	s.lineage.Stamps[setting] = &moneyv1.Lineage_Stamp{LifeUnixMs: s.placeOf(c), Serial: c.Serial}
	return true
}

func (s *common) superseded(setting string, c *pb.Change) bool {
	stamp := s.lineage.Stamps[setting]
	return cmp.Or(cmp.Compare(stamp.GetLifeUnixMs(), s.placeOf(c)), cmp.Compare(stamp.GetSerial(), c.Serial)) > 0
}

// settingsOf names what a change sets. Money needs no stamps, since sums come out the same in any order.
func settingsOf(c *pb.Change) (all []string) {
	switch change := c.Change.(type) {
	case *pb.Change_Edit_:
		for _, field := range change.Edit.Fields {
			all = append(all, settingOf(change.Edit, field))
		}
	case *pb.Change_RetireWorker:
		all = []string{standingOf(change.RetireWorker)}
	}
	return all
}
