package playlist

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file replays logs of versions 1 to 5. It calls today's rules, and adds what those logs did differently. It is frozen.
// Nobody waits for the result of such a command, so only its effect on the state is kept.

// These are the parts of the state that only those logs use. upgradeTo6 clears them.
type (
	oldChannel struct {
		// firstUpload is the one that the newest broadcast began with.
		firstUpload Upload
		// uploads has the last few that were listed before version 5, oldest first.
		uploads []listedUpload
		doubts  []doubt // the last few, oldest first
	}
	oldSlot struct {
		// sentMs is the latest of a holder.
		sentMs uint32
		// upload is the one that its segment ends in, and retried the lowest that a later broadcast began with.
		upload, retried Upload
		// file is the upload that its segment is a part of, in version 5.
		file Upload
	}
)

// firstRevision is where a channel's count begins since version 5. No earlier count has come near it.
const firstRevision = 1 << 40

// upgradeTo6 runs just before the first protobuf batch, so at the same place in the log on every node.
func (m *Machine) upgradeTo6() {
	m.version = version6
	m.outbox.ForgetCollectorV4()
	m.levelRevisions()
	for _, ch := range m.channels {
		ch.adoptListed()
		ch.adoptFates()
		ch.old = oldChannel{}
		for i := range ch.pending {
			ch.pending[i].old = oldSlot{}
		}
		m.timerHeap.schedule(ch, m.version)
	}
}

// levelRevisions brings replicas to one count. 19020d4 counted fewer changes than a replay of its log does, so each
// replica's depends on where its last snapshot of that release was.
func (m *Machine) levelRevisions() {
	for _, ch := range m.channels {
		ch.shown.Revision = max(ch.shown.Revision, firstRevision)
	}
}

func (m *Machine) applyOld(entry []byte) (Outcome, error) {
	var b oldBatch
	if err := canon.Unmarshal(entry, &b); err != nil {
		return Outcome{}, fmt.Errorf("the playlist entry of version %d is damaged: %w", entry[0], err)
	}
	if m.version > version5 {
		return Outcome{}, errors.New("the playlist entry is of an older version than the one before it")
	}
	if m.version = b.Version; b.Begins && m.version == version5 {
		m.levelRevisions()
	}
	out := m.tick(&b.Batch)
	for i := 0; !out.Void && i < len(b.commands); i++ {
		if cmd := &b.commands[i]; cmd.valid(m.version) {
			m.runOld(cmd, b.Hour, &out)
		}
	}
	if m.version < version5 {
		m.outbox.ForgetDroppedV4()
	}
	return out, nil
}

func (cmd *oldCommand) valid(version uint32) bool {
	if cmd.Op == opCollect || cmd.Op == opAnnounce {
		return cmd.Channel == "" && (cmd.Op == opAnnounce || version < version5 || cmd.Round != nil)
	}
	if cmd.Channel == "" || !short(cmd.Channel) || !validListing(cmd.Listing.Proto()) {
		return false
	}
	switch cmd.Op {
	case opStart:
		return validLadder(playview.LadderProto(cmd.Ladder))
	case opReport:
		return cmd.Report != nil && validReport((*outbox.Report)(cmd.Report))
	case opDeliveredEvent:
		return cmd.Report != nil
	case opUploaded, opAttribute:
		return cmd.Upload.Sum != 0
	case opDispute, opYield, opAbort:
		return cmd.Source != proof.Hash{}
	case opLease, opGapReport, opOpen, opDecide:
		return validSegment(&pb.Segment{Digest: cmd.Source[:], DurationMs: cmd.DurationMs})
	}
	return slices.Contains([]oldOp{opEnd, opSkip, opLeap, opControl, opForget, opFinish}, cmd.Op)
}

func (m *Machine) runOld(cmd *oldCommand, hour uint32, out *Outcome) {
	switch {
	case cmd.Op == opCollect && m.version < version5:
		m.outbox.CollectV4(m.now, cmd.Ingested.Clock, uint64(cmd.Position))
	case cmd.Op == opCollect:
		m.collect(cmd.Ingested.Clock, pbconv.Slice(cmd.Round.answers, func(a oldAnswer) outbox.Answer { return outbox.Answer(a) }), out)
	case cmd.Op == opAnnounce:
		m.announceAll(out)
	case cmd.Op == opForget:
		m.forget(cmd.Channel, cmd.ChannelControl.Ends)
	case cmd.Op == opReport:
		m.report(cmd.Channel, (*outbox.Report)(cmd.Report))
	case cmd.Op == opDeliveredEvent:
		m.catchUp(outbox.DeliveredEventOf(cmd.Channel, cmd.Broadcast, cmd.Report.Turn, cmd.Report.Times), out)
	default:
		isNew := m.channels[cmd.Channel] == nil
		ch, refusal := m.channel(cmd.Channel, cmd.Op == opStart || cmd.Op == opControl || cmd.Op == opAttribute)
		if refusal != 0 {
			return
		}
		if m.version == version5 {
			ch.adoptListed()
			ch.followAnnouncement()
		} else if isNew {
			ch.shown.Revision = 0
		}
		m.runOldOn(ch, cmd, hour, out)
		m.settle(ch, out)
	}
}

func (m *Machine) runOldOn(ch *channel, cmd *oldCommand, hour uint32, out *Outcome) {
	switch cmd.Op {
	case opStart:
		m.startOld(ch, cmd)
	case opEnd:
		m.end(ch, &pb.End{Broadcast: cmd.Broadcast, Next: uint64(cmd.Position), Stopped: cmd.Stopped})
	case opSkip:
		ch.skip(m.now, &pb.Skip{Broadcast: cmd.Broadcast, Next: uint64(cmd.Position)})
	case opLeap:
		m.leap(ch, cmd.Broadcast, cmd.Position, out)
	case opControl:
		m.applyControl(ch, cmd.ChannelControl)
	case opUploaded:
		ch.noteWhole(cmd.Broadcast, cmd.Upload, cmd.UploadHash, cmd.Segments)
	case opAttribute:
		ch.inquire(m.now, cmd.origin, cmd.file(), cmd.Closing)
	case opFinish:
		m.finish(ch, cmd.Upload)
	case opDispute:
		if cmd.Upload.Sum != 0 {
			ch.addDoubt(doubt{cmd.firstUpload(), cmd.Upload.Number, cmd.Broadcast, true})
		}
		ch.dispute(&cmd.segment)
	case opYield, opAbort:
		// A Yield left its position to another gateway, unless the broadcast was fenced.
		if s := ch.slot(cmd.Position); s != nil && (cmd.Op == opAbort || s.lease.broadcast != ch.broadcast.Number) {
			ch.abort(m.now, &cmd.segment)
		}
	default:
		if cmd.Op == opGapReport {
			ch.reportGap(m.now, &cmd.segment)
		} else {
			m.takeOld(ch, cmd, hour)
		}
		if m.version == version5 {
			ch.notePosition(&cmd.segment)
		}
	}
}

func (cmd *oldCommand) file() *File { return &File{cmd.Upload, cmd.UploadHash, cmd.Marks} }

func (m *Machine) startOld(ch *channel, cmd *oldCommand) {
	asked := &oldStart{&start{cmd.origin, cmd.Nonce, cmd.Ladder, cmd.Session, cmd.Announce, cmd.LeastNumber, cmd.Sender, 0}, *cmd.file()}
	last := ch.broadcast.Number
	if m.version == version5 {
		m.announceStart(ch, asked.start, func(now playview.Time, _ *start) Result { return ch.startV5(now, asked) })
	} else {
		m.announceStart(ch, asked.start, func(now playview.Time, _ *start) Result { return ch.startV4(now, asked, cmd.beforeV4) })
		ch.announcesGaps, ch.debuts = false, nil
	}
	if ch.broadcast.Number != last {
		ch.old.firstUpload, ch.beganUnderControl = cmd.Upload, !cmd.beforeV4
	}
}

func (ch *channel) startV4(now playview.Time, cmd *oldStart, beforeV4 bool) Result {
	u := cmd.File.Upload
	if _, answered := ch.screen(cmd.start); answered || !ch.takeUpload(now, u) {
		return Result{}
	}
	if !beforeV4 {
		ch.doubtRetries(u)
	}
	if beforeV4 || ch.resumesWith(u) || !ch.lastShouldHaveEnded(now) {
		ch.dropArriving(now)
	}
	ch.dropRetried(now, u)
	ch.begin(now, cmd.start)
	return Result{}
}

// takeOld runs a Lease, an Open or a Decide.
func (m *Machine) takeOld(ch *channel, cmd *oldCommand, hour uint32) {
	seg, gateway := &cmd.segment, cmd.Ingested.Clock
	var before slot
	if s := ch.slot(cmd.Position); s != nil {
		before = *s
	}
	waits := ch.behind(seg) != 0
	if cmd.beforeV4 {
		// A request that its publisher made before the holder's had lain in a slow gateway, and took nothing over.
		outdated := before.holder != gateway && cmd.sentMs != 0 && cmd.sentMs < before.old.sentMs
		waits = cmd.waits || outdated
	}
	superseded := cmd.Op != opLease && cmd.Broadcast != ch.broadcast.Number && before.superseded(cmd.Upload)

	var r Result
	switch {
	case cmd.Op == opLease:
		r = ch.lease(m.now, seg, waits)
	case cmd.Op == opOpen || superseded:
		r = ch.open(m.now, seg, waits || cmd.Op == opDecide, cmd.Sole)
	default:
		r = ch.decide(m.now, hour, seg, &pb.Decide{
			Sole: cmd.Sole, Listing: cmd.Listing.Proto(), Until: uint64(cmd.Until), Price: cmd.Price,
			Checked: cmd.Checked, Refereed: cmd.Refereed, Stale: cmd.Stale,
		}, m.version)
		ch.usage.keep(oldKeptHours)
	}
	s := ch.slot(cmd.Position)
	turnedAway := slices.Contains([]playview.Refusal{playview.ErrFenced, playview.ErrTooLate, playview.ErrConflict, playview.ErrTooFarAhead}, r.Refusal)
	if s == nil || before.decided || turnedAway || cmd.Op == opLease && waits {
		return
	}
	if superseded {
		ch.giveUp(m.now, s)
	}
	if cmd.beforeV4 && s.holder == gateway {
		s.old.sentMs = max(s.old.sentMs, cmd.sentMs)
		s.exposed = s.exposed || before.holder != 0 && before.holder != gateway
	}
	if m.version == 4 && !before.opened() && s.opened() {
		s.old.upload = cmd.Upload
	}
	if m.version < version5 && s.decided && !s.entry.Gap() {
		ch.noteListed(cmd.Upload, &s.entry)
	}
}
