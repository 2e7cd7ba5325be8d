package changelog

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/proof"
)

// A Plan is what some files hold that a restored ledger lacks.
type Plan struct {
	// Changes has each once, in order.
	Changes []*pb.Change
	// Missing describes those that neither the ledger nor any file has.
	Missing []string
	// Forked describes the changes that are not redone because the ledger once gave their serials out twice, and those that it should not have.
	Forked []string
	// LeftOut has, in order, the changes of other histories: those that the ledger lost, or that a release or an upgrade went on without.
	LeftOut []*pb.Change
	// hole is the first missing change that came after the backup, if any.
	hole *pb.Change
}

// StopAtHole leaves out the changes that follow a missing one, and returns them. With them, the ledger would reach a state that it never had.
func (p *Plan) StopAtHole() (after []*pb.Change) {
	var before []*pb.Change
	for _, c := range p.Changes {
		if p.hole != nil && money.Order(c, p.hole) > 0 {
			after = append(after, c)
		} else {
			before = append(before, c)
		}
	}
	p.Changes, p.LeftOut = before, slices.SortedStableFunc(slices.Values(slices.Concat(p.LeftOut, after)), money.Order)
	return after
}

// Read returns the plan for the files of any of a network's nodes, given what its ledger says to a redo of nothing.
// It gives told each event that the webhook has taken.
func Read(network proof.Key, ledger *pb.RedoResponse, delivered func(outbox.DeliveredEvent), paths ...string) (*Plan, error) {
	lives, heirs := map[int64]*pb.Life{}, heirs{map[int64]bool{}, map[int64]int64{}}
	for _, life := range ledger.Lives {
		lives[money.Name(life)] = life
		heirs.hear(life.RestoredUnixMs, life.BeganUnixMs)
	}
	plan, wanted, closed := &Plan{}, map[id]*pb.Change{}, map[string]*pb.Change{}
	forks, forked := &forks{latest: map[id]string{}, twice: map[id]bool{}}, map[string]bool{}
	var upgraded int64
	var releases []*pb.Change
	ended := map[int64]*pb.LastChange{}
	maps.Copy(ended, ledger.LastChanges)
	for _, path := range paths {
		err := scan(path, networkOf(network), delivered, func(c *pb.Change) error {
			if c.GetFollows().GetUpgrade() {
				upgraded = max(upgraded, c.LifeUnixMs)
			} else if money.IsRelease(c) {
				releases = append(releases, c)
			}
			if name := money.LifeOf(c); c.Serial > ended[name].GetSerial() {
				ended[name] = &pb.LastChange{Serial: c.Serial, Time: c.Time}
			}
			heirs.hear(c.RestoredUnixMs, c.LifeUnixMs)
			return forks.read(c)
		})
		if err != nil {
			return nil, err
		}
	}
	// An earlier release keeps no record of an upgrade that staff went back from.
	wentBack := func(c *pb.Change) bool {
		return c.LifeUnixMs != 0 && c.LifeUnixMs < upgraded && lives[c.LifeUnixMs] == nil
	}
	releases = slices.DeleteFunc(append(releases, ledger.Release), func(c *pb.Change) bool { return c == nil || wentBack(c) || forks.abandoned(c) })
	past := pastOf(ledger, releases, ended, heirs)
	for _, path := range paths {
		err := scan(path, networkOf(network), func(outbox.DeliveredEvent) {}, func(c *pb.Change) error {
			switch id := idOf(c); {
			case forks.abandoned(c), money.Has(lives[id.life], id.serial):
				if why := forks.lacks(c, ledger.LastChanges[id.life]); why != "" && id.life >= ledger.ClosedBeforeUnixMs {
					forked[why+": "+Line(c)], closed[Line(c)] = true, c
				}
			case wentBack(c):
				closed[Line(c)] = c
			case past.lacks(id):
				closed[Line(c)] = c
				if why := past.doubts(c); why != "" {
					forked[why+": "+Line(c)] = true
				}
			case wanted[id] == nil:
				wanted[id] = c
			case !proto.Equal(wanted[id], c):
				return fmt.Errorf("the files differ in change %d, so they are not all of one network; %s has %s", c.Serial, path, Line(c))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	plan.LeftOut, plan.Forked = slices.SortedFunc(maps.Values(closed), money.Order), slices.Sorted(maps.Keys(forked))
	plan.Changes = slices.SortedFunc(maps.Values(wanted), money.Order)
	plan.findMissing(ledger, lives, past)
	plan.findSurplus(ledger, past)
	heirs.introduce(plan.Changes)
	return plan, nil
}

// scan passes over the lines of another network, as when a trial has left its log in the same place.
func scan(path, network string, delivered func(outbox.DeliveredEvent), each func(*pb.Change) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// A crash can leave a file with only the start of its first line.
	var other, own, foreign int
	for lines := bufio.NewReader(file); err == nil; {
		var line []byte
		if line, err = lines.ReadBytes('\n'); len(line) > 0 && (err == nil || line[0] != '{') {
			other++
		}
		if t := parseDeliveredEvent(line, network); t != nil {
			own++
			delivered(*t)
		} else if c := parse(line); c != nil && cmp.Or(c.Network, network) != network {
			foreign++
		} else if c != nil {
			own, err = own+1, cmp.Or(each(c), err)
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		return err
	case own == 0 && foreign > 0:
		return fmt.Errorf("%s is the change log of another network", path)
	case own == 0 && other > 0:
		return fmt.Errorf("%s is not a change log; that is the file at ledger.change_log, or changes.jsonl in a ledger node's folder", path)
	}
	return nil
}

// findMissing looks for every change up to the last that the ledger, the files, or a later life in them has heard of.
func (p *Plan) findMissing(ledger *pb.RedoResponse, lives map[int64]*pb.Life, past past) {
	last, found := map[int64]uint64{}, map[int64][]span{}
	hear := func(lives []*pb.Life) {
		for _, life := range lives {
			last[money.Name(life)] = max(last[money.Name(life)], life.Changes)
		}
	}
	hear(ledger.Lives)
	for _, c := range p.Changes {
		id := idOf(c)
		last[id.life], found[id.life] = max(last[id.life], id.serial), append(found[id.life], span{id.serial, id.serial})
		hear(c.GetFollows().GetLives())
	}
	for _, name := range slices.Sorted(maps.Keys(last)) {
		missing := without(without(gapsOf(lives[name]), found[name]), gapsOf(&pb.Life{Changes: last[name]}))
		if past.isBefore(name) {
			missing = without(missing, gapsOf(past.kept[name]))
		}
		if past.undone[name] {
			continue
		}
		for _, s := range missing {
			p.Missing = append(p.Missing, s.describe(name))
			if first := (&pb.Change{LifeUnixMs: name, Serial: s.first}); p.hole == nil && followsBackup(ledger, first) {
				p.hole = first
			}
		}
	}
}

// followsBackup reports whether a change came after all that a ledger had when it was restored. Its last life began with that restore.
func followsBackup(ledger *pb.RedoResponse, c *pb.Change) bool {
	return !slices.ContainsFunc(ledger.Lives[:max(len(ledger.Lives)-1, 0)], func(life *pb.Life) bool {
		return money.Order(c, &pb.Change{LifeUnixMs: money.Name(life), Serial: life.Changes}) <= 0
	})
}

// findSurplus lists what the ledger has and a later release went on without, which no redo can take out.
func (p *Plan) findSurplus(ledger *pb.RedoResponse, past past) {
	for _, life := range ledger.Lives {
		// What was done since this restore came after every release, whatever their dates.
		present := life.RestoredUnixMs == ledger.Lives[len(ledger.Lives)-1].RestoredUnixMs
		if name := money.Name(life); !present && name >= ledger.ClosedBeforeUnixMs && past.isBefore(name) {
			for _, s := range without(gapsOf(past.kept[name]), gapsOf(life)) {
				p.Forked = append(p.Forked, "the ledger has "+s.describe(name)+", but an earlier restore was released without them, so some may have been asked for twice")
			}
		}
	}
}
