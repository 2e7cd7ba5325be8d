package playlist

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// Freeze returns a function that writes the state as it is now, and may run beside later calls.
// Equal states give equal bytes. It is quick, because entries never change and need no copy.
func (m *Machine) Freeze() func(io.Writer) error {
	channels := make([]channel, 0, len(m.channels))
	for _, ch := range m.channels {
		ch.shown.frozen = true
		channels = append(channels, *ch)
		channels[len(channels)-1].detach()
	}
	buf, appendChannel := m.header(), appendChannel
	if m.version < version6 {
		buf, appendChannel = m.oldHeader(), appendOldChannel
	}
	return func(w io.Writer) error {
		slices.SortFunc(channels, func(a, b channel) int { return cmp.Compare(a.name, b.name) })
		_, err := w.Write(buf)
		for i := 0; err == nil && i < len(channels); i++ {
			buf = appendChannel(buf[:0], &channels[i])
			_, err = w.Write(buf)
		}
		return err
	}
}

// detach has a copy of a channel stop sharing what commands change in place.
func (ch *channel) detach() {
	ch.pending, ch.uploadLog, ch.debuts = slices.Clone(ch.pending), ch.uploadLog.clone(), slices.Clone(ch.debuts)
	ch.listers, ch.cues = slices.Clone(ch.listers), ch.cues.clone()
	ch.oldSenders, ch.old.uploads, ch.old.doubts = ch.oldSenders.clone(), slices.Clone(ch.old.uploads), slices.Clone(ch.old.doubts)
}

func (m *Machine) header() []byte {
	return pbconv.Append([]byte{protobufSnapshot}, &pb.Snapshot{
		Version: m.version, Now: uint64(m.now), Epoch: m.epoch, EpochBegan: uint64(m.epochBegan), UnixMs: m.date, Outbox: m.outbox.Proto(),
		Restored: m.restored.Proto(),
	})
}

// appendChannel adds to a snapshot. Encoded messages in a row read as one, so the whole is never in memory.
func appendChannel(to []byte, ch *channel) []byte {
	return pbconv.Append(to, &pb.Snapshot{Channels: []*pb.Channel{ch.proto()}})
}

// Restore replaces the state with what Freeze wrote, in this or an earlier release. On an error it changes nothing.
func (m *Machine) Restore(snapshot []byte) error {
	if len(snapshot) == 0 || snapshot[0] < 1 || snapshot[0] > protobufSnapshot {
		return fmt.Errorf("the playlist snapshot is not of a version from 1 to %d; run the build that wrote it", protobufSnapshot)
	}
	restored := NewMachine()
	restore := restored.restoreOld
	if snapshot[0] == protobufSnapshot {
		restore = restored.restore
	}
	if err := restore(snapshot); err != nil {
		return fmt.Errorf("the playlist snapshot is damaged: %w", err)
	}
	if err := version.Check(restored.version); err != nil {
		return err
	}
	for _, ch := range restored.channels {
		restored.timerHeap.schedule(ch, restored.version)
		restored.indexWrongOutputs(ch)
	}
	*m = *restored
	return nil
}

func (m *Machine) restore(snapshot []byte) error {
	var s pb.Snapshot
	if err := proto.Unmarshal(snapshot[1:], &s); err != nil {
		return err
	}
	if s.Version < version6 {
		return errors.New("it has no version")
	}
	m.version, m.now, m.epoch, m.epochBegan, m.date = s.Version, playview.Time(s.Now), s.Epoch, playview.Time(s.EpochBegan), s.UnixMs
	m.outbox, m.restored = outbox.Of(s.Outbox), restoredOf(s.Restored)
	for _, stored := range s.Channels {
		ch, err := channelOf(stored)
		if err != nil {
			return fmt.Errorf("channel %q: %w", stored.Name, err)
		}
		if m.channels[ch.name] = ch; stored.ControlIsStale {
			m.markStale(ch)
		}
		m.indexCellOrders(ch)
	}
	return nil
}

func (ch *channel) proto() *pb.Channel {
	listed := ch.shown.listed()
	sources := make([]byte, 0, len(listed)*len(proof.Hash{}))
	for i := range listed {
		sources = append(sources, listed[i].source[:]...)
	}
	shown := ch.shown
	shown.SinceMs = 0 // It follows from the rest.
	return &pb.Channel{
		Name:      ch.name,
		Nonces:    pbconv.Slice(ch.nonces, func(n nonce) []byte { return n[:] }),
		Sessions:  pbconv.Slice(ch.sessions.seen, func(s session) uint64 { return uint64(s) }),
		Broadcast: ch.broadcast.Number, BroadcastNext: uint64(ch.broadcast.Next), Ladder: playview.LadderProto(ch.ladder),
		Phase: uint32(ch.phase), Heard: uint64(ch.heard), Lifetime: uint64(ch.lifetime),
		Announced: uint32(ch.announced), Resumes: ch.resumes, AnnouncesGaps: ch.announcesGaps, Debuts: pbconv.Slice(ch.debuts, debut.proto),
		Usage: ch.usage.proto(), ChannelControl: ch.control.Proto(), BeganUnderControl: ch.beganUnderControl,
		Shown: shown.change(playview.Cursor{}), Sources: sources, Pending: pbconv.Slice(ch.pending, slot.proto),
		SenderConnected: ch.arbiter.connected.Proto(), SenderSince: uint64(ch.arbiter.since), SenderEnds: ch.arbiter.ends,
		SenderSwitch: ch.arbiter.newest.Proto(), TakenOver: uint64(ch.arbiter.takenOver), Connections: ch.sessions.connections,
		Uploads: ch.uploadLog.proto(), Unseen: ch.unseen.proto(), ListedRanges: pbconv.Slice(ch.listers, listedRange.proto), StartedUnixMs: ch.startedUnixMs,
		WrongOutputs: pbconv.Slice(ch.wrongOutputs, savedWrongOutput), PartsEnd: uint64(ch.partsEnd), RightParts: pbconv.Slice(ch.rightParts, playview.Withdrawal.Proto),
		Reconnect: ch.reconnect.proto(), Cues: ch.cues.proto(), MoveEpoch: ch.placement.epoch, Released: ch.placement.released,
		RescuedUnixMs: ch.rescuedUnixMs, ControlIsStale: ch.controlIsStale, Creation: ch.creation.Proto(),
		Undelivered: pbconv.Slice(ch.undelivered, outbox.Notice.Proto), Checkpoints: ch.checkpoints, ReturnedUnixMs: ch.returnedUnixMs,
		PlaceHeldUntil: uint64(ch.placeHeldUntil),
	}
}

func channelOf(m *pb.Channel) (*channel, error) {
	ch := &channel{
		name:      m.Name,
		nonces:    pbconv.Slice(m.Nonces, func(bytes []byte) (n nonce) { copy(n[:], bytes); return n }),
		sessions:  sessionLog{pbconv.Slice(m.Sessions, func(s uint64) session { return session(s) }), m.Connections},
		broadcast: playview.Broadcast{Number: m.Broadcast, Next: proof.Position(m.BroadcastNext)}, ladder: playview.LadderOf(m.Ladder),
		phase: phase(m.Phase), heard: playview.Time(m.Heard), lifetime: playview.Time(m.Lifetime),
		announced: announced(m.Announced), resumes: m.Resumes, announcesGaps: m.AnnouncesGaps, debuts: pbconv.Slice(m.Debuts, debutOf),
		control: controlOf(m.ChannelControl), beganUnderControl: m.BeganUnderControl, pending: pbconv.Slice(m.Pending, slotOf),
		arbiter:   arbiter{connected: readingOf(m.SenderConnected), since: playview.Time(m.SenderSince), ends: m.SenderEnds, newest: SwitchOf(m.SenderSwitch), takenOver: playview.Time(m.TakenOver)},
		uploadLog: uploadLogOf(m.Uploads), unseen: unseenUsageOf(m.Unseen), listers: pbconv.Slice(m.ListedRanges, listedRangeOf), startedUnixMs: m.StartedUnixMs,
		wrongOutputs: pbconv.Slice(m.WrongOutputs, savedWrongOutputOf), partsEnd: proof.Position(m.PartsEnd), rightParts: pbconv.Slice(m.RightParts, playview.WithdrawalOf),
		reconnect: reconnectStateOf(m.Reconnect), cues: cueQueueOf(m.Cues), placement: placement{m.MoveEpoch, m.Released},
		rescuedUnixMs: m.RescuedUnixMs, creation: playview.CreationFromProto(m.Creation),
		undelivered: pbconv.Slice(m.Undelivered, outbox.NoticeOf), checkpoints: m.Checkpoints, returnedUnixMs: m.ReturnedUnixMs,
		placeHeldUntil: playview.Time(m.PlaceHeldUntil),
	}
	shown, err := playview.DecodeChange(m.Shown)
	if err != nil {
		return nil, err
	}
	sources := pbconv.Slice(slices.Collect(slices.Chunk(m.Sources, len(proof.Hash{}))), pbconv.Hash)
	if !ch.shown.restore(shown, sources) || !ch.usage.restore(m.Usage) || !ch.inOrder() || ch.phase > ended {
		return nil, errors.New("its parts do not fit together")
	}
	ch.shown.reconnectWindow, ch.shown.sendingUntil, ch.shown.SinceMs = ch.reconnect.Window, ch.reconnect.sendingUntil, ch.shownSinceMs()
	return ch, nil
}

// inOrder reports whether the pending positions follow those that are shown.
func (ch *channel) inOrder() bool {
	for i := range ch.pending {
		if ch.pending[i].entry.Position != ch.shown.next()+proof.Position(i) {
			return false
		}
	}
	return true
}

func (s slot) proto() *pb.Slot {
	return &pb.Slot{
		Entry: s.entry.Proto(), Decided: s.decided, Source: s.source[:], Deadline: uint64(s.deadline), Ingested: s.ingested.Proto(), AgeUnknown: s.ageUnknown,
		LeaseHeader: s.lease.header[:], LeaseBroadcast: s.lease.broadcast, LeaseExpires: uint64(s.lease.expires),
		Holder: s.holder, Contested: s.contested, Exposed: s.exposed, Disputer: s.disputer, Binding: s.binding.proto(),
		Committed: s.committed.Proto(), PartsShown: uint32(s.partsShown), PartsHour: s.partsUsage.Hour, PartsPrice: s.partsUsage.Price, Tracks: s.tracks.Proto(),
	}
}

func slotOf(m *pb.Slot) slot {
	return slot{
		entry: playview.EntryOf(m.Entry), decided: m.Decided, source: pbconv.Hash(m.Source), deadline: playview.Time(m.Deadline), ingested: readingOf(m.Ingested), ageUnknown: m.AgeUnknown,
		lease:  lease{pbconv.Hash(m.LeaseHeader), m.LeaseBroadcast, playview.Time(m.LeaseExpires)},
		holder: m.Holder, contested: m.Contested, exposed: m.Exposed, disputer: m.Disputer, binding: bindingOf(m.Binding),
		committed: playview.CommittedPartsOf(m.Committed), partsShown: min(int(m.PartsShown), len(m.Committed.GetParts())),
		partsUsage: Usage{Hour: m.PartsHour, Price: m.PartsPrice}, tracks: playview.TracksOf(m.Tracks),
	}
}

func (d debut) proto() *pb.Debut {
	return &pb.Debut{Broadcast: d.broadcast, From: uint64(d.from), To: uint64(d.to), End: uint32(d.end), Backup: d.backup}
}

func debutOf(m *pb.Debut) debut {
	return debut{m.Broadcast, proof.Position(m.From), proof.Position(m.To), outbox.Turn(m.End), m.Backup}
}

func (h *History) proto() *pb.History {
	m := new(pb.History)
	for _, u := range append([]Usage{h.old, h.newest}, h.closed...) {
		m.Hours, m.Ms, m.Prices = append(m.Hours, u.Hour), append(m.Ms, u.Ms), append(m.Prices, u.Price)
	}
	return m
}

func (h *History) restore(m *pb.History) bool {
	all := make([]Usage, len(m.GetHours()))
	if len(all) < 2 || len(m.Ms) != len(all) || len(m.Prices) != len(all) {
		return false
	}
	for i := range all {
		all[i] = Usage{m.Hours[i], m.Ms[i], m.Prices[i]}
	}
	*h = History{all[0], all[1], all[2:]}
	return true
}
