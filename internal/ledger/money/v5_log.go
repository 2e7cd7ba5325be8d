package money

import (
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Released builds numbered the lines of their change logs, and kept the count in the state. A replay of their entries
// must reach the same count, since an import goes on from it. Nothing is counted since version 6.

// A loggedIn says which versions had a line for a kind of change.
type loggedIn int

const (
	inLogs4 loggedIn = iota
	inLogs4And5
	inLogs5
)

func (s *common) countChange(versions loggedIn) {
	if s.since(version5) && versions != inLogs4 || !s.since(version5) && s.upgraded && versions != inLogs5 {
		s.log(&pb.Change{})
	}
}

func (s *common) countRetirement(w *worker) {
	if s.since(version5) {
		s.log(&pb.Change{Change: &pb.Change_RetireWorker{RetireWorker: w.Key}})
	}
}

// log gives a change its serial.
func (s *common) log(c *pb.Change) {
	if !s.usesChangeLog() || s.redoing {
		return
	}
	life := s.lineage.Present
	life.Changes++
	c.RestoredUnixMs, c.LifeUnixMs, c.Serial = life.RestoredUnixMs, life.BeganUnixMs, life.Changes
	if s.awaitsRedo() {
		for _, setting := range settingsOf(c) {
			s.claim(setting, c)
		}
	}
	if c.Time = time.UnixMilli(s.now).UTC().Format(time.RFC3339); c.LifeUnixMs != 0 {
		s.noteLast(c)
	}
}

// noteBackup allows for books that are bought while the backup is read.
func (s *state) noteBackup() {
	if s.usesChangeLog() {
		s.lineage.BackedUpDraws = s.round + 2*s.rules.BookRounds
	}
}

// addAndCountVoids counts only those of a book that a backup may have.
func (s *common) addAndCountVoids(b *book, more []*pb.Slice) bool {
	const perLine = 256
	before := b.VoidTotal
	taken := b.addVoids(more)
	if b.VoidTotal > before && b.Draw <= s.lineage.BackedUpDraws {
		for range slices.Chunk(more, perLine) {
			s.countChange(inLogs5)
		}
	}
	return taken
}

func (s *common) noteWork(o *operator, day uint32) {
	if s.version == version5 && s.now > 0 && !slices.Contains(o.unlogged, day) {
		o.unlogged = append(o.unlogged, day)
	}
}

// logWorkMs is how often tallies go to the change log. A line for each report would be several a second from each gateway.
const logWorkMs = 60_000

// logWork logs each day's sum, and not what it gained, since a backup may have part of that.
func (s *state) logWork(lastRoundMs int64) {
	if lastRoundMs/logWorkMs == s.now/logWorkMs {
		return
	}
	for _, name := range keys(s.funds.operators) {
		o := s.funds.operators[name]
		for _, day := range o.days {
			if slices.Contains(o.unlogged, day.Day) {
				s.countChange(inLogs5)
			}
		}
		o.unlogged = nil
	}
}

// redoWork keeps the later of two sums, in whatever order they come.
func (s *state) redoWork(w *pb.Change_Work) error {
	o, err := s.funds.operatorFor(redoer, w.Operator, ownerOrAdmin)
	if err != nil {
		return err
	}
	if day := o.day(w.Day); entries(w.Tally) > entries(day.Tally) {
		day.Tally = AddTally(nil, w.Tally)
	}
	return nil
}

// entries counts a tally's tickets and voids, which only grow.
func entries(t *pb.Tally) uint64 {
	count := t.GetTickets()
	for _, v := range t.GetVoids() {
		count += v.Tickets
	}
	return count
}
