package status

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

// This file puts a channel's troubles together, each under its true cause.

// troublesOf returns those of the last 10 minutes, newest first.
func (c *Channels) troublesOf(name string, own longPauses, now time.Time) (troubles []vitals.Trouble) {
	recorded := append(c.Troubles.Of(name), c.Ingests.lossesOf(name, own)...)
	if len(recorded) == 0 {
		return nil
	}
	recent, _ := c.of(name, now)
	paused := own.with(c.Ingests.napsOf(name))
	for _, t := range recorded {
		described := describeTrouble(t, paused)
		described.Before = positionAfter(recent, t.At)
		troubles = append(troubles, described)
	}
	slices.SortStableFunc(troubles, func(a, b vitals.Trouble) int { return cmp.Compare(a.AgeMs, b.AgeMs) })
	return troubles
}

// reportTroubles adds each channel's newest trouble of each kind, so that none hides another.
func (c *Channels) reportTroubles(report *vitals.Report, own longPauses, now time.Time) {
	report.Troubles, report.EarlierTroubles = map[string]vitals.Trouble{}, map[string][]vitals.Trouble{}
	names := slices.AppendSeq(c.Ingests.channels(), maps.Keys(c.Troubles.Recent()))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		seen := map[string]bool{}
		for _, t := range c.troublesOf(name, own, now) {
			if len(seen) == 0 {
				report.Troubles[name] = t
			} else if !seen[t.Kind] {
				report.EarlierTroubles[name] = append(report.EarlierTroubles[name], t)
			}
			seen[t.Kind] = true
		}
	}
}

// positionAfter returns a position that follows any gap which a trouble at this time made, or 0 if the segments do not reach back so far.
func positionAfter(recent []*segment, t time.Time) (after proof.Position) {
	// The segment that was on its way, and one that had just begun.
	const unfinished = 2
	for _, s := range recent {
		if !s.ingested.After(t) {
			after = max(after, s.position+1+unfinished)
		}
	}
	if after == 0 && len(recent) > 0 && len(recent) < maxRecent && recent[0].ingested.Sub(t) < knownFor {
		return recent[0].position // The encoder was away for so long that its earlier segments are forgotten.
	}
	return after
}

// symptoms are the kinds of trouble that a pause of the gateway or of an ingest process can cause, and whose words would blame another.
var symptoms = map[string]string{
	"broke-off": "the encoder's connection did not outlast that", "damage": "part of the video was lost",
	"unavailable": "it lost touch with the network", "no-workers": "it lost touch with its workers",
	"too-late": "a segment came too late", "late-input": "a segment came too late",
}

func describeTrouble(t ingest.Trouble, paused longPauses) vitals.Trouble {
	switch n, ok := paused.before(t.At, aftermath); {
	case ok && n.ingest != "" && (symptoms[t.Kind] != "" || t.Kind == "gap"):
		t.Kind, t.Cause = "ingest-paused", n.String()+", and video was lost"
	case ok && t.Kind == "gap": // Its words name the pause already.
		t.Kind = "paused"
	case ok && symptoms[t.Kind] != "":
		t.Kind, t.Cause = "paused", n.String()+", and "+symptoms[t.Kind]
	}
	return vitals.Trouble{Kind: t.Kind, Cause: t.Cause, Count: t.Count, AgeMs: time.Since(t.At).Milliseconds()}
}
