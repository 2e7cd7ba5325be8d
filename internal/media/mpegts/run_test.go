package mpegts_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// The priority bit means nothing to Scan, but a packet that has it is read in full and not as part of a run.
func TestRunsAreReadAsSinglePacketsAre(t *testing.T) {
	read := func(data []byte) string {
		info, err := mpegts.Scan(data)
		return fmt.Sprint(info.Video.Units, info.Video.Bytes, info.Video.Frames(), info.Audio.Units, info.Audio.Frames(), err)
	}
	whole, _ := filler.Source(1, 1, 30_000, 2000)
	rapid.Check(t, func(t *rapid.T) {
		data := slices.Clone(whole)
		for range rapid.IntRange(0, 2).Draw(t, "flips") {
			packet := rapid.IntRange(0, len(data)/mpegts.PacketBytes-1).Draw(t, "packet")
			data[packet*mpegts.PacketBytes+rapid.IntRange(0, 3).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		}
		inRuns := read(data)
		for at := 0; at < len(data); at += mpegts.PacketBytes {
			data[at+1] |= 0x20
		}
		require.Equal(t, read(data), inRuns)
	})
}
