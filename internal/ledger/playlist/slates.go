package playlist

import (
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file lists slates. slateorders.go says when a gateway should make one. See journal/decisions/ingest/slates.md.

// mostSlateLag bounds the time that slates make up for, after a sender's silence or an outage.
const mostSlateLag = 3 * time.Second

// timeToStartAgain is about what a sender needs to start another broadcast, and have a whole segment listed in it.
const timeToStartAgain = time.Second

// A slateRun is the slates since the newest broadcast's sender left.
type slateRun struct {
	count uint32
	// from is the position of the first, and until the group's time up to which they give viewers something to play.
	from  proof.Position
	until playview.Time
}

// slateDue is the middle of the next slate's time. A reconnect then leaves viewers no further behind live, on average.
func (ch *channel) slateDue() playview.Time {
	return max(ch.heard, ch.reconnect.slates.until).Add(deadlines.SegmentLength / 2)
}

// addSlate runs AddSlate. Without a listing, it only takes the settings.
// If an ad break must end there, it lists nothing, and answers with the cue that the slate must be sealed with.
func (ch *channel) addSlate(now playview.Time, seg *segment, cmd *pb.AddSlate, active uint32) Result {
	switch source, decided := ch.lookUp(seg.Position); {
	case source == seg.Source:
		return Result{Entry: decided}
	case seg.Broadcast != ch.broadcast.Number || !ch.reconnect.Slate:
		return Result{Refusal: playview.ErrFenced}
	case seg.Position != ch.next() || seg.Displaces == 0: // The leader sets that if no sender is connected.
		return Result{Refusal: playview.ErrConflict}
	}
	ch.takeReconnectSettings(cmd.Reconnect)
	listing, until := playview.ListingOf(cmd.Listing), playview.Time(cmd.Until)
	switch {
	case !ch.reconnect.Slate || listing.Gap():
		return Result{}
	case until <= now:
		return Result{Refusal: playview.ErrExpired}
	}
	if active < version.V9 {
		if end := ch.slateLacksAtVersion8(now, seg.Position, listing.BreakCues); end != nil {
			return Result{DueCues: DueCues{Cues: end}}
		}
	} else if due := ch.slateEdges(seg, &listing); !slices.EqualFunc(due, listing.BreakCues, cues.Equal) {
		return Result{DueCues: DueCues{Cues: due}}
	}
	run := &ch.reconnect.slates
	run.until = max(run.until, ch.heard)
	for i := range ch.pending {
		if s := &ch.pending[i]; !s.opened() && !s.decided {
			ch.gap(now, i) // The sender began it, and its video is lost.
			run.until = run.until.Add(deadlines.SegmentLength)
		}
	}
	if run.count++; run.count == 1 {
		run.from = seg.Position
	}
	run.until = max(run.until.Add(deadlines.SegmentLength), now-min(now, playview.Time(0).Add(mostSlateLag)))

	s := &ch.pending[ch.reach(seg.Position)]
	ch.lifetime = min(until-now, maxLifetime)
	s.entry = playview.Entry{Position: seg.Position, DurationMs: seg.DurationMs, Discontinuity: seg.Discontinuity, Listing: listing, Until: now + ch.lifetime}
	s.source, s.ingested, s.decided = seg.Source, seg.Ingested, true
	return Result{Entry: new(s.entry)}
}

// refusalAfterSlates is for a sender that was taken for gone, and whose positions slates have taken. It starts another broadcast, and stays connected.
func (m *Machine) refusalAfterSlates(ch *channel, cmd *pb.Command, seg *segment) playview.Refusal {
	switch run := &ch.reconnect.slates; {
	case run.count == 0 || seg.Broadcast != ch.broadcast.Number:
		return 0
	case seg.Position < run.from && (m.version < version.V9 || cmd.GetOpen() == nil || !ch.mayFollowSlates(seg)):
		return 0
	case ch.phase == ended:
		return playview.ErrFenced
	}
	return playview.ErrTooFarAhead
}

// mayFollowSlates reports whether a whole segment, which the first slate has made a gap of, can still be listed in time, in order and once.
func (ch *channel) mayFollowSlates(seg *segment) bool {
	if seg.Part != nil || time.Duration(seg.AgeMs)*time.Millisecond > deadlines.Gap-timeToStartAgain || ch.partsEnd > seg.Position {
		return false
	}
	for p := seg.Position; p < ch.reconnect.slates.from; p++ {
		if source, decided := ch.lookUp(p); decided == nil || source != (proof.Hash{}) {
			return false
		}
	}
	return true
}
