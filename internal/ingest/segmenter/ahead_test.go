package segmenter_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

func TestUploadsWhoseSoundIsSentAheadAreEachListedWhole(t *testing.T) {
	t.Parallel()
	for _, film := range films(t) {
		for _, lead := range []int64{0, 450, 700, 1500} {
			v, inputs := &viewer{t: t}, film.withSound(1, -lead*milli)
			s, upload, frames := segmenter.New(joined(t, v.take)), new(segmenter.Upload), 0
			s.Expect(true, true)
			for i, in := range inputs {
				require.NoError(t, upload.Add(in.codec, in.Frame))
				if i+1 < len(inputs) && (!inputs[i+1].Key || numberOf(inputs[i+1].Frame) == 0) {
					continue
				}
				require.NoError(t, s.AddUpload(upload, 0))
				pictures, sounds := v.played()
				frames, upload = frames+upload.Len(), new(segmenter.Upload)
				require.Equal(t, frames, len(pictures)+len(sounds), "%s, with sound %d ms ahead", film.name, lead)
				if in.sent < filmStart+filmLength-3*second { // The last files have no sound left.
					require.Zero(t, v.discontinuities, "%s, with sound %d ms ahead", film.name, lead)
				}
			}
			require.InDelta(t, filmLength/milli, v.durationMs, 1)

			// No rendition repeats a picture where the next segment has its own.
			var shown []mpegts.Time
			for _, seg := range v.segments {
				e, err := engine.Expect(engine.FFmpeg, &proof.Source{DurationMs: seg.DurationMs, LeadIn: seg.LeadIn, Frames: seg.Frames}, seg.Data)
				require.NoError(t, err)
				for _, slot := range e.Slots(proof.DefaultLadder()[0]) {
					require.Equal(t, mpegts.Time(filmStart+int64(len(shown))*film.step), slot.Time)
					shown = append(shown, slot.Time)
				}
			}
		}
	}
}
