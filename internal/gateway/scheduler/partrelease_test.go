package scheduler

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// spoilingOnePart returns a world whose first worker gets the next segment, and makes only its third part wrong.
func spoilingOnePart(t *testing.T, withholds, othersMakeParts bool) (w *world, right map[proof.Hash]bool) {
	w, right = partsWorld(t, 3), map[proof.Hash]bool{}
	for i, f := range w.fleet {
		var r ruse
		if f.MakesParts = othersMakeParts; i == 0 {
			r, f.MakesParts = ruse{wrongParts: 0b100, wrongWhole: 0b100, withholds: withholds}, true
		} else if !f.Referee {
			f.heldByOthers = f.capacity
		}
		f.answer = func(task *fakeTask) {
			r.play(task, func(out *Output, wrong bool) { right[out.Receipt.Output] = !wrong })
		}
	}
	w.run(2 * pingAfter)
	w.everyWorker(func(f *fakeWorker) { f.heldByOthers = 0 })
	return w, right
}

func oneRendition(o *outcome) { o.Ladder = o.Ladder[:1] }

func TestTheRightPartsAfterAWrongOneAreNotReportedWrong(t *testing.T) {
	for _, othersMakeParts := range []bool{true, false} {
		w, _ := spoilingOnePart(t, true, othersMakeParts)
		log := new(partLog)
		o := w.stream(0, log.follow, oneRendition)
		cheat := o.jobs[0].tasks[0]
		w.run(segmentTime + deadlines.Gap)
		require.Len(t, log.released, 5)
		require.Equal(t, []proof.Hash{cheat.parts[2].Receipt.Output}, log.wrong)
	}
}

func TestTheRightPartsOfAWholeThatIsRefutedBeforeItsListingAreNotReportedWrong(t *testing.T) {
	w, right := spoilingOnePart(t, false, false)
	w.unlisted = true
	log := new(partLog)
	o := w.stream(0, log.follow, oneRendition)
	w.until(t, func() bool { return o.done })
	w.DisputeJob(o.Segment, o.Ladder[0])
	w.checker.accuse(o.jobs[0].accepted)
	w.run(deadlines.Gap)
	require.Contains(t, log.wrong, o.Outputs[0].Receipt.Output)
	require.False(t, slices.ContainsFunc(log.wrong, func(output proof.Hash) bool { return right[output] }))
}

func TestAPartThatIsCutShortIsTheOneThatDiffers(t *testing.T) {
	whole := &Output{Data: clip.Segment(0)}
	var parts []*Output
	for start := 0; len(parts) < 3; {
		end, ok := mpegts.EndOfFrames(whole.Data, true, 10*len(parts)+1)
		require.True(t, ok)
		parts, start = append(parts, &Output{Data: validate.PartMedia(whole.Data[:end], start)}), end
	}
	require.Equal(t, 3, partsWithin(whole, parts))
	parts[0].Data = bytes.Clone(parts[0].Data[:len(parts[0].Data)-mpegts.PacketBytes])
	require.Zero(t, partsWithin(whole, parts), "the part after it would be accused and withdrawn, though it is right")
	require.Zero(t, partsWithin(whole, parts[:1]))
}
