package restreamer

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// BenchmarkTimeline takes the frames out of 10 s of video at 6 Mbit/s.
func BenchmarkTimeline(b *testing.B) {
	const segments = 5
	for _, gop := range []int{framesPerSegment, segments * framesPerSegment} {
		var video []mpegts.Frame
		var sources []*source
		for n := range segments * framesPerSegment {
			data := append(h26x.BlackKeyframe(), make([]byte, 30_000)...)
			rand.Read(data[len(data)-30_000:])
			if n%gop == 0 {
				video = nil
			}
			at := (mpegts.Ticks(n) * frameTicks).Stamp()
			if video = append(video, mpegts.Frame{PTS: at, DTS: at, Key: n%gop == 0, Data: data}); (n+1)%framesPerSegment == 0 {
				s, err := readSource(&proof.Source{LeadIn: uint32(len(video) - framesPerSegment), Frames: framesPerSegment}, mpegts.Write(mpegts.H264, video, nil))
				require.NoError(b, err)
				sources = append(sources, s)
			}
		}
		b.Run(fmt.Sprint("gop=", gop), func(b *testing.B) {
			for b.Loop() {
				var t timeline
				for _, s := range sources {
					for range t.place(s, 0).frames() {
						continue
					}
				}
			}
		})
	}
}
