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

// Ticks of 90 kHz that are sent as milliseconds run 90 times too fast.
func TestAnRTMPEncoderIsToldOfAClockThatIsNinetyTimesTooFast(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(pipeline))
	source := samples.Encode(t, "in.flv", "-f lavfi -i testsrc2=s=64x36:r=30 -f lavfi -i sine -c:v libx264 -g 60 -bf 0 -c:a aac -t 30")
	flv := read(t, samples.Encode(t, "fast.flv", "-itsscale 90 -i "+source+" -c copy"))
	assert.Contains(t, samples.SendFLV(t, w.rtmpURL(key), flv, false), "check the encoder's time base")
}
