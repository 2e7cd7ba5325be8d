package ingest_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// Each such source ends with a copy of an IDR picture, which ffmpeg must decode without complaint and leave out.
func TestUploadsWhoseSoundIsSentAheadPlay(t *testing.T) {
	t.Parallel()
	uploadsPlay(t, 700*mpegts.TicksPerMs)
}

func TestUploadsWhoseSoundIsThreeSecondsAheadPlay(t *testing.T) {
	t.Parallel()
	uploadsPlay(t, 3000*mpegts.TicksPerMs)
}

func uploadsPlay(t *testing.T, lead mpegts.Time) {
	type frame struct {
		mpegts.Frame
		codec mpegts.Codec
		sent  int64
	}
	for _, quirk := range samples.InShortGOPs {
		t.Run(quirk.Name, func(t *testing.T) {
			t.Parallel()
			info, err := mpegts.Scan(quirk.Make(t))
			require.NoError(t, err)
			var frames []frame
			for _, f := range info.Video.Frames() {
				frames = append(frames, frame{f, info.Video.Codec, f.DTS.Sub(0)})
			}
			for _, f := range info.Audio.Sounds() {
				frames = append(frames, frame{f, mpegts.AAC, f.PTS.Sub(lead)})
			}
			slices.SortStableFunc(frames, func(a, b frame) int { return cmp.Compare(a.sent, b.sent) })

			var rendition []byte
			cutter, upload := segmenter.New(func(c segmenter.Chunk) error {
				var s submitted
				s.Data, s.Source.LeadIn, s.Source.FrameRate, s.Source.Frames, s.Source.DurationMs = c.Data, c.Header.LeadIn, c.Header.FrameRate, c.Frames, c.Ms
				output := transcode(t.Context(), t, s, 400)
				require.False(t, c.Discontinuity || validate.Concealed(output))
				rendition = append(rendition, output...)
				return nil
			}), new(segmenter.Upload)
			for i, f := range frames {
				require.NoError(t, upload.Add(f.codec, f.Frame))
				if i+1 == len(frames) || frames[i+1].codec != mpegts.AAC && frames[i+1].Key && frames[i+1].DTS != info.Video.Units[0].DTS {
					require.NoError(t, cutter.AddUpload(upload, 0))
					upload = new(segmenter.Upload)
				}
			}
			quirk.RequirePlayed(t, rendition)
		})
	}
}
