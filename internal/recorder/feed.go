package recorder

import (
	"strings"
	"time"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// This file decides which of a feed's positions are to be recorded.

// A channelFeed is one channel's part of a feed, decoded.
type channelFeed struct {
	*v1.ChannelFeed
	change    *playlistv1.Change
	stretches []playlist.Stretch
	// asked is where the feed was to begin. It skips the positions that its playlist has forgotten.
	asked recording.Cursor
}

// segments returns those that are to be recorded.
func (f channelFeed) segments() (segments []*segment) {
	for _, m := range f.standIns() {
		if l, recorded := f.listedOf(m, true); recorded {
			segments = append(segments, f.newSegment(l, nowhere, time.Now()))
		}
	}
	for i, m := range f.change.Entries {
		if l, recorded := f.listedOf(m, i == 0); recorded {
			segments = append(segments, f.newSegment(l, atGateways, time.Now().Add(-time.Duration(f.Clock-uint64(l.at))*time.Millisecond)))
		}
	}
	return segments
}

func (f channelFeed) newSegment(l listed, where place, since time.Time) *segment {
	// Gateways keep a segment for twice its lifetime, and a little more. About half of that is left for fetching it.
	patience := min(overdueAfter, time.Duration(f.Lifetime+nominalMs)*time.Millisecond)
	return &segment{listed: l, since: since, overdue: since.Add(patience), place: where, fetchNow: func() {}, release: func() {}}
}

// standIns returns the last position of each forgotten run that no entry follows, so that the run becomes gaps unless it is stored.
func (f channelFeed) standIns() (entries []*playlistv1.Entry) {
	asked, first := uint64(f.asked.Position), f.change.From
	before := func(position, at uint64) *playlistv1.Entry {
		return &playlistv1.Entry{Position: position - 1, DurationMs: nominalMs, Until: at + f.Lifetime}
	}
	for _, s := range f.stretches {
		if until := uint64(s.Until); asked < until && until <= first {
			entries = append(entries, before(until, min(uint64(s.Ended), f.Heard)))
		}
	}
	if len(f.change.Entries) == 0 && first > asked && (first > f.BroadcastStart || playlist.StepAt(f.change.RecordingLog, proof.Position(first-1)) != nil) {
		entries = append(entries, before(first, f.Heard))
	}
	return entries
}

// listedOf reads an entry, and reports whether recording was on when it was listed. first says that no entry comes just before it.
func (f channelFeed) listedOf(m *playlistv1.Entry, first bool) (l listed, recorded bool) {
	epoch := f.asked.RestoreEpoch
	l = listed{
		channel: recording.ChannelFromProto(f.Channel), epoch: epoch, entry: playview.EntryOf(m),
		at: playview.Time(min(m.Until-min(m.Until, f.Lifetime), f.Clock)), firstExpected: proof.Position(m.Position),
		// After a restore, broadcasts are numbered from its epoch on.
		mayPredateRestore: epoch != 0 && (f.change.Broadcast < epoch || m.Position < f.BroadcastStart),
	}
	renditions := f.Renditions
	if step := playlist.StepAt(f.change.RecordingLog, l.entry.Position); step == nil {
		l.recordedSince = f.recordedSinceByDates(l.at)
		recorded = l.at >= l.recordedSince
	} else if stretch, found := playlist.StretchAt(f.stretches, l.entry.Position); found {
		// A gateway's reading of the clock lags. No stretch reaches back past a restore.
		l.at, l.recordedSince, l.mayPredateRestore = max(l.at, stretch.Began), stretch.Began, f.change.Broadcast < epoch
		renditions, recorded = strings.Fields(step.Renditions), true
	}
	if feedSkipped := first && l.entry.Position > f.asked.Position; recorded && feedSkipped && !l.mayPredateRestore {
		sinceBroadcastStart, sinceTurnedOn := m.Position-min(m.Position, f.BroadcastStart), uint64(l.at-l.recordedSince)/nominalMs
		l.firstExpected -= proof.Position(min(sinceBroadcastStart, sinceTurnedOn))
	}
	l.entry.Renditions, l.ladder = recording.Kept(l.entry.Listing, playview.LadderOf(f.change.Ladder), renditions)
	return l, recorded
}

// recordedSinceByDates is for a channel whose recording has not changed since version 7, or since a restore.
func (f channelFeed) recordedSinceByDates(at playview.Time) playview.Time {
	if f.EarlierSince <= uint64(at) && uint64(at) < f.EarlierUntil {
		return playview.Time(f.EarlierSince)
	}
	return playview.Time(f.RecordedSince)
}
