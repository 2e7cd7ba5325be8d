package pushclient_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A gateway that takes an old header for a fresh one dates its lease too late. If the segment's end then never comes, its gap is as late.
func TestAHeaderAgesInTheSocketOfAGatewayThatItsSenderNeverMet(t *testing.T) {
	for name, restarted := range map[string]bool{"a new address": false, "a new process at a known address": true} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, 1, func(f *fleet) {
				s, stranger := f.sender("show.secret"), f.gateways[0]
				if restarted {
					f.streamed(s, 100, stranger)
					stranger.restart()
				}
				stranger.set(behaviour{pausedUntil: time.Now().Add(1500 * time.Millisecond)})
				firstFrame := time.Now().Add(-frameTime)
				f.streamed(s, 100, stranger)
				require.Len(f.t, stranger.firstFrames, 1)
				assert.WithinDuration(f.t, firstFrame, stranger.firstFrames[0], frameTime, "the old header was taken for a fresh one")
			})
		})
	}
}

func TestAGatewayThatHasRestartedHasItsFirstSegmentFromTheFirstFrame(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		s, g := f.sender("show.secret"), f.gateways[0]
		f.streamed(s, 100, g)
		g.restart()
		assert.Equal(f.t, lastChunkWork, f.streamed(s, 100, g))
		assert.Equal(f.t, 2*(frames-1)*frameTime, g.followedFor())
	})
}
