package restore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A LostCell is what the archives of a cell on nodes of its own have. Such a cell is never restored: its remains go to the others.
type LostCell struct {
	// Time is that of the last entry, by its leader's clock.
	Time     time.Time
	Warnings []string
	// Machine has the verdicts, orders, books and tickets that the money group may lack.
	Machine *cell.Machine
	// Disputes has all of the last day. Those with a ruling still bar their bytes, or clear another cell's copy.
	Disputes []*pb.Dispute

	ledger *ledger
	// recordingNotices is by channel.
	recordingNotices map[string][]*playlistv1.Notice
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
	lost := &LostCell{Time: describe(ends[best]).Time, Machine: l.cell, ledger: l, recordingNotices: l.recordingNotices()}
	lost.Warnings = slices.Concat(fileWarnings(set, found[archive.Renamed]), l.warnings, doubts(set, ends[best], archive.LeftOut{}))
	if best > 0 {
		lost.Warnings = append(lost.Warnings, "the entries have a hole, and those after it were not used; add the other nodes' archives")
	}
	records, unreadable, err := bestEvidenceRecords(r, &files{evidenceRecords: found[archive.EvidenceRecord]}, l.money)
	for _, e := range records {
		if d := e.Dispute; d != nil {
			lost.Disputes = append(lost.Disputes, d)
		}
	}
	lost.Warnings = append(lost.Warnings, unreadable...)
	return lost, err
}

// Handover returns what the cell would have given the channel's next, as far as the archives know.
func (c *LostCell) Handover(channel string) []byte {
	handover := c.ledger.playlists.MachineOf(channel).Handover(channel)
	if len(handover) == 0 {
		return nil
	}
	return pbconv.Append(handover, &playlistv1.Channel{Undelivered: c.recordingNotices[channel]}) // Encoded messages in a row read as one.
}

// WasLive reports whether a channel's playlist was open when the archives end.
func (c *LostCell) WasLive(channel string) bool {
	summary, _ := c.ledger.playlists.MachineOf(channel).Describe(channel)
	return summary.Live
}

// recordingNotices gathers those that wait. Each is in the group of its recording's ID, and so in no channel's handover.
func (l *ledger) recordingNotices() map[string][]*playlistv1.Notice {
	byChannel := map[string][]*playlistv1.Notice{}
	for _, n := range slices.SortedFunc(maps.Keys(l.playlists.WaitingNotices()), func(a, b outbox.Notice) int { return cmp.Compare(a.Number, b.Number) }) {
		if channel, _, ok := recording.ParseID(n.Subject); ok && n.Turn != outbox.Gapped && l.money.ActiveVersion() >= version.V9 {
			byChannel[channel] = append(byChannel[channel], n.Proto())
		}
	}
	return byChannel
}
