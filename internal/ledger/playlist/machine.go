package playlist

import (
	"container/heap"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Machine is the state of one playlist group. It is not safe for concurrent use.
type Machine struct {
	now        Time
	epoch      uint64
	epochBegan Time
	channels   map[string]*channel
	timerHeap  timerHeap
	outbox     outbox
	// batch describes the last that was applied. Only its date is a part of the state.
	batch struct {
		date     uint64
		beforeV5 bool
	}
}

// NewMachine returns a group with no channels, at time zero.
func NewMachine() *Machine { return &Machine{channels: map[string]*channel{}} }

// An Outcome is what applying a Batch did.
type Outcome struct {
	// Void says that the batch was not of the current epoch, and did nothing.
	Void bool
	// Results has one for each command.
	Results []Result
	// Changed names each channel whose View changed, perhaps more than once.
	Changed []string
	// Told has the starts and ends that the webhook's service has now taken.
	Told []Told
}

// Now returns the group's clock.
func (m *Machine) Now() Time { return m.now }

// Due returns the current epoch, and the least Elapsed with which one of its batches would find something due.
func (m *Machine) Due() (epoch uint64, elapsed Time) {
	if len(m.timerHeap) == 0 {
		return m.epoch, never
	}
	return m.epoch, max(m.timerHeap[0].due, m.now) - m.epochBegan
}

// Since encodes a channel's Change for a receiver that has every position before next, and
// returns the first that it will then lack. It returns nil if the channel has never broadcast.
func (m *Machine) Since(channel string, next proof.Position) ([]byte, proof.Position) {
	ch := m.channels[channel]
	if !ch.hasBroadcast() {
		return nil, next
	}
	const typicalBytes = 512
	return canon.Append(make([]byte, 0, typicalBytes), &delta{&ch.shown, next}), ch.shown.next()
}

// Apply advances the clock, settles what fell due, and then runs the commands in order.
func (m *Machine) Apply(b *Batch) Outcome {
	if b.Begins {
		m.beginEpoch(b)
	} else if b.Epoch != m.epoch {
		return Outcome{Void: true}
	}
	m.now = max(m.now, m.epochBegan+b.Elapsed)
	m.batch.date, m.batch.beforeV5 = b.Date, b.beforeV5

	out := Outcome{Results: make([]Result, len(b.Commands))}
	for len(m.timerHeap) > 0 && m.timerHeap[0].due <= m.now {
		m.settle(m.timerHeap[0], &out)
	}
	for i := range b.Commands {
		out.Results[i] = m.run(&b.Commands[i], b.Hour, &out)
	}
	return out
}

func (m *Machine) beginEpoch(b *Batch) {
	m.epoch, m.epochBegan = b.Epoch, m.now
	if !b.beforeV5 {
		m.levelRevisions()
	}
	// A wall clock may be wrong, so this only ever brings a gap forward, and only where no reading tells the age.
	var outage Time
	if m.batch.date != 0 && b.Date > m.batch.date {
		outage = Time(b.Date - m.batch.date)
	}
	clocks := make(map[uint64]int64, len(b.Readings))
	for _, r := range b.Readings {
		clocks[r.Clock] = r.Ms
	}
	for _, ch := range m.timerHeap {
		ch.senders.redate(m.now, clocks)
		if len(ch.pending) > 0 {
			ch.recomputeDeadlines(m.now, outage, clocks)
			ch.due = ch.nextDue()
		}
	}
	heap.Init(&m.timerHeap)
}

func (m *Machine) run(cmd *Command, hour uint32, out *Outcome) Result {
	if !cmd.Valid() {
		return Result{Refusal: ErrInvalid}
	}
	switch {
	case cmd.Op == OpCollect && cmd.beforeV5:
		m.outbox.collectV4(m.now, cmd)
		return Result{}
	case cmd.Op == OpCollect:
		return m.outbox.collect(m.now, cmd.Ingested.Clock, cmd.Round, out)
	case cmd.Op == OpAnnounce:
		m.announceAll(out)
		return Result{}
	case cmd.Op == OpForget:
		m.forget(cmd.Channel, cmd.Bar.Ends)
		return Result{}
	case cmd.Op == OpReport:
		m.report(cmd.Channel, cmd.Report)
		return Result{}
	case cmd.Op == OpTold:
		m.catchUp(cmd, out)
		return Result{}
	}
	ch := m.channels[cmd.Channel]
	if !ch.hasBroadcast() && cmd.Op != OpStart && cmd.Op != OpBar && cmd.Op != OpAttribute {
		return Result{Refusal: ErrUnknownChannel}
	}
	if ch == nil {
		if len(m.channels) >= MaxChannels {
			return Result{Refusal: ErrInvalid}
		}
		ch = &channel{name: cmd.Channel, lifetime: firstLifetime}
		if m.channels[cmd.Channel] = ch; !cmd.beforeV5 {
			ch.shown.revision = firstRevision
		}
	}
	defer m.settle(ch, out)
	if !cmd.beforeV5 {
		ch.adoptListed()
		ch.announcesGaps = ch.announcesGaps || ch.announced != announcedOver // A broadcast may outlast an upgrade.
	}
	switch cmd.Op {
	case OpStart:
		return m.start(ch, cmd)
	case OpEnd:
		return m.end(ch, cmd)
	case OpSkip:
		return ch.skip(m.now, cmd)
	case OpLeap:
		return m.leap(ch, cmd, out)
	case OpUploaded:
		return ch.noteWhole(cmd)
	case OpRecall:
		return Result{}
	case OpAttribute:
		return ch.inquire(m.now, cmd)
	case OpFinish:
		return m.finish(ch, cmd)
	case OpNote:
		defer ch.notePosition(cmd)
		return ch.note(m.now, cmd)
	case OpBar:
		return m.bar(ch, cmd.Bar)
	case OpDispute:
		return ch.dispute(cmd)
	case OpYield, OpAbort:
		return ch.endLease(m.now, cmd)
	default:
		defer ch.notePosition(cmd)
		return ch.take(m.now, hour, *cmd)
	}
}

// hasBroadcast is false for a channel that is unknown, or has only a bar or uploaders.
func (ch *channel) hasBroadcast() bool { return ch != nil && ch.broadcast.Number > 0 }

// settle brings a channel up to date with the clock, and puts it back on the timer heap.
func (m *Machine) settle(ch *channel, out *Outcome) {
	if ch.hasBroadcast() && ch.advance(m.now, func(e *Entry) { m.announceShown(ch, e) }) {
		out.Changed = append(out.Changed, ch.name)
	}
	m.noteSilence(ch)
	m.timerHeap.schedule(ch)
}
