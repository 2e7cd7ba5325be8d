package pipeline

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/status"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// The gaps that are charged need a calm network, and are in e2e's TestAGapThatItsSenderMadeIsCharged.
func TestAGapIsRepaidUnaskedOnlyIfNoTenantCanHaveMadeIt(t *testing.T) {
	const long = blamedDelay + time.Second
	for name, c := range map[string]struct {
		slept, work, listing, age      time.Duration
		abandoned, delegated, reopened bool
		want                           v1.Book_Charge
	}{
		"the ledger or the second gateway was slow": {listing: long, want: refunded},
		"the gateway was paused":                    {slept: long, want: refunded},
		"the gateway could not list":                {abandoned: true, want: refunded},
		"its sender was late in an outage":          {age: long, listing: long, want: refunded},
		"its workers were slow":                     {listing: blamedDelay, want: flagged},
		"its workers were slower than the ledger":   {work: 2 * long, listing: long, want: flagged},
		"it was late inside the gateway":            {age: long, delegated: true, want: flagged},
		"it was late because it was sent again":     {age: long, reopened: true, want: flagged},
	} {
		synctest.Test(t, func(t *testing.T) {
			var awake time.Duration
			p := &Pipeline{Channels: new(status.Channels), Awake: func() time.Duration { return awake }}
			gap := &transcoding{plan: new(plan), intake: intake{in: &ingest.Segment{Delegated: c.delegated}, source: new(fleet.Source)}}
			gap.Ladder, gap.reopened = proof.DefaultLadder(), c.reopened
			if c.abandoned {
				gap.phase.set(abandoned)
			}
			gap.source.Ingested, gap.times.Leased, gap.age, gap.listing = time.Now(), time.Now(), c.age, c.listing
			gap.times.Made = time.Now().Add(c.work)
			p.Channels.Slept(time.Now(), awake)
			time.Sleep(deadlines.Gap)
			awake += deadlines.Gap - c.slept
			require.Equal(t, c.want, p.chargeForGap(gap, nil), name)
		})
	}
}

func TestASenderIsLateOnlyPastTheBlamedDelay(t *testing.T) {
	for age, late := range map[time.Duration]bool{blamedDelay: false, blamedDelay + time.Millisecond: true} {
		require.Equal(t, late, (&transcoding{intake: intake{in: new(ingest.Segment)}, billing: billing{age: age}}).sentLate(), age)
	}
}

func TestAWaitInsideTheGatewayDoesNotMakeASenderLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := segment.Whole(nil, segment.Trailer{Ingested: time.Now().Add(-200 * time.Millisecond)})
		time.Sleep(5 * time.Second)
		require.Equal(t, 200*time.Millisecond, ageOnArrival(stream.Snapshot()))
	})
}
