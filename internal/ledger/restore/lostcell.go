package restore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/proof"
)

// A LostCell is what the archives of a cell on nodes of its own have. Such a cell is never restored: its remains go to the others.
type LostCell struct {
	// Time is that of the last entry, by its leader's clock.
	Time     time.Time
	Warnings []string
	// Machine has the verdicts, orders, books and tickets that the money group may lack.
	Machine *cell.Machine
	// Disputes are those that still await a referee.
	Disputes []*pb.Dispute

	ledger *ledger
}

// ReadLostCell searches folders for one cell's archives, and replays them as far as they lead. It changes no file.
func ReadLostCell(fs vfs.FS, network *proof.Signer, number uint32, folders []string) (*LostCell, error) {
	r := Request{FS: fs, Network: identity.CellKey(network, number)}
	found := map[archive.Kind][]string{}
	for _, folder := range folders {
		had := len(found[archive.Own])
		if _, err := fs.Stat(folder); err != nil {
			return nil, err
		}
		if err := search(r, folder, found); err != nil {
			return nil, err
		}
		if len(found[archive.Own]) == had {
			return nil, fmt.Errorf("%s has no archive of cell %d; give the folders at ledger.archive of that cell's nodes", folder, number)
		}
	}
	set, err := archive.Read(fs, archive.NewKey(r.Network), found[archive.Own])
	if err != nil {
		return nil, err
	}
	// A cell has one history, so the end that is furthest on is the best.
	ends := set.Ends()
	best := slices.IndexFunc(ends, func(e *archive.End) bool { return e.Base != nil })
	if best < 0 {
		return nil, errors.New("the archives have no backup that can be read; add another node's archive")
	}
	l, err := replay(network.Key(), set, ends[best])
	if err != nil {
		return nil, err
	}
	l.preparePlaylists()
	lost := &LostCell{Time: describe(ends[best]).Time, Machine: l.cell, ledger: l}
	lost.Warnings = slices.Concat(fileWarnings(set, found[archive.Renamed]), l.warnings, doubts(set, ends[best], archive.LeftOut{}))
	if best > 0 {
		lost.Warnings = append(lost.Warnings, "the entries have a hole, and those after it were not used; add the other nodes' archives")
	}
	records, unreadable, err := bestEvidenceRecords(r, &files{evidenceRecords: found[archive.EvidenceRecord]}, l.money)
	for _, e := range records {
		if d := e.Dispute; d != nil && d.Ruling == disputes.Open {
			lost.Disputes = append(lost.Disputes, d)
		}
	}
	lost.Warnings = append(lost.Warnings, unreadable...)
	return lost, err
}

// Handover returns what the cell would have given the channel's next, as far as the archives know.
func (c *LostCell) Handover(channel string) []byte {
	return c.ledger.playlists.MachineOf(channel).Handover(channel)
}
