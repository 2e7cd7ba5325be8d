package audit

import (
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// checkRecordings holds what the store has of a channel against what viewers were shown.
func (c *channel) checkRecordings(slots []*slot) {
	if len(c.run.Recorders) == 0 || c.run.Unfinished {
		return
	}
	stored := map[proof.Position]*record.Recorded{}
	// A lost cell's channel leaps once, and begins a new recording.
	mayLeap := c.lossOfCell() != nil
	for i, e := range c.recorded {
		stored[e.Position] = e
		if i > 0 && mayLeap && e.Recording > c.recorded[i-1].Recording && e.Position > c.recorded[i-1].Position+1 {
			mayLeap = false
		} else if i > 0 && c.breaks(recordedInOrder, e.Position != c.recorded[i-1].Position+1) {
			last := c.recorded[i-1]
			c.report(recordedInOrder, "%s: position %d in recording %d follows %d in recording %d", c.Name, e.Position, e.Recording, last.Position, last.Recording)
		}
		if c.breaks(recordingVerifies, e.Flaw != "") {
			c.report(recordingVerifies, "%s position %d: %s", c.Name, e.Position, e.Flaw)
		}
	}
	for _, s := range slots {
		if !slices.ContainsFunc(s.shown, func(seen *sighting) bool { return seen != nil }) {
			continue
		}
		e := stored[s.position]
		if !c.breaks(allRecorded, e == nil || e.Lost) {
			c.checkRecordedAsListed(s, e)
		} else if !c.excuse(c.whyNotRecorded(s, e)) {
			c.report(allRecorded, "%s position %d was listed, and is not recorded (marked as lost: %t)", c.Name, s.position, e != nil)
		}
	}
}

// lossOfCell is nil unless the channel's cell was lost for good.
func (c *channel) lossOfCell() *record.Fault {
	if faults := c.faults[fmt.Sprint("cell-", c.Cell)]; len(faults) > 0 {
		return faults[0]
	}
	return nil
}

// whyNotRecorded allows for a cell that is lost before its recorders have heard of a listing.
func (c *channel) whyNotRecorded(s *slot, e *record.Recorded) allowance {
	loss := c.lossOfCell()
	if loss == nil || e == nil {
		return none
	}
	outside := func(seen *sighting) bool {
		return seen != nil && (seen.read.Received < loss.Began-3*time.Second || seen.read.Sent > loss.Ended)
	}
	if slices.ContainsFunc(s.shown, outside) {
		return none
	}
	return lostWithCell
}

func (c *channel) checkRecordedAsListed(s *slot, e *record.Recorded) {
	for rendition, seen := range s.shown {
		if seen == nil {
			continue
		}
		same := e.Hashes[rendition] == seen.Hash && e.DurationMs == seen.DurationMs && e.Discontinuity == seen.Discontinuity
		if c.breaks(recordedAsListed, !same || seen.Date != 0 && e.Date != seen.Date) {
			c.report(recordedAsListed, "%s, but its recording has %.8s (%d ms, discontinuity %t, date %d)",
				c.describeEntry(seen), e.Hashes[rendition], e.DurationMs, e.Discontinuity, e.Date)
		}
	}
}
