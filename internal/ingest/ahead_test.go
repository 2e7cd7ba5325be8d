package ingest_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/testutil/samples"
)

func TestAnRTMPEncoderIsToldThatItIsAheadOfRealTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(pipeline))
	flv := read(t, samples.Encode(t, "in.flv", "-f lavfi -i testsrc2=s=64x36:r=10 -c:v libx264 -g 20 -bf 0 -t 70"))
	assert.Contains(t, samples.SendFLV(t, w.rtmpURL(key), flv, false), "a minute ahead of real time")
	w.awaitTrouble(t, "too-fast", "check the encoder's time base")
}
