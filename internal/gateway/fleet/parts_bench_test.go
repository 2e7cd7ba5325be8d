package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// BenchmarkCheckParts cuts, hashes and checks all parts of one segment's ladder, and then joins each output.
func BenchmarkCheckParts(b *testing.B) {
	for _, size := range []int{8 << 10, 1_500_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			data, frames := filler.Source(1, 0, size, 2000)
			source, err := engine.Expect(engine.Builtin, &proof.Source{DurationMs: 2000, Frames: frames}, data)
			require.NoError(b, err)
			made := map[proof.Profile][]*scheduler.Output{}
			for _, profile := range proof.DefaultLadder() {
				made[profile] = partsOf(b, source, profile)
			}
			b.ReportAllocs()
			for b.Loop() {
				for profile, parts := range made {
					t := &task{profile: profile}
					for i, part := range parts {
						piece := part.Data[min(i, 1)*mpegts.TablesBytes:]
						t.pieces, t.bytes = append(t.pieces, append(segment.NewBuffer(len(piece)), piece...)), t.bytes+len(piece)
						if err := t.checkPart(new(*part)); err != nil {
							b.Fatal(err)
						}
					}
					t.join()
				}
			}
		})
	}
}

func partsOf(b *testing.B, source *validate.Expectation, profile proof.Profile) (parts []*scheduler.Output) {
	builtin, err := engine.New(&identity.Network{Engine: engine.Builtin})
	require.NoError(b, err)
	whole, err := engine.Run(b.Context(), builtin, source, profile)
	require.NoError(b, err)
	count := source.CountParts(proof.DefaultLadder())
	for i := range count {
		part := &scheduler.Part{Part: validate.Part{Part: proof.Part{Index: uint8(i), Source: &source.Source, Last: i == count-1}, Expect: source}}
		media := part.Media(profile, whole)
		parts = append(parts, &scheduler.Output{Part: part, Data: media, Receipt: proof.Receipt{Output: proof.Sum(media)}})
	}
	return parts
}
