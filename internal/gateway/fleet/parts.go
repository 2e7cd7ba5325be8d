package fleet

import (
	"errors"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// receivePart takes the receipt for a task's next part, whose bytes have been read.
func (l *link) receivePart(t *task, m *work.PartReceipt) error {
	if t == nil || !t.inParts || t.partsRead == len(t.seg.parts()) {
		return errors.New("it sent a receipt for a part that it was not asked for")
	}
	part := t.seg.parts()[t.partsRead]
	t.partsRead++
	out := &scheduler.Output{Part: part, Missing: t.overran, Receipt: proof.Receipt{
		Job: work.JobOf(t.seg.header, part.ID, t.profile, l.engine), Ticket: t.paid, Output: m.Output, Worker: l.key, Signed: m.Signed,
	}}
	if !l.key.Signs(l.fleet.config.Network, &out.Receipt) {
		return errors.New("a part's receipt is not for this job and ticket")
	}
	if !t.overran {
		out.Malformed = t.checkPart(out) != nil
	}
	l.leave(func() { l.fleet.scheduler.PartDelivered(l.worker, m.Task, out) })
	return nil
}

// checkPart cuts a part out of the task's output so far, and gives out its Data and Shape.
func (t *task) checkPart(out *scheduler.Output) (err error) {
	output := t.gather()
	media := t.cutter.Cut(&out.Part.Part, t.profile, output)
	out.Shape, err = t.cutter.Check(&out.Part.Part, t.profile, output)
	if proof.Sum(media) != out.Receipt.Output {
		return errors.New("the bytes that came are not the ones that the receipt names")
	}
	out.Data = media
	return err
}

// gather makes one piece of the task's output so far, with room for more. It is valid until the task's next message.
func (t *task) gather() []byte {
	if len(t.pieces) == 0 {
		return nil
	}
	whole, rest := t.pieces[0], t.pieces[1:]
	if cap(whole) < t.bytes {
		whole, rest = segment.NewBuffer(min(2*t.bytes, proof.MaxOutputBytes)), t.pieces
	}
	for _, piece := range rest {
		whole = append(whole, piece...)
		segment.FreeBuffer(piece)
	}
	t.pieces = [][]byte{whole}
	return whole
}

// receiveLastParts takes the receipts that come with a task's result, which must be all that it still owes.
func (l *link) receiveLastParts(t *task, m *work.Result) error {
	for i := range m.Parts {
		m.Parts[i].Task = m.ID
		if err := l.receivePart(t, &m.Parts[i]); err != nil {
			return err
		}
	}
	if t.inParts && t.partsRead < len(t.seg.parts()) {
		return errors.New("it sent a result without a receipt for each of its parts")
	}
	return nil
}
