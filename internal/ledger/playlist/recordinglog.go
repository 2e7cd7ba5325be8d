package playlist

import (
	"math"
	"slices"
	"strings"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// maxRecordingSteps is more than the positions of the five minutes for which recorders are waited.
const maxRecordingSteps = 200

// A RecordingOrder is the money group's last word on what is recorded of a channel. It is zero if that has not changed since version 7.
type RecordingOrder struct {
	ChangedUnixMs int64
	// First says that nothing of the channel was to be recorded before.
	On, First bool
	// Renditions has their names, with spaces between. None means all.
	Renditions string
}

// RecordingOrderOf returns the word that a channel's settings give.
func RecordingOrderOf(s *v1.RecordingSettings) RecordingOrder {
	if s.GetChangedUnixMs() == 0 {
		return RecordingOrder{}
	}
	first := s.EarlierUntilUnixMs == 0 && s.SinceUnixMs == s.ChangedUnixMs
	return RecordingOrder{s.ChangedUnixMs, s.GetAutomatic(), first, strings.Join(s.Renditions.GetNames(), " ")}
}

func (o RecordingOrder) proto() *pb.RecordingOrder {
	if o.ChangedUnixMs == 0 {
		return nil
	}
	return &pb.RecordingOrder{ChangedUnixMs: o.ChangedUnixMs, On: o.On, First: o.First, Renditions: o.Renditions}
}

func recordingOrderOf(m *pb.RecordingOrder) RecordingOrder {
	return RecordingOrder{m.GetChangedUnixMs(), m.GetOn(), m.GetFirst(), m.GetRenditions()}
}

func (m *Machine) isNewOrder(log *pb.RecordingLog, o RecordingOrder) bool {
	return m.version >= version7 && o.ChangedUnixMs > log.GetChangedUnixMs()
}

func (m *Machine) orderRecording(ch *channel, o RecordingOrder) {
	if m.isNewOrder(ch.control.recordingLog, o) {
		o.First = o.First && uint64(o.ChangedUnixMs) > m.restored.Epoch // A restore empties the log, so an old order can come again.
		if wasRescued := ch.rescuedUnixMs > m.restored.Epoch; wasRescued && ch.control.recordingLog == nil && m.mustStartAgain(ch) {
			o.First = true // What a lost cell listed is not this group's to record.
		}
		ch.control.recordingLog = o.AddTo(ch.control.recordingLog, max(ch.shown.next(), ch.control.Access.FirstOwn), m.now)
	}
}

// AddTo returns a new log, in which the order holds from a position on.
func (o RecordingOrder) AddTo(log *pb.RecordingLog, from proof.Position, now playview.Time) *pb.RecordingLog {
	steps := slices.Clone(log.GetSteps())
	if o.First {
		steps = []*pb.RecordingLog_Step{{}}
	}
	steps = slices.DeleteFunc(steps, func(s *pb.RecordingLog_Step) bool { return s.From >= uint64(from) })
	steps = append(steps, &pb.RecordingLog_Step{From: uint64(from), At: uint64(now), On: o.On, Renditions: o.Renditions})
	return &pb.RecordingLog{ChangedUnixMs: o.ChangedUnixMs, Steps: steps[max(len(steps)-maxRecordingSteps, 0):]}
}

// FirstOrdered returns the position before which this group has had nothing to record. It is 0 if the log does not reach back so far.
func FirstOrdered(log *pb.RecordingLog) proof.Position {
	if steps := log.GetSteps(); len(steps) > 1 && steps[0].From == 0 && steps[0].At == 0 && !steps[0].On {
		return proof.Position(steps[1].From)
	}
	return 0
}

// A Stretch is a run of positions that are to be recorded.
type Stretch struct {
	// Until and Ended have their largest values while it goes on.
	From, Until  proof.Position
	Began, Ended playview.Time
}

// Stretches returns those of a log, oldest first.
func Stretches(log *pb.RecordingLog) (all []Stretch) {
	wasOn := false
	for _, step := range log.GetSteps() {
		if step.On && !wasOn {
			all = append(all, Stretch{proof.Position(step.From), math.MaxUint64, playview.Time(step.At), math.MaxUint64})
		} else if !step.On && wasOn {
			all[len(all)-1].Until, all[len(all)-1].Ended = proof.Position(step.From), playview.Time(step.At)
		}
		wasOn = step.On
	}
	return all
}

// StretchAt returns the one that has a position.
func StretchAt(all []Stretch, position proof.Position) (_ Stretch, found bool) {
	for _, s := range all {
		if s.From <= position && position < s.Until {
			return s, true
		}
	}
	return Stretch{}, false
}

// StepAt returns the one that holds at a position, or nil if the log does not reach back so far.
func StepAt(log *pb.RecordingLog, position proof.Position) *pb.RecordingLog_Step {
	for _, step := range slices.Backward(log.GetSteps()) {
		if step.From <= uint64(position) {
			return step
		}
	}
	return nil
}
