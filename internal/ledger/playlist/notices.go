package playlist

import (
	"slices"
	"strings"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file says when a group makes a notice. Only the group knows of every start, end and gap.

// An Announcement says which notices a broadcast asks for.
type Announcement uint8

// The announcements.
const (
	AnnounceNothing Announcement = iota
	// announceEnds is in the logs of gateways that reported starts themselves.
	announceEnds
	AnnounceAll
)

// announced is what the notices so far say of a channel's newest broadcast.
type announced uint8

const (
	// announcedOver also stands for a broadcast that asked for no notice.
	announcedOver announced = iota
	announcedOnAir
	announcedLost
	// In the rest, the broadcast has listed nothing yet, and nobody hears of it until it does.
	unlisted
	unlistedSuccessor
	unlistedFinished
	unlistedStopped
)

func (m *Machine) announce(ch *channel, broadcast uint64, turn outbox.Turn) {
	if broadcast == ch.broadcast.Number {
		broadcast = ch.publicNumber()
	}
	backup := ch.arbiter.newest.Backup && (turn == outbox.Started || turn == outbox.Resumed)
	m.postAbout(ch, outbox.Notice{Broadcast: broadcast, Turn: turn, Times: ch.resumes, Backup: backup})
	m.noteChange(ch)
}

func (ch *channel) sending(now playview.Time) bool {
	return ch.phase == onAir && now < ch.heard.Add(playview.OffAir) && ch.reconnect.slates.count == 0
}

func (m *Machine) start(ch *channel, cmd *start) Result {
	last, wasOnAir := ch.broadcast.Number, ch.hasBroadcast() && (ch.sending(m.now) || ch.waitsForSender())
	result := m.announceStart(ch, cmd, ch.start)
	if ch.broadcast.Number != last && !wasOnAir {
		ch.startedUnixMs = m.date
	}
	if ch.broadcast.Number != last && m.version >= version.V9 {
		ch.beginCues(m.now, cmd.Sender.Reason.fromStandby() || cmd.Sender.Follows == last)
	}
	return result
}

// announceStart runs a Start by some rule, and makes the notices that follow if it begins a broadcast.
func (m *Machine) announceStart(ch *channel, cmd *start, run func(playview.Time, *start) Result) Result {
	last, lastSender := ch.broadcast, ch.arbiter.newest
	succeeds := ch.announced == announcedOnAir || ch.announced == unlistedSuccessor && ch.sending(m.now)
	lastNumber, continues := ch.publicNumber(), ch.continuesBroadcast(cmd)
	result := run(m.now, cmd)
	if ch.broadcast.Number == last.Number {
		return result
	}
	if continues {
		ch.reconnect.announcedAs = lastNumber
		return result
	}
	if ch.reconnect.announcedAs = 0; ch.announced == announcedOnAir {
		m.announce(ch, lastNumber, outbox.Replaced)
	}
	m.putOff(ch, last, lastSender.Backup, ch.announced, ch.broadcast.Next)
	ch.announcesGaps = cmd.Announce != AnnounceNothing
	switch ch.resumes = 0; {
	case cmd.Announce == AnnounceNothing:
		ch.announced = announcedOver
	case cmd.Announce == announceEnds:
		ch.announced = announcedOnAir
	case succeeds:
		ch.announced = unlistedSuccessor
	default:
		ch.announced = unlisted
	}
	return result
}

// followAnnouncement has the gaps of a broadcast announced if its start was, as it may have been before an upgrade or a restore.
func (ch *channel) followAnnouncement() {
	ch.announcesGaps = ch.announcesGaps || ch.announced != announcedOver
}

// announceAll runs Announce. A broadcast can outlast the gateway that started it, and its lack of a webhook.
func (m *Machine) announceAll(out *Outcome) {
	var unasked []*channel
	for _, ch := range m.timerHeap {
		if ch.announced == announcedOver && !ch.announcesGaps && ch.sending(m.now) {
			unasked = append(unasked, ch)
		}
	}
	slices.SortFunc(unasked, func(a, b *channel) int { return strings.Compare(a.name, b.name) }) // Each replica's heap has its own order.
	for _, ch := range unasked {
		ch.announced, ch.announcesGaps = unlisted, true
		m.settle(ch, out)
	}
}

func (m *Machine) end(ch *channel, cmd *pb.End) Result {
	m.noteEnd(ch, cmd)
	result := ch.end(m.now, cmd)
	if result.Refusal != 0 || ch.waitsForSender() && ch.announced == announcedOnAir {
		return result
	}
	turn, later := outbox.Finished, unlistedFinished
	if cmd.Stopped {
		turn, later = outbox.Stopped, unlistedStopped
	}
	switch ch.announced {
	case announcedOnAir:
		m.announce(ch, cmd.Broadcast, turn)
		ch.announced = announcedOver
	case unlisted:
		ch.announced = later // Its only segment may still be on its way.
	case announcedOver, announcedLost, unlistedSuccessor:
		ch.announced = announcedOver
	case unlistedFinished, unlistedStopped:
	}
	return result
}

// hasListed reports whether the playlist shows video of the newest broadcast.
func (ch *channel) hasListed() bool {
	listed := ch.shown.listed()
	earlier := min(max(ch.broadcast.Next, ch.shown.First)-ch.shown.First, proof.Position(len(listed)))
	return slices.ContainsFunc(listed[earlier:], func(e entryInfo) bool { return !e.Gap })
}

func (m *Machine) noteFirstListing(ch *channel) {
	// Whoever has heard of a replacement waits for the end of its successor, so that is announced whether or not it lists anything.
	if atOnce := ch.announced == unlistedSuccessor && m.version >= version5; !atOnce && (ch.announced < unlisted || !ch.hasListed()) {
		return
	}
	turn := outbox.Started
	if ch.announced == unlistedSuccessor {
		turn = outbox.Resumed
	}
	m.announceNewest(ch, turn)
}

// announceNewest tells of a broadcast that has been unlisted, and of its end if it has had one.
func (m *Machine) announceNewest(ch *channel, turn outbox.Turn) {
	end := ch.announced.end()
	m.announce(ch, ch.broadcast.Number, turn)
	if ch.announced = announcedOnAir; end != 0 {
		m.announce(ch, ch.broadcast.Number, end)
		ch.announced = announcedOver
	}
}

func (m *Machine) noteSilence(ch *channel) {
	m.noteFirstListing(ch)
	switch sending := ch.sending(m.now); {
	case ch.announced == announcedOnAir && ch.waitsForSender():
	case ch.announced == announcedOnAir && ch.reconnect.finished != 0: // Its reconnect window has closed.
		ch.announced = announcedOver
		m.announce(ch, ch.broadcast.Number, outbox.Finished)
	case ch.announced == announcedOnAir && !sending:
		ch.announced = announcedLost
		m.announce(ch, ch.broadcast.Number, outbox.Lost)
	case ch.announced == announcedLost && sending:
		ch.announced = announcedOnAir
		ch.resumes++
		m.announce(ch, ch.broadcast.Number, outbox.Resumed)
	}
}

func (m *Machine) post(n outbox.Notice) {
	if m.version >= version.V9 && n.Turn.NeedsID() {
		n.ID = m.epoch + m.outbox.NextNumber() // A leader draws each epoch at random.
	}
	m.outbox.Post(m.now, m.date, n)
}

func (m *Machine) postAbout(ch *channel, n outbox.Notice) {
	n.Subject, n.Creation = ch.name, ch.creation
	m.post(n)
}

func validReport(r *outbox.Report) bool {
	return r.Valid() && short(r.Operator) && short(r.Restream) && short(r.Cause) && short(r.Creation.Account)
}

// report posts what a gateway has seen, unless one has said so already.
func (m *Machine) report(subject string, r *outbox.Report) {
	if m.outbox.IsNews(m.now, subject, r) {
		m.post(outbox.Notice{Subject: subject, Creation: r.Creation, Turn: r.Turn, Times: r.Times, Operator: r.Operator, Lost: r.Lost, Restream: r.Restream, Cause: r.Cause, WithdrawalID: r.WithdrawalID, Amount: r.Amount})
	}
}

// Reported says whether the group has lately taken this report.
func (m *Machine) Reported(subject string, r outbox.Report) bool {
	return m.outbox.HasMention(subject, &r)
}

// collect runs Collect.
func (m *Machine) collect(gateway uint64, answers []outbox.Answer, out *Outcome) Result {
	c := m.outbox.Collect(m.now, gateway, answers)
	out.Delivered = append(out.Delivered, c.Delivered...)
	return Result{Notices: c.Notices, Dropped: c.Dropped, Refused: c.Refused}
}
