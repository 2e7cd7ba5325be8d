package pipeline

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/status"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestAGapIsPutDownToWhatTookItsTime(t *testing.T) {
	for cause, c := range map[string]struct {
		slept, waited time.Duration
		delegated     bool
	}{
		"^this gateway was paused":               {slept: 5 * time.Second, delegated: true},
		"^the ledger did not":                    {waited: 5 * time.Second, delegated: true},
		"the ledger, and the publisher's uplink": {waited: 5 * time.Second},
		"check the encoder's uplink":             {delegated: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var awake time.Duration
			p := &Pipeline{Channels: new(status.Channels), Awake: func() time.Duration { return awake }}
			late := &transcoding{plan: new(plan), intake: intake{in: &ingest.Segment{Delegated: c.delegated}, source: new(fleet.Source)}}
			late.source.Ingested = time.Now()
			p.Channels.Slept(time.Now(), awake)
			time.Sleep(c.slept + c.waited)
			awake += c.waited
			require.Regexp(t, cause, p.alreadyDecided(late, new(playview.Entry)).Cause)
			if late.times.Confirmed = time.Now(); c.slept+c.waited > 0 {
				require.Regexp(t, cause, p.cause(late, true))
			}
		})
	}
}
