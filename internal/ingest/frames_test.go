package ingest_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// dropped returns how much the channel's health says was dropped, with some words in its cause.
func (w *world) dropped(what, words string) (count int) {
	frames, _ := w.server.Troubles.Frames.Of("show")
	for _, d := range frames.Drops {
		if d.What == what && strings.Contains(d.Cause, words) {
			count += d.Count
		}
	}
	return count
}

func TestAnSRTStreamWithALongLatencyIsListedToItsEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	require.NoError(t, sendSRT(t, w.srt, 8*time.Second, slices.Concat(piece(0, 2000), piece(1, 2000))).Close())
	await(t, "the end", w.ended)
	require.Equal(t, 120, w.frames())
	frames, _ := w.server.Troubles.Frames.Of("show")
	require.Equal(t, ingest.FrameCount{In: segmenter.Count{Pictures: 120}, Out: segmenter.Count{Pictures: 120}}, frames)
}

func TestAnSRTCallerThatVanishesIsPlayedOutAndThenLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	c, number := callBare(t, w.srt, 5, ""), uint32(1)
	// These timestamps make the packets due 7 s from now, which is after the caller counts as lost.
	for data := range slices.Chunk(piece(0, 3000), 7*mpegts.PacketBytes) {
		c.send(number, 0xc0000000|number, 7_000_000, data)
		number++
	}
	w.awaitTrouble(t, "broke-off", "timed out")
	require.Equal(t, 90, w.frames())
	require.False(t, w.ended())
}

func TestSRTThatAStoppingServerCannotPlayOutIsNamed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{startTakes: 23 * time.Second})
	// The first packet has a whole segment, whose start holds up the two behind it.
	const packetBytes = 7 * mpegts.PacketBytes
	first := filler.Fill(0, 640, 360, []mpegts.Time{0, 90_000, 180_000, 183_000, 186_000}, packetBytes)
	require.Len(t, first, packetBytes)
	sendSRT(t, w.srt, 15*time.Second, slices.Concat(first, piece(2, 2000)[:2*packetBytes]))
	w.stop()
	require.Equal(t, 2, w.dropped(ingest.DroppedData, "SRT packets"))
}

func TestDataInRTMPIsNamedUnlessItIsASoundCuePointOrTheEncodersSettings(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	flv := read(t, samples.Encode(t, "in.flv", "-f lavfi -i testsrc2=s=64x36:r=10 -c:v libx264 -g 10 -t 3"))
	const cue = "\x12\x00\x00\x0e\x00\x00\x00\x00\x00\x00\x00" + "\x02\x00\x0aonCuePoint\x05" + "\x00\x00\x00\x19"
	const header = 13
	text, damaged := strings.Replace(cue, "onCuePoint", "onTextData", 1), strings.Replace(cue, "Point\x05", "Point\x03", 1)
	samples.SendFLV(t, w.rtmpURL(key), slices.Insert(flv, header, []byte(cue+text+text+damaged)...), false)
	await(t, "the video", func() bool { return w.frames() == 30 })
	require.Equal(t, 2, w.dropped(ingest.DroppedData, "onTextData"))
	require.Equal(t, 1, w.dropped(ingest.DroppedData, "onCuePoint that is damaged"))
}
