package whip

import (
	"encoding/base64"
	"fmt"
	"slices"
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

func TestParameterSetsNeedComeOnlyOnce(t *testing.T) {
	_, sps, pps := h26x.FirstSets(h26x.H264, h26x.BlackKeyframe())
	fmtp := fmt.Sprintf("packetization-mode=1; sprop-parameter-sets=%s,%s;a=b", base64.StdEncoding.EncodeToString(sps), base64.StdEncoding.EncodeToString(pps))
	for name, c := range map[string]struct {
		offered string
		// lost counts the packets of video.
		lost int
	}{"in the offer": {fmtp, 700}, "in the first keyframe": {"", 700}, "in a first keyframe that is not whole": {"", 3}} {
		t.Run(name, func(t *testing.T) {
			b, packets := &browser{t: t, offered: setsIn(c.offered), sets: func(n int) bool { return n == 0 && c.offered == "" }}, 0
			b.loses = func(video bool) bool {
				if video {
					packets++
				}
				return video && packets == c.lost
			}
			b.send(10)
			first := slices.IndexFunc(b.pictures, func(f mpegts.Frame) bool { return f.Key })
			require.GreaterOrEqual(t, first, 0)
			require.Equal(t, pictureNumbered(numberOf(b.pictures[first]), true), b.pictures[first].Data)
			require.Equal(t, 10*25-1, numberOf(b.pictures[len(b.pictures)-1]))
			require.InDelta(t, 10*25, len(b.pictures)+b.dropped[ingest.DroppedVideo], 1)
			require.Less(t, b.dropped[ingest.DroppedVideo], 25)
		})
	}
}

// The segmenter refuses them by name.
func TestKeyframesWithoutParameterSetsArePassedOnAndAskedForAgain(t *testing.T) {
	b := &browser{t: t, sets: func(int) bool { return false }}
	b.send(2)
	require.Len(t, b.pictures, 2*25)
	require.Greater(t, len(b.keys), 4)
}

// afterLosing sends a keyframe, and then the frame without one of its packets. It reports whether that is passed on.
func afterLosing(t *testing.T, frame []byte, lost int) (passed bool) {
	v := videoTrack{clock: trackClock{rate: int64(mpegts.Second)}, dropped: func() {}, emit: func(f mpegts.Frame) error { passed = f.PTS > 0; return nil }}
	for n, data := range [][]byte{pictureNumbered(0, true), frame} {
		payloads := new(codecs.H264Payloader).Payload(1200, data)
		for i, payload := range payloads {
			if n == 0 || i != lost {
				p := &rtp.Packet{Header: rtp.Header{Timestamp: uint32(n * 3600), Marker: i == len(payloads)-1}, Payload: payload}
				require.NoError(t, v.add(p, n == 1 && i == lost+1))
			}
		}
	}
	return passed
}

func TestAKeyframeThatLacksAnyPacketIsNotShown(t *testing.T) {
	frame := pictureNumbered(1, true)
	for lost := range len(new(codecs.H264Payloader).Payload(1200, frame)) {
		require.False(t, afterLosing(t, frame, lost), "packet %d", lost)
	}
	require.True(t, afterLosing(t, frame, -1), "the packet before it")
}

func TestVideoResumesAtARecoveryPoint(t *testing.T) {
	_, sps, pps := h26x.FirstSets(h26x.H264, h26x.BlackKeyframe())
	const recoveryPoint, intraSlice = startCode + "\x06\x06\x01\xc4\x80", startCode + "\x61\x88\x84\x21"
	sets := startCode + string(sps) + startCode + string(pps)
	require.True(t, afterLosing(t, []byte(sets+recoveryPoint+intraSlice), -1))
	require.False(t, afterLosing(t, []byte(sets+intraSlice), -1))
}

func FuzzOfferedSets(f *testing.F) {
	f.Add("sprop-parameter-sets=Z0LADdoFBn58BEAAAAMAQAAADwPFCqg=,aM48gA==")
	f.Fuzz(func(t *testing.T, fmtp string) { require.LessOrEqual(t, len(setsIn(fmtp)), maxSets) })
}
