package changelog

import (
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A ledger that loses most of its disks goes on from a node that may have been behind, and gives serials out again.
// Logs that outlived their nodes' folders then have two dates for one serial. The ledger went on without the earlier change, and all that followed it.

// forks finds those. The order of a file says nothing, since a restored node writes its backup's last changes again.
type forks struct {
	// latest has each change's date, in a form that sorts, and twice those that have an earlier one too.
	latest map[id]string
	twice  map[id]bool
}

func (f *forks) read(c *pb.Change) error {
	at := idOf(c)
	// A life from before format 5 has no name, so its lines may be another network's.
	if date, seen := f.latest[at]; seen && date != c.Time && c.LifeUnixMs != 0 {
		f.twice[at] = true
	}
	f.latest[at] = max(f.latest[at], c.Time)
	return nil
}

// abandoned reports whether the ledger lost a change, and went on without it.
func (f *forks) abandoned(c *pb.Change) bool {
	for at := range f.twice {
		if at.life == c.LifeUnixMs && at.serial <= c.Serial && c.Time < f.latest[at] {
			return true
		}
	}
	return false
}

// lacks says why a ledger does not have a change that is not to be redone, or "" if it has it. last is nil if the ledger never lived that life.
func (f *forks) lacks(c *pb.Change, last *pb.LastChange) string {
	hasSerial := c.Serial <= last.GetSerial()
	switch lost := f.abandoned(c); {
	case hasSerial && c.Time > last.Time:
		return "the backup has a change in place of this one, which the ledger had lost with its disks"
	case lost && (!hasSerial || !f.abandoned(&pb.Change{LifeUnixMs: c.LifeUnixMs, Serial: last.Serial, Time: last.Time})):
		return "the ledger lost this with its disks, and went on without it"
	}
	return ""
}
