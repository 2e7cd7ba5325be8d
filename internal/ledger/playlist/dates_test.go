package playlist

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func TestDatesRunOnAndFollowSignedTimes(t *testing.T) {
	const (
		start = 1_800_000_000_000
		year  = 365 * 24 * 3_600_000
		// These stand in for a segment's time, in ms after the start.
		gap, unsigned = 1, 2
	)
	for name, c := range map[string]struct {
		signed, dates []int64
		breakAt       int
	}{
		"jitter":                    {signed: []int64{0, 2007, 3996}, dates: []int64{0, 2000, 4000}},
		"a drift":                   {signed: []int64{0, 2600, 5200, 7800}, dates: []int64{0, 2000, 4020, 6040}},
		"a stall and a backlog":     {signed: []int64{0, 6000, 6001, 6002}, dates: []int64{0, 2020, 4040, 6040}},
		"a long pause":              {signed: []int64{0, 20_000, 22_000}, dates: []int64{0, 20_000, 22_000}},
		"a gap of unknown length":   {signed: []int64{0, gap, 5400}, dates: []int64{0, 2000, 5400}},
		"a sender without a clock":  {signed: []int64{0, unsigned, 4000}, dates: []int64{0, 2000, 4000}},
		"a restart":                 {signed: []int64{0, 5000}, dates: []int64{0, 5000}, breakAt: 1},
		"a restart on a slow clock": {signed: []int64{0, -3000}, dates: []int64{0, 1980}, breakAt: 1},
		"a clock that is put right": {signed: []int64{year, 2000, 4000}, dates: []int64{year, year + 1980, 4000}, breakAt: 2},
		"a time that has no date":   {signed: []int64{0, 1 << 62, 4000}, dates: []int64{0, 2000, 4000}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader()
			l.apply(newStart("c", "a"))
			for i, signed := range c.signed {
				cmd := l.openOf("c", 1, proof.Position(i), fmt.Sprint(i), 1, 0)
				SegmentOf(cmd).Discontinuity = i > 0 && i == c.breakAt
				var listing playview.Listing
				if signed != gap {
					listing = listingBy("gw1")
				}
				if signed != gap && signed != unsigned {
					listing.Time = uint64(start + signed)
				}
				require.Zero(t, l.apply(decideOf(cmd, listing, l.machine.Now()+30_000)).Results[0].Refusal)
				l.restart(t)
			}
			var dates []int64
			for _, e := range l.machine.View("c").Entries {
				dates = append(dates, int64(e.Time)-start)
			}
			require.Equal(t, c.dates, dates)
		})
	}
}

func TestAListingsDetailsAreStoredInFewBytes(t *testing.T) {
	l := newLeader()
	l.apply(newStart("c", "a"))
	listing := playview.Listing{Holders: [2]string{"gateway-1", "gateway-2"}, Time: 1_800_000_000_000, Captions: 5}
	for _, p := range proof.DefaultLadder() {
		listing.Renditions = append(listing.Renditions, playview.Rendition{Name: p.Name, Codecs: "avc1.64001f,mp4a.40.2", FrameRate: 2997, Flags: playview.Substitute | playview.HLG})
	}
	for _, position := range []proof.Position{1, 0} { // The first waits for the other.
		cmd := l.openOf("c", 1, position, fmt.Sprint(position), 1, 0)
		cmd = decideOf(cmd, listing, l.machine.Now()+30_000)
		cmd.GetDecide().Listing.UnixMs += 2000 * uint64(position)
		l.apply(cmd)
		l.restart(t)
	}
	entry := l.machine.View("c").Entries[1]
	listing.Time += 2000
	require.Equal(t, listing, entry.Listing)
	bare := entry
	bare.Time, bare.Captions, bare.Renditions = 0, 0, slices.Clone(entry.Renditions)
	for i := range bare.Renditions {
		bare.Renditions[i].FrameRate, bare.Renditions[i].Flags = 0, 0
	}
	require.Equal(t, proto.Size(bare.Proto())+29, proto.Size(entry.Proto()))
	t.Log("an entry's bytes:", proto.Size(entry.Proto()))
}
