package restore

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
)

// A ledger is the machines of all groups, with no node.
type ledger struct {
	network   proof.Key
	money     *money.Machine
	playlists *playlink.Server
	cell      *cell.Machine
	// warnings are about the cell's entries.
	warnings []string
	// started has the channels that have begun a broadcast since the backup. Before version 9, no checkpoint says what became of that.
	started map[string]bool
	// checkpointed has those of which the archive has a handover, and says whether one of these is a checkpoint.
	checkpointed map[string]bool
	// These two are by channel.
	sessions       map[string][]*moneyv1.Batch_Session
	endedUploaders map[string][]playlist.EndedUploader
	// branchUsage is empty unless the files have entries that the ledger lacks.
	branchUsage branchUsage
}

// reset makes new machines for so many groups.
func (l *ledger) reset(groups int) []raft.Machine {
	l.money, l.cell, l.playlists = money.New(), cell.New(), playlink.NewServer(&identity.Network{PlaylistGroups: groups - 1})
	return l.machines()
}

func (l *ledger) machines() []raft.Machine {
	return append([]raft.Machine{l.money}, l.cell.Share(l.playlists.Machines())...)
}

func (l *ledger) snapshots() (all [][]byte, err error) {
	for _, m := range l.machines() {
		var snapshot bytes.Buffer
		if err := m.Freeze()(&snapshot); err != nil {
			return nil, err
		}
		all = append(all, snapshot.Bytes())
	}
	return all, nil
}

func (l *ledger) backup() ([]byte, error) {
	snapshots, err := l.snapshots()
	return raft.BackupOf(l.network, snapshots), err
}

// replay returns the ledger at an end. Its playlist groups are those of the backup, with the checkpoints, the usage and the webhook's progress from after it.
func replay(network proof.Key, set *archive.Set, end *archive.End) (*ledger, error) {
	snapshots, err := end.Base.Snapshots()
	if err != nil {
		return nil, err
	}
	l := &ledger{network: network, started: map[string]bool{}, checkpointed: map[string]bool{}, sessions: set.Sessions()}
	if l.endedUploaders, err = decodeEndedUploaders(set); err != nil {
		return nil, err
	}
	for group, m := range l.reset(len(snapshots)) {
		if err := m.Restore(snapshots[group]); err != nil {
			return nil, fmt.Errorf("%s: %w", end.Base.Path, err)
		}
	}
	if err := set.Replay(end, l.money); err != nil {
		return nil, err
	}
	delivered, settled, ofCell := deliveries{}, notices{}, cellEntries{next: map[string][]byte{}}
	applied := money.Spans(l.money.History().Applied)
	var unreadable error
	err = set.Batches(end.Base.Head.Moment.Mark.Count, func(b *moneyv1.Batch) {
		if !applied.Has(b.End.Mark) {
			return
		}
		for _, a := range b.Adoptions {
			unreadable = cmp.Or(unreadable, l.adopt(a))
		}
		for _, u := range b.Usage {
			l.raiseUsage(u)
		}
		settled.add(b)
		ofCell.add(b.CellEntries, l.cell.Mark().GetCount())
		for _, channel := range b.Started {
			l.started[channel] = true
		}
		for _, d := range b.Delivered {
			delivered.add(outbox.DeliveredEvent{Channel: d.Channel, Broadcast: d.Broadcast, Times: d.Resumes, OnAir: d.OnAir, Convicted: d.Convicted})
		}
	})
	if err == nil {
		l.warnings, err = ofCell.replay(l.cell)
	}
	err = cmp.Or(err, unreadable, l.repost(settled))
	for _, channel := range slices.Sorted(maps.Keys(l.checkpointed)) {
		l.playlists.MachineOf(channel).ResumeOffline(channel)
	}
	l.catchUp(delivered)
	return l, err
}

// raiseUsage leaves out a sample of an account that has since lost the name.
func (l *ledger) raiseUsage(u *moneyv1.Batch_Usage) {
	if c := l.money.ChannelRecord(u.Channel); c == nil || u.Account == "" || u.Account == c.Account {
		l.playlists.MachineOf(u.Channel).RaiseUsage(u.Channel, u.Account, playlist.Usage{Hour: u.Hour, Ms: u.Ms, Price: u.Price})
	}
}

// adopt takes a channel that has come from another cell since the backup, or a checkpoint.
func (l *ledger) adopt(archived *moneyv1.Batch_Adoption) error {
	a := playlist.Adoption{Channel: archived.Channel, Adopt: new(playlistv1.Adopt)}
	if err := cmp.Or(proto.Unmarshal(archived.Adopt, a.Adopt), l.playlists.MachineOf(a.Channel).AdoptOffline(a)); err != nil {
		return fmt.Errorf("the archived state of channel %s: %w", a.Channel, err)
	}
	l.checkpointed[a.Channel] = l.checkpointed[a.Channel] || a.Epoch == 0
	return nil
}

// notices says of each encoded one that has waited for the webhook whether any node saw it settled.
type notices map[string]bool

func (settled notices) add(b *moneyv1.Batch) {
	for _, n := range b.Waiting {
		if !settled[string(n)] {
			settled[string(n)] = false
		}
	}
	for _, n := range b.Settled {
		settled[string(n)] = true
	}
}

func (l *ledger) repost(settled notices) error {
	var waiting []outbox.Notice
	for encoded, isSettled := range settled {
		n, err := outbox.DecodeNotice([]byte(encoded))
		if err != nil {
			return err
		}
		if isSettled {
			l.playlists.MachineOf(n.Subject).Unpost(n)
		} else {
			waiting = append(waiting, n)
		}
	}
	slices.SortFunc(waiting, func(a, b outbox.Notice) int { return cmp.Compare(a.Number, b.Number) })
	for _, n := range waiting {
		l.playlists.MachineOf(n.Subject).Repost(n)
	}
	return nil
}

// preparePlaylists follows all changes to the money group.
func (l *ledger) preparePlaylists() {
	l.money.EachAccess(func(c *pb.Channel, _ uint64) {
		group := l.playlists.MachineOf(c.Name)
		if group.UpgradeOffline(); l.started[c.Name] && !l.checkpointed[c.Name] && !c.Deleted {
			group.ReopenOffline(c.Name, money.Renditions(c))
		}
		l.noteSessions(c.Name)
		l.noteEndedUploaders(c.Name)
		for _, total := range l.branchUsage.of(c) {
			group.RaiseUsage(c.Name, c.Account, total)
		}
	})
}

func decodeEndedUploaders(set *archive.Set) (map[string][]playlist.EndedUploader, error) {
	all := map[string][]playlist.EndedUploader{}
	for channel, uploaders := range set.EndedUploaders() {
		for _, encoded := range uploaders {
			e, err := playlist.DecodeEndedUploader(encoded)
			if err != nil {
				return nil, fmt.Errorf("an ended uploader of channel %s: %w", channel, err)
			}
			all[channel] = append(all[channel], e)
		}
	}
	return all, nil
}

// noteEndedUploaders keeps them off the air.
func (l *ledger) noteEndedUploaders(channel string) {
	for _, e := range l.endedUploaders[channel] {
		l.playlists.MachineOf(channel).NoteEndedOffline(channel, e)
	}
}

// noteSessions has a channel go on refusing recordings of its connections.
func (l *ledger) noteSessions(channel string) {
	for _, shown := range l.sessions[channel] {
		l.playlists.MachineOf(channel).NoteSessionOffline(playlist.Session{Channel: channel, ID: shown.Id, Connection: shown.Connection})
	}
}

// deliveries has what the webhook has taken: each channel's last start or end, and every conviction.
type deliveries map[outbox.DeliveredEvent]outbox.DeliveredEvent

func (d deliveries) add(t outbox.DeliveredEvent) {
	of := outbox.DeliveredEvent{Channel: t.Channel}
	if t.Convicted {
		of = t
	}
	if last, known := d[of]; !known || t.Compare(last) > 0 {
		d[of] = t
	}
}

func (l *ledger) catchUp(delivered deliveries) {
	for _, t := range slices.SortedFunc(maps.Values(delivered), func(a, b outbox.DeliveredEvent) int { return cmp.Or(cmp.Compare(a.Channel, b.Channel), a.Compare(b)) }) {
		l.playlists.MachineOf(t.Channel).CatchUp(t)
	}
}
