// Package playlist is the replicated state machine that orders each channel's
// segments. It does no I/O and reads no clock: time arrives in its commands.
package playlist

import (
	"container/heap"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A Machine is the state of one playlist group. It is not safe for concurrent use.
type Machine struct {
	// version is that of the newest batch that was applied.
	version    uint32
	now        playview.Time
	epoch      uint64
	epochBegan playview.Time
	channels   map[string]*channel
	timerHeap  timerHeap
	outbox     outbox.Outbox
	// date is that of the last batch, in Unix ms.
	date uint64
	// restored is the last restore that the group has leapt past.
	restored Restored
	// withWrongOutputs has the channels that have some.
	withWrongOutputs map[string]*channel
	// withForgotten has those whose forgotten entries are kept.
	withForgotten map[string]*channel
	// withStaleControl names those whose controls are.
	withStaleControl map[string]bool
	// withCellOrders names those whose controls hold any.
	withCellOrders map[string]bool
	chronicle      *chronicle
	// changed has those of which the batch that is being applied will make checkpoints.
	changed map[string]*channel
}

// NewMachine returns a group with no channels, at time zero.
func NewMachine() *Machine {
	return &Machine{version: version5, channels: map[string]*channel{}, withWrongOutputs: map[string]*channel{}}
}

// An Outcome is what applying a batch did.
type Outcome struct {
	// Void says that the batch was not of the current epoch, and did nothing.
	Void bool
	// Results has one for each command.
	Results []Result
	// Changed names each channel whose View changed, perhaps more than once.
	Changed []string
	// ShowedGap says that a playlist has a new gap.
	ShowedGap bool
	// Started names the channels that began a broadcast.
	Started []string
	// Sessions has those that no other connection may now show.
	Sessions []Session
	// EndedUploaders has what a restore must be told of those.
	EndedUploaders []EndedUploaderNews
	// Adopted has the channels that came from other cells, and the checkpoints.
	Adopted []Adoption
	// Delivered has the starts and ends that the webhook's service has now taken.
	Delivered []outbox.DeliveredEvent
}

// Now returns the group's clock.
func (m *Machine) Now() playview.Time { return m.now }

// Due returns the current epoch, and the least Elapsed with which one of its batches would find something due.
func (m *Machine) Due() (epoch uint64, elapsed playview.Time) {
	if len(m.timerHeap) == 0 {
		return m.epoch, never
	}
	return m.epoch, max(m.timerHeap[0].due, m.now) - m.epochBegan
}

// Since encodes a channel's Change for a receiver that has all that is behind a cursor, and
// returns the cursor that it will then have. It returns nil if the channel has never broadcast.
func (m *Machine) Since(channel string, have playview.Cursor) ([]byte, playview.Cursor) {
	ch := m.channels[channel]
	if !ch.hasBroadcast() {
		return nil, have
	}
	return ch.shown.change(have), ch.shown.end()
}

// Apply advances the clock, settles what fell due, and then runs the commands in order.
func (m *Machine) Apply(b *pb.Batch) Outcome {
	if m.version < version6 {
		m.upgradeTo6()
	}
	if m.version < version.V9 && b.Version >= version.V9 {
		for _, ch := range m.channels {
			ch.upgradeCues()
		}
	}
	m.version = max(m.version, b.Version)
	leapt := m.takeUp(restoredOf(b.Restored))
	out := m.tick(b)
	out.Changed = append(out.Changed, leapt...)
	if !out.Void {
		out.Results = make([]Result, len(b.Commands))
		for i, cmd := range b.Commands {
			out.Results[i] = m.run(cmd, b.Hour, &out)
		}
	}
	out.Adopted = append(out.Adopted, m.takeCheckpoints()...)
	return out
}

// tick applies all of a batch but its commands.
func (m *Machine) tick(b *pb.Batch) (out Outcome) {
	if b.Begins {
		m.beginEpoch(b, &out)
	} else if b.Epoch != m.epoch {
		return Outcome{Void: true}
	}
	m.now, m.date = max(m.now, m.epochBegan+playview.Time(b.Elapsed)), b.UnixMs
	for len(m.timerHeap) > 0 && m.timerHeap[0].due <= m.now {
		m.settle(m.timerHeap[0], &out)
	}
	return out
}

func (m *Machine) beginEpoch(b *pb.Batch, out *Outcome) {
	m.epoch, m.epochBegan = b.Epoch, m.now
	// A wall clock may be wrong, so this only ever brings a gap forward, and only where no reading tells the age.
	var outage playview.Time
	if m.date != 0 && b.UnixMs > m.date {
		outage = playview.Time(b.UnixMs - m.date)
	}
	clocks := make(map[uint64]int64, len(b.Readings))
	for _, r := range b.Readings {
		clocks[r.Clock] = r.Ms
	}
	for _, ch := range m.timerHeap {
		ch.arbiter.redate(m.now, clocks)
		ch.oldSenders.forgetUploadDates()
		if m.version >= version7 {
			ch.uploadLog.age(outage)
		}
		if len(ch.pending) > 0 {
			if undated := ch.recomputeDeadlines(m.now, outage, clocks); undated != ch.shown.Undated && m.version >= version7 {
				ch.shown.Undated = undated
				ch.shown.Revision++
				out.Changed = append(out.Changed, ch.name)
			}
			ch.due = ch.nextDue(m.version)
		}
	}
	heap.Init(&m.timerHeap)
}

func (m *Machine) run(cmd *pb.Command, hour uint32, out *Outcome) (r Result) {
	if !Valid(cmd) {
		return Result{Refusal: playview.ErrInvalid}
	}
	if m.refusesAsMoved(cmd) {
		return Result{Refusal: playview.ErrMoved}
	}
	switch op := cmd.Op.(type) {
	case *pb.Command_Release:
		r.Refusal = m.release(cmd.Channel, op.Release)
	case *pb.Command_Adopt:
		r.Refusal = m.adopt(cmd.Channel, op.Adopt, out)
	case *pb.Command_ResetControl:
		m.resetControl(cmd.Channel, controlOf(op.ResetControl), out)
	case *pb.Command_Collect:
		r = m.collect(cmd.Clock, pbconv.Slice(op.Collect.Answers, outbox.AnswerOf), out)
	case *pb.Command_Announce:
		m.announceAll(out)
	case *pb.Command_Forget:
		m.forget(cmd.Channel, op.Forget.Ends)
	case *pb.Command_ConfirmWithdrawal:
		m.confirmWithdrawal(cmd.Channel, playview.WrongOutputOf(op.ConfirmWithdrawal))
		if ch := m.channels[cmd.Channel]; ch != nil {
			m.noteChange(ch)
		}
	case *pb.Command_Handshake:
		r.Refusal = m.handshake(cmd.Channel, op.Handshake, out)
	case *pb.Command_LookUp:
		r = m.lookUp(cmd.Channel, op.LookUp)
	case *pb.Command_Report:
		m.report(cmd.Channel, outbox.ReportOf(op.Report))
	case *pb.Command_DeliveredEvent:
		m.catchUp(outbox.DeliveredEventOf(cmd.Channel, op.DeliveredEvent.Broadcast, outbox.Turn(op.DeliveredEvent.Turn), op.DeliveredEvent.Times), out)
	default:
		mayBeNew := cmd.GetStart() != nil || cmd.GetChannelControl() != nil || cmd.GetUploadClaim() != nil || cmd.GetWithdraw().GetEarlierBroadcast() != 0
		ch, refusal := m.channel(cmd.Channel, mayBeNew)
		if refusal != 0 {
			return Result{Refusal: refusal}
		}
		ch.followAnnouncement()
		last, ended, phase, sinceMs := ch.broadcast.Number, ch.uploadLog.ended, ch.phase, m.SinceMs(ch.name)
		if r = m.runOn(ch, cmd, hour, out); ch.broadcast.Number != last {
			out.noteStart(cmd)
		}
		m.redate(ch, sinceMs)
		out.noteEnded(ch, ended)
		if cmd.GetLease() != nil || cmd.GetOpen() != nil {
			r.SinceMs = m.SinceMs(ch.name)
		}
		if r.Refusal == 0 && !comesWithEachSegment(cmd) || ch.phase != phase {
			m.noteChange(ch)
		}
		m.settle(ch, out)
	}
	return r
}

func (m *Machine) lookUp(name string, cmd *pb.LookUp) Result {
	ch := m.channels[name]
	if m.version < version7 || ch == nil {
		return Result{Refusal: playview.ErrInvalid}
	}
	position := proof.Position(cmd.Position)
	var r Result
	switch source, decided := ch.lookUp(position); source {
	case proof.Hash{}:
	case pbconv.Hash(cmd.Digest):
		r = Result{Entry: decided, Reopened: true}
	default:
		return Result{Refusal: playview.ErrConflict}
	}
	if r.Lister = ch.listers.of(position); r.Entry != nil || r.Lister != 0 {
		r.Visibility = ch.visibility(position)
	}
	return r
}

// channel returns the one that a command names. Only some commands may be the first about a channel.
func (m *Machine) channel(name string, mayBeNew bool) (*channel, playview.Refusal) {
	ch := m.channels[name]
	switch {
	case !ch.hasBroadcast() && !mayBeNew:
		return nil, playview.ErrUnknownChannel
	case ch == nil && len(m.channels) >= MaxChannels:
		return nil, playview.ErrInvalid
	case ch == nil:
		ch = &channel{name: name, lifetime: firstLifetime}
		ch.shown.Revision, m.channels[name] = firstRevision, ch
		ch.shown.beginAt(m.restored.floor())
	}
	return ch, 0
}

// runOn runs a command about one channel.
func (m *Machine) runOn(ch *channel, cmd *pb.Command, hour uint32, out *Outcome) Result {
	from := originOf(cmd)
	if about := SegmentOf(cmd); about != nil {
		if m.mustStartAgain(ch) {
			return Result{Refusal: playview.ErrTooFarAhead}
		}
		seg := segmentOf(from, about)
		if refusal := m.refusalAfterSlates(ch, cmd, seg); refusal != 0 {
			return Result{Refusal: refusal}
		}
		run := func() Result { return m.runOnSegment(ch, hour, cmd, seg) }
		if seg.Part == nil {
			return run()
		}
		if m.version >= version7 {
			if ch.endsEarlyTooLate(seg) {
				return Result{Refusal: playview.ErrNotOwner}
			}
			defer ch.locateUpload(seg)
		}
		return ch.takeUploadPart(m.now, cmd, seg, run)
	}
	switch op := cmd.Op.(type) {
	case *pb.Command_Start:
		asked := startOf(from, op.Start)
		if m.version < version7 {
			asked.Sender.Connection = 0
		}
		return m.startAs(ch, playview.CreationFromProto(op.Start.Creation), asked, out)
	case *pb.Command_End:
		return m.end(ch, op.End)
	case *pb.Command_Post:
		return m.postCue(ch, op.Post)
	case *pb.Command_AddSlate:
		return ch.addSlate(m.now, segmentOf(from, op.AddSlate.Segment), op.AddSlate, m.version)
	case *pb.Command_HoldWindow:
		return m.holdWindow(ch, op.HoldWindow)
	case *pb.Command_Skip:
		return ch.skip(m.now, op.Skip)
	case *pb.Command_Leap:
		return m.leapAndUncount(ch, op.Leap.Broadcast, proof.Position(op.Leap.Position), out)
	case *pb.Command_ChannelControl:
		return m.applyControl(ch, controlOf(op.ChannelControl))
	case *pb.Command_Withdraw:
		return ch.withdraw(op.Withdraw, m.version, out)
	case *pb.Command_UploadClaim:
		return Result{Uploads: m.claimUploads(ch, op.UploadClaim, cmd.Clock)}
	}
	return Result{Refusal: playview.ErrInvalid}
}

func (m *Machine) runOnSegment(ch *channel, hour uint32, cmd *pb.Command, seg *segment) (r Result) {
	now := m.now
	if (cmd.GetLease() != nil || cmd.GetOpen() != nil) && ch.meetsAnothersGap(seg) {
		return Result{Refusal: playview.ErrConflict}
	}
	switch op := cmd.Op.(type) {
	case *pb.Command_Dispute:
		return ch.dispute(seg)
	case *pb.Command_Abort:
		return ch.abort(now, seg)
	case *pb.Command_AddPart:
		return ch.addPart(hour, seg, op.AddPart, m.version)
	case *pb.Command_GapReport:
		r = ch.reportGap(now, seg)
	case *pb.Command_Decide:
		r = m.decide(ch, hour, seg, op.Decide)
	case *pb.Command_Lease:
		holder := ch.behind(seg)
		r = ch.keepWaiting(now, seg, holder, m.withCues(ch, seg.Position, func() Result { return ch.lease(now, seg, holder != 0) }))
	case *pb.Command_Open:
		holder := ch.behind(seg)
		r = ch.keepWaiting(now, seg, holder, m.withCues(ch, seg.Position, func() Result { return ch.open(now, seg, holder != 0, op.Open.Sole) }))
	}
	return r
}

// hasBroadcast is false for a channel that is unknown, or has only a channel control, an owner of its uploads or wrong outputs.
func (ch *channel) hasBroadcast() bool { return ch != nil && ch.broadcast.Number > 0 }

// settle brings a channel up to date with the clock, and puts it back on the timer heap.
func (m *Machine) settle(ch *channel, out *Outcome) {
	m.keepForgotten(ch)
	shown := func(e *playview.Entry) {
		if e.Gap() {
			m.announceGap(ch, e.Position, out.ShowedGap)
			m.chronicleGaps(ch, e.Position, e.Position+1)
			out.ShowedGap = true
		}
		m.announceShown(ch, e)
		ch.holdPlace(m.now, e)
	}
	phase := ch.phase
	if ch.hasBroadcast() && ch.advance(m.now, m.version, shown) {
		out.Changed = append(out.Changed, ch.name)
	}
	if ch.phase != phase {
		m.noteChange(ch)
	}
	m.forgetSeen(ch)
	m.noteSilence(ch)
	m.chronicleState(ch)
	m.indexWrongOutputs(ch)
	m.timerHeap.schedule(ch, m.version)
}
