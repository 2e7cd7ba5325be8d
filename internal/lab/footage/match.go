package footage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// rounding is what RTMP's milliseconds may do to a timestamp.
	rounding = mpegts.TicksPerMs
	// audioSlack is how much less audio than video a source may have. Audio that is sent after the next keyframe goes with that.
	audioSlack = ticksPerSecond / 2
)

// A Match says which segment of a stream a source is.
type Match struct {
	Index uint64
	// Short says that the source lacks the segment's last pictures, as when a connection breaks.
	Short bool
	// Padded says that its sound ends in silence, up to its last picture. That is right only where a broadcast ends.
	Padded bool
	// Altered is the first way in which the source differs from what was sent, or nil.
	Altered error
}

// Match holds a source against the frames of the segment that its first timestamp names.
func (s Stream) Match(source []byte) (Match, error) {
	video, audio, err := demux(source)
	if err != nil {
		return Match{}, err
	}
	if len(video) == 0 || video[0].PTS < s.start(0)-rounding {
		return Match{}, errors.New("the source has no picture of the stream")
	}
	m := Match{Index: uint64((video[0].PTS - s.start(0) + rounding) / segmentTicks)}
	sent := s.video(m.Index)
	m.Short = len(video) < len(sent)
	if m.Altered = matchVideo(video, sent); m.Altered == nil {
		heard := withoutPadding(audio, video)
		m.Altered, m.Padded = s.matchAudio(heard, video), len(heard) < len(audio)
	}
	return m, nil
}

func matchVideo(got, sent []Frame) error {
	if len(got) > len(sent) {
		return fmt.Errorf("it has %d pictures, and %d were sent", len(got), len(sent))
	}
	for i, f := range got {
		if !slices.EqualFunc(content(f), content(sent[i]), bytes.Equal) {
			return fmt.Errorf("picture %d has other bytes than were sent", i)
		}
		if off := f.PTS - sent[i].PTS; max(off, -off) > rounding {
			return fmt.Errorf("picture %d is shown %s off its time", i, Duration(off))
		}
	}
	return nil
}

// content leaves out the units that a gateway may add or repeat.
func content(f Frame) [][]byte {
	return slices.DeleteFunc(slices.Clone(f.NALs), func(nal []byte) bool {
		kind := kindOf(nal)
		return kind == h264.NALUTypeAccessUnitDelimiter || kind == h264.NALUTypeSPS || kind == h264.NALUTypePPS
	})
}

// silentStereo is a block of AAC whose two channels have no bands.
var silentStereo = aac.Blocks(aac.SilenceLike([]byte{0xff, 0xf1, 0x4c, 0x80}))

// withoutPadding leaves out the silence at the end of the sound, if it runs on from that and stops with the pictures.
func withoutPadding(audio, video []Frame) []Frame {
	const longestPicture = ticksPerSecond / 10
	end, n := slices.MaxFunc(video, func(a, b Frame) int { return cmp.Compare(a.PTS, b.PTS) }).PTS+longestPicture, len(audio)
	for ; n > 0 && bytes.Equal(audio[n-1].AAC, silentStereo) && audio[n-1].PTS < end; n-- {
		if off := audio[n-1].PTS - audio[0].PTS - int64(n-1)*audioTicks; max(off, -off) > 2*rounding {
			break
		}
	}
	return audio[:n]
}

func (s Stream) matchAudio(got, video []Frame) error {
	has, span := int64(len(got))*audioTicks, video[len(video)-1].DTS-video[0].DTS
	if has < span-audioSlack {
		return fmt.Errorf("it has %s of audio for %s of video", Duration(has), Duration(span))
	}
	for i, f := range got {
		sent := s.sound(max(0, got[0].PTS-s.start(0)+audioTicks/2)/audioTicks + int64(i))
		if off := f.PTS - sent.PTS; !bytes.Equal(f.AAC, sent.AAC) || max(off, -off) > rounding {
			return fmt.Errorf("audio frame %d is not the one that was sent for its time", i)
		}
	}
	return nil
}
