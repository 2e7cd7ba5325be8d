// Package playview has what a playlist group shows of a channel, and the errors with which it refuses a command.
// Most readers of playlists need only this package, and not the state machine in package
package playview

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/proof"
)

// Time is milliseconds on a group's replicated clock. The group's leader advances it.
// It never runs faster than real time, and stands still while the group is down.
type Time uint64

// Add returns the time d after t, where d is not negative.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Milliseconds()) }

// An Entry is the final decision about one position.
type Entry struct {
	Position      proof.Position
	DurationMs    uint32
	Discontinuity bool
	Listing
	// Until is when the holders may drop the bytes. The entry is out of the playlist once the clock has reached it.
	Until Time
	// Private says that the channel was so when the entry was shown. It then needs a token for good.
	Private bool
	// Reconnected says that it follows a pause through which the reconnect window kept the playlist open.
	Reconnected bool
}

// A View is what viewers see of a channel. It never changes once it is handed out.
type View struct {
	// First is the position of Entries[0], or of the next entry to come if there is none.
	First proof.Position
	// Discontinuities counts those before First.
	Discontinuities uint64
	// Holes counts those before First, from version 7.
	Holes Holes
	// Entries have consecutive positions.
	Entries []Entry
	// Removed holds the entries just before First, for players that are still fetching them.
	// They are forgotten, as a prefix, about Afterlife after their Until.
	Removed []Entry
	// Ladder is that of the newest broadcast.
	Ladder []proof.Profile
	// Broadcast is its number.
	Broadcast uint64
	// Ended says that the newest broadcast is over, and that all of its positions are decided.
	Ended bool
	// CutBreak is the ad break that was under way then, or nil. It is nil before version 9.
	CutBreak *cues.Break
	// Reconnecting says that the sender has left, and that the reconnect window keeps the playlist open. The next sender's first entry clears it.
	Reconnecting bool
	// SinceMs is when the channel came on air, for rank.Of, or 0 once it has ended.
	SinceMs uint64
	// Tracks are those of its sources, even if gaps have since pushed those out. They are zero once it has ended, and before version 9.
	Tracks Tracks
	// Revision counts the channel's changes, so that two views can be ordered.
	Revision uint64
	Access   Access
	// Parts has, in order, those of the last PartsKeptFor entries and of the position after them. A segment may have none.
	Parts []Part
	// Withdrawals names the bytes of these entries and parts that were found wrong.
	Withdrawals []Withdrawal
	// The group cannot tell the age of some position before Undated. Until it shows all of those, a gap may be missing that is due.
	Undated proof.Position

	kept []Entry // Removed and then Entries
}

// keep sets the view's entries, of which the first few are removed.
func (v *View) keep(kept []Entry, removed int) {
	if len(kept) == 0 {
		kept = nil // An idle channel keeps no array.
	}
	v.kept, v.Removed, v.Entries = kept, kept[:removed:removed], slices.Clip(kept[removed:])
}

// oldest returns the position of the first entry that is kept.
func (v *View) oldest() proof.Position { return v.First - proof.Position(len(v.Removed)) }

// Next returns the position after the last entry.
func (v *View) Next() proof.Position { return v.First + proof.Position(len(v.Entries)) }

// EntryAt returns one that is listed or was lately, or nil.
func (v *View) EntryAt(p proof.Position) *Entry {
	switch {
	case p < v.oldest() || p >= v.Next():
		return nil
	case p < v.First:
		return &v.Removed[p-v.oldest()]
	}
	return &v.Entries[p-v.First]
}

// SenderHasLeft reports whether the playlist has ended, or only a reconnect window keeps it open.
// It is false under a slate, whose sender may have been lost with its ingest process.
func (v *View) SenderHasLeft() bool {
	return v.Ended || v.Reconnecting && (len(v.Entries) == 0 || !v.Entries[len(v.Entries)-1].Slate)
}

// A Broadcast is one unbroken run of a channel's sender.
type Broadcast struct {
	// Number is 1 for a channel's first broadcast.
	Number uint64
	// Next is the position of the broadcast's first segment.
	Next proof.Position
}

// HasJustLeapt reports whether a channel has shown nothing since a restore made it leap.
func (v *View) HasJustLeapt() bool {
	return v.First > 0 && v.Discontinuities >= DiscontinuitiesAt(v.First) && len(v.Removed)+len(v.Entries) == 0
}

// Since returns the time that has passed from an earlier one.
func (t Time) Since(earlier Time) time.Duration {
	return time.Duration(t-min(t, earlier)) * time.Millisecond
}
