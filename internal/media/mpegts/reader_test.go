package mpegts_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

func readFrames(t *testing.T, stream []byte) (frames []mpegts.Frame) {
	reader := mpegts.Reader{OnFrame: func(_ mpegts.Codec, f mpegts.Frame) error {
		f.Data = bytes.Clone(f.Data)
		frames = append(frames, f)
		return nil
	}}
	_, err := reader.Write(stream)
	require.NoError(t, err)
	require.NoError(t, reader.Flush())
	return frames
}

// A multiplexer may send any packet twice in a row (ISO/IEC 13818-1, 2.4.3.3).
func TestAPacketSentTwiceCountsOnce(t *testing.T) {
	stream := slices.Concat(clip.Segment(0), clip.Segment(1))
	var doubled []byte
	for packet := range slices.Chunk(stream, mpegts.PacketBytes) {
		doubled = append(append(doubled, packet...), packet...)
	}
	want, got := readFrames(t, stream), readFrames(t, doubled)
	require.NotEmpty(t, want)
	require.Len(t, got, len(want))
	require.Equal(t, want, got)
}

// Segments that were written apart all count from 0, so an equal counter alone does not show a repeat.
func TestANewFrameMayReuseTheCounter(t *testing.T) {
	one := func(at mpegts.Time) []byte {
		return mpegts.Write(mpegts.H264, []mpegts.Frame{{PTS: at, DTS: at, Data: []byte("picture")}}, nil)
	}
	require.Len(t, readFrames(t, slices.Concat(one(0), one(3000))), 2)
}

func TestATrackThatStaysScrambledIsRefused(t *testing.T) {
	stream := slices.Clone(clip.Segment(0))
	for at := 2 * mpegts.PacketBytes; at < len(stream); at += mpegts.PacketBytes {
		stream[at+3] |= 0x80
	}
	reader := mpegts.Reader{OnFrame: func(mpegts.Codec, mpegts.Frame) error { return nil }}
	_, err := reader.Write(stream)
	require.ErrorContains(t, err, "scrambled")
}
