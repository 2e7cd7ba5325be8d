package money

import (
	"cmp"
	"encoding/binary"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Restores make a tree of a ledger's history. Each branch is a life. Gateways and workers notice a restore by its new name,
// and number broadcasts from it.

// wrongClockSpreadMs is how widely the names of lives are scattered when the clock cannot tell them apart.
const wrongClockSpreadMs = 1 << 28

// Name returns the date that tells a life from all others of its network.
func Name(life *pb.Life) int64 { return cmp.Or(life.GetBeganUnixMs(), life.GetRestoredUnixMs()) }

// dateAfter returns a name for a new life. With a clock that is behind, chance keeps two restores of one backup apart.
func (s *state) dateAfter(earlier int64, entropy []byte) int64 {
	if s.now > earlier {
		return s.now
	}
	chance := proof.Sum(binary.BigEndian.AppendUint64(slices.Clip(entropy), uint64(s.now)))
	return earlier + 1 + int64(binary.BigEndian.Uint64(chance[:])%wrongClockSpreadMs)
}

func (s *state) begin(life *pb.Life, upgrade bool) {
	l := s.lineage
	if l.Present.BeganUnixMs == 0 {
		s.carryCapsOver()
	}
	if Name(l.Present) > 0 || l.Present.Changes > 0 {
		l.Earlier = append(l.Earlier, l.Present)
	}
	if l.Present = life; len(l.Earlier) > 0 || l.WithdrawalsHeld || upgrade {
		s.countChange(inLogs5)
	}
}

// nameLife begins a life at a founding or an upgrade. One that is tried twice must not number its changes alike.
func (s *state) nameLife(cmd *moneyv1.Command) {
	if l := s.lineage; s.since(version5) && l.Present.BeganUnixMs == 0 && !l.Resuming && cmd.GetRestore() == nil {
		s.begin(&pb.Life{RestoredUnixMs: l.Present.RestoredUnixMs, BeganUnixMs: s.dateAfter(Name(l.Present), nil)}, s.rules != nil)
	}
}

// resume begins the life that follows a restore.
func (s *state) resume(entropy []byte) {
	l := s.lineage
	if l.Resuming = false; !s.since(version5) {
		l.Earlier, l.Present = s.lives(), &pb.Life{RestoredUnixMs: max(s.now, l.Present.RestoredUnixMs+1)}
		return
	}
	s.recovery.PlaylistsLeap = s.since(version7)
	date := s.dateAfter(max(Name(l.Present), s.recovery.NewestLife), entropy)
	s.begin(&pb.Life{RestoredUnixMs: date, BeganUnixMs: date}, false)
}

// Dates are a ledger's, in Unix ms.
type Dates struct {
	// Restored is 0 for one that never was. Newest is the latest that it knows of.
	Founded, Restored, Newest uint64
	// Settled is false before the founding, and between a restore and the draw that dates it.
	Settled bool
	// PlaylistsLeap is as in a Recovery.
	PlaylistsLeap bool
}

// Dates is cheap. A ledger from before lives had names counts as founded when it got its first.
func (m *Machine) Dates() Dates {
	m.mu.RLock()
	defer m.mu.RUnlock()
	l := m.lineage
	founded := Name(l.Present)
	for _, life := range l.Earlier {
		founded = min(founded, cmp.Or(Name(life), founded))
	}
	return Dates{
		Founded: uint64(founded), Restored: restoreEpochOf(l.Present), Newest: uint64(m.newestDate()),
		Settled: m.rules != nil && !l.Resuming, PlaylistsLeap: m.recovery.PlaylistsLeap,
	}
}
