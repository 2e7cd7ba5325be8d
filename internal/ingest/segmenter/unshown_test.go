package segmenter_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

func TestSoundInLongMessagesReturnsToSyncAfterAMuteOrAPause(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]mixture{
		"a mute among clumps":               {film: 4, bundle: 16, lag: 110, mutes: spans{{4324, 1978}}, audioClump: 664},
		"a step back as a short pause ends": {film: 2, bundle: 16, lag: 237, pauses: spans{{5302, 1518}}, jumps: spans{{6610, -1218}}},
		"the step is as long as the pause":  {film: 3, bundle: 16, lag: 27, pauses: spans{{7825, 1688}}, jumps: spans{{9295, -1850}}},
		"the same among B-frames":           {film: 2, bundle: 16, lag: -60, pauses: spans{{7900, 1808}}, jumps: spans{{9405, -1982}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.play(t, closedFilms(t))
		})
	}
}

// The leap passes the time of a picture whose B-frames have yet to come.
func TestALongLeapEarlyInAPauseShowsEveryPicture(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		mixture
		uploaded bool
	}{
		"live":     {mixture{film: 0, bundle: 16, lag: -135, pauses: spans{{5718, 6821}}, jumps: spans{{5790, 10_352}}}, false},
		"uploaded": {mixture{film: 0, bundle: 1, lag: 129, pauses: spans{{4842, 6672}}, jumps: spans{{5228, 6750}}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inputs, _ := c.inputs(closedFilms(t)[c.film])
			v := &viewer{t: t}
			s := segmenter.New(joined(t, v.take))
			s.Expect(true, true)
			if c.uploaded {
				v.upload(s, inputs)
			} else {
				v.watch(s, inputs, always)
			}
			pictures, _ := v.played()
			for _, in := range inputs {
				if n := numberOf(in.Frame); in.codec != mpegts.AAC {
					require.Len(t, pictures[n], 1, "the showings of picture %d", n)
				}
			}
		})
	}
}

// ffmpeg's split_by_time ends a file wherever its time is up.
func TestUploadsThatEndAmongBFramesShowEveryPicture(t *testing.T) {
	t.Parallel()
	for _, f := range closedFilms(t) {
		v := &viewer{t: t}
		s := segmenter.New(joined(t, v.take))
		for file := range slices.Chunk(f.withSound(1, 0), 157) {
			var u segmenter.Upload
			for _, in := range file {
				require.NoError(t, u.Add(in.codec, in.Frame))
			}
			require.NoError(t, s.AddUpload(&u, 0))
		}
		pictures, _ := v.played()
		for n := range f.frames {
			require.NotEmpty(t, pictures[n], "picture %d of %s is never shown", n, f.name)
		}
	}
}

// FuzzTimestamps found this. A picture may be shown again only to go with sound.
func TestAFirstPictureAmongWildTimestampsIsNotRepeatedWithoutSound(t *testing.T) {
	t.Parallel()
	v := &viewer{t: t}
	s := segmenter.New(joined(t, v.take))
	add := func(in input, pictureBegun bool) {
		require.NoError(t, s.Add(in.codec, in.Frame))
		require.NoError(t, s.Advance(pictureBegun))
	}
	add(sound(0, 1, 691_200), false)
	add(picture(3, nil, 451_200, 307_200), true)
	add(picture(6, wide, 1_718_700, 1_574_700), true)
	add(sound(9, 1, 691_200), false)
	require.NoError(t, s.Flush())
	add(picture(15, nil, 2_409_900, 2_265_900), true)
	require.NoError(t, s.Flush())
	require.Equal(t, slices.Compact(slices.Clone(v.pictures)), v.pictures, "the pictures shown are %v", v.pictures)
}
