package mpegts_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

func TestTheFirstAudioTrackThatHasHadDataIsFollowed(t *testing.T) {
	const firstPID, mono, stereo = 0x101, 1, 2
	stream, err := os.ReadFile(samples.Encode(t, "two.ts", "-f lavfi -i testsrc2=s=64x64 -f lavfi -i sine=r=48000 -t 8 -map 0 -map 1 -map 1 -c:v libx264 -c:a aac -ac:a:1 2"))
	require.NoError(t, err)
	// mutedFor returns the stream without its first audio track, up to a part of its length.
	mutedFor := func(part float64) (muted []byte) {
		for i, p := range slices.Collect(slices.Chunk(stream, mpegts.PacketBytes)) {
			if int(p[1]&31)<<8|int(p[2]) != firstPID || float64(i*mpegts.PacketBytes) >= part*float64(len(stream)) {
				muted = append(muted, p...)
			}
		}
		return muted
	}
	var heard []byte
	onFrame := func(codec mpegts.Codec, f mpegts.Frame) error {
		if codec == mpegts.AAC {
			heard = append(heard, f.Data[3]>>6)
		}
		return nil
	}
	read := func(r *mpegts.Reader, file []byte) []byte {
		heard = nil
		_, err := r.Write(file)
		require.NoError(t, err)
		require.NoError(t, r.Flush())
		return slices.Compact(heard)
	}

	first := mpegts.Reader{OnFrame: onFrame}
	require.Equal(t, []byte{mono}, read(&first, stream))
	require.Empty(t, read(&first, mutedFor(1)), "after a flush")
	require.Equal(t, []byte{mono}, read(&mpegts.Reader{OnFrame: onFrame, Prefer: first.Selected()}, mutedFor(0.7)), "in the next file")
	require.Equal(t, []byte{mono}, read(&mpegts.Reader{OnFrame: onFrame}, mutedFor(0.2)), "when it starts late")
	require.Equal(t, []byte{stereo, mono}, read(&mpegts.Reader{OnFrame: onFrame}, mutedFor(0.7)), "when it starts very late")
}
