package validate_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
)

func TestThePartTargetHoldsThoughFramesAreDroppedAmongCopiedBFrames(t *testing.T) {
	if knownbug.Fails(t, "raises the target") {
		return
	}
	steady := longestPart(t, "1", 60)
	require.LessOrEqual(t, longestPart(t, `lt(n\,22)+gt(n\,31)`, 50), max(steady, validate.UsualPartTarget), "the drop raises the target")
}

// longestPart returns the ticks of the longest of a segment's first four. It has those frames of 60 that pass a filter.
func longestPart(t *testing.T, filter string, frames uint32) (longest int) {
	data, err := os.ReadFile(samples.Encode(t, "source.ts",
		"-f lavfi -i testsrc2=s=160x90:r=30:d=2 -vf select="+filter+" -fps_mode passthrough -c:v libx264 -bf 3 -b_strategy 0 -pix_fmt yuv420p"))
	require.NoError(t, err)
	copied := func(*mpegts.Info) (validate.Form, error) { return validate.Form{Copied: true}, nil }
	expect, err := validate.Expect(&proof.Source{DurationMs: 2000, Frames: frames, FrameRate: 30_000}, data, copied)
	require.NoError(t, err)
	start := 0
	for index := range uint8(4) {
		part := validate.Part{Part: proof.Part{Index: index}, Expect: expect}
		end := int(part.DeclaredEnd(proof.DefaultLadder()[0], false))
		longest, start = max(longest, end-start), end
	}
	return longest
}
