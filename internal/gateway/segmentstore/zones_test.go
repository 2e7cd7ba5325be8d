package segmentstore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof/canon"
)

// locationIn reads a name of the form REGION.ZONE.NUMBER. Any other names no zone.
func locationIn(name string) zones.Location {
	if parts := strings.Split(name, "."); len(parts) == 3 {
		return zones.Location{Region: parts[0], Zone: parts[1]}
	}
	return zones.Location{}
}

// inZones plays a story on gateways with these names.
func inZones(t *testing.T, names string, play func(*fleet)) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 0)
		for name := range strings.FieldsSeq(names) {
			f.start(name, 0)
		}
		f.announce()
		play(f)
	})
}

// holdMany has east.a.1 hold a segment of each of many channels.
func (f *fleet) holdMany() (all []held) {
	for i := range 20 {
		all = append(all, f.hold("east.a.1", fmt.Sprint("channel-", i), 100))
	}
	return all
}

func (f *fleet) killAll(prefix string) {
	for name := range f.nodes {
		if strings.HasPrefix(name, prefix) {
			f.kill(name)
		}
	}
}

func (f *fleet) requireCopiesGoTo(prefix string) {
	f.t.Helper()
	for _, h := range f.holdMany() {
		require.True(f.t, strings.HasPrefix(h.holders[1], prefix), "the copy went to %s", h.holders[1])
	}
}

func TestTheCopyGoesToTheSafestZoneThatIsLeft(t *testing.T) {
	inZones(t, "east.a.1 east.a.2 east.a.3 east.b.1 east.b.2 west.a.1 unnamed", func(f *fleet) {
		f.nodes["west.a.1"].readDelay.Store(int64(3 * zones.SameRegion))
		for _, prefix := range []string{"east.b.", "west.", "unnamed"} {
			f.requireCopiesGoTo(prefix)
			f.killAll(prefix)
		}
		f.requireCopiesGoTo("east.a.")
	})
}

func TestAReaderInTheSameZoneDoesNotGetTheCopy(t *testing.T) {
	inZones(t, "east.a.1 east.a.2 east.b.1", func(f *fleet) {
		for range 3 {
			f.requireGets("east.a.2", f.hold("east.a.1", "news", 100))
		}
		require.Equal(f.t, "east.a.2", f.nodes["east.a.1"].cache.reader("news"))
		require.Equal(f.t, "east.b.1", f.hold("east.a.1", "news", 100).holders[1])
	})
}

func TestSegmentsOutliveAZone(t *testing.T) {
	inZones(t, "east.a.1 east.a.2 east.a.3 east.b.1 east.c.1", func(f *fleet) {
		all := f.holdMany()
		f.killAll("east.a.")
		for _, h := range all {
			f.requireGets("east.c.1", h)
		}
	})
}

func TestACopyIsMadeThoughALargeZoneHasJustFallenSilent(t *testing.T) {
	inZones(t, "east.a.1 east.a.2 east.b.1 east.b.2 east.b.3 east.b.4 east.b.5", func(f *fleet) {
		for name := range f.nodes {
			if strings.HasPrefix(name, "east.b.") {
				f.pause(name)
			}
		}
		began := time.Now()
		require.Equal(f.t, "east.a.2", f.hold("east.a.1", "news", 100).holders[1])
		require.Less(f.t, time.Since(began), 4*silenceTimeout)
	})
}

// holdersOutside counts the gateways outside a zone that have a segment.
func (f *fleet) holdersOutside(prefix string, h held) int {
	return len(slices.DeleteFunc(f.holdersOf(h), func(name string) bool { return strings.HasPrefix(name, prefix) }))
}

func TestARepairedCopyIsInAnotherZone(t *testing.T) {
	inZones(t, "east.a.1 east.a.2 east.a.3 east.a.4 east.b.1 west.a.1", func(f *fleet) {
		all := f.holdMany()
		f.kill("east.b.1")
		f.eventually("all are copied again", func() bool {
			return !slices.ContainsFunc(all, func(h held) bool { return f.holdersOutside("east.a.", h) == 0 })
		})
	})
}

func TestAGatewayThatStopsHandsItsCopiesToAnotherZoneThanTheOtherHolders(t *testing.T) {
	inZones(t, "east.a.1 east.a.2 east.b.1 east.b.2 east.b.3", func(f *fleet) {
		all := f.holdMany()
		require.NoError(f.t, f.nodes["east.a.1"].Drain(f.t.Context()))
		for _, h := range all {
			require.Equal(f.t, 2, f.holdersOutside("east.b.", h))
		}
	})
}

// A releasedGreeting is that of 6ed46092.
type releasedGreeting struct{ greeting }

func (m *releasedGreeting) Fields(c *canon.Codec) {
	c.String(&m.name)
	canon.U64(c, &m.incarnation)
	m.offered.Fields(c)
}

func TestTheGreetingOfTheLastReleaseNamesNoZone(t *testing.T) {
	released := greeting{name: "old", incarnation: 7}
	var heard greeting
	require.NoError(t, canon.Unmarshal(canon.Marshal(&releasedGreeting{released}), &heard))
	require.Equal(t, released, heard)
}
