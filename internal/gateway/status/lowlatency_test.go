package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

func TestHealthSaysWhatKeepsAChannelFromLowLatency(t *testing.T) {
	off, inParts := new(segment), &segment{Decision: Decision{LowLatency: true}, keyframeInterval: 2002 * time.Millisecond}
	whole := &segment{Decision: Decision{LowLatency: true, PartsObstacle: "it came all at once"}, keyframeInterval: 8 * time.Second}
	require.Nil(t, describeLowLatency([]*segment{inParts, off}))
	require.Equal(t, &vitals.LowLatency{InParts: 1, Delays: []string{}}, describeLowLatency([]*segment{off, inParts}))
	require.Equal(t, &vitals.LowLatency{InParts: 1, Delays: []string{
		"a segment had no parts, since it came all at once", "keyframes 8.0 s apart make parts late; set the encoder to send one every 2 s",
	}}, describeLowLatency([]*segment{whole, inParts, whole}))
}
