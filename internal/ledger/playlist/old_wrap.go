package playlist

import (
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file is for an encoder whose numbers wrap. Files are ordered by number, so each round of numbers is a new uploader with a
// broadcast of its own. That begins as soon as the last round has been shown, and no sooner.
// It only replays logs of versions 4 and 5, and is frozen.

// catchingUp is how long a gateway that has woken may take to read what came before a new round.
const catchingUp = 2 * dueSlack

// A wrap is how a file stands to the round of numbers that is on air.
type wrap uint8

const (
	noWrap wrap = iota
	// A file that is ahead has that round's address, a lower number, and slightly later timestamps.
	wrapAhead
	// One that adjoins is the first of its round, and no frame is missing before it. It is ready once all of those have been shown.
	wrapAdjoins
	wrapReady
)

func (ch *channel) wrapOf(u *uploader, v *visit) wrap {
	on := ch.oldSenders.incumbent()
	if on == nil || u.role >= incumbent || ch.phase == ended || v.Key != on.last.Key || v.Number >= on.last.Number {
		return noWrap
	}
	whole := func(f fate) bool {
		return f.Upload == on.last.Upload && f.segments > 0 && (f.gap || f.listed == f.segments)
	}
	switch gap := v.First.Sub(on.last.Last); {
	case !(on.ties(v.File) | on.loose).has(byAddress), v.First.Sub(on.last.First) <= 0, gap < -near, gap > longestGOP:
		return noWrap
	case v.Upload != u.first, on.last.Hash == 0, gap > near+on.last.step():
		return wrapAhead
	case ch.runWaits(), !slices.ContainsFunc(ch.oldSenders.run(), whole):
		return wrapAdjoins
	}
	return wrapReady
}

// runWaits reports whether a file of the uploader on air has a position that is not shown yet.
func (ch *channel) runWaits() bool {
	return slices.ContainsFunc(ch.oldSenders.run(), func(f fate) bool { return f.waitsIn(ch.pending) })
}

// detainRound is detain for a new round. What the last one sends meanwhile was made earlier, and does not show a second sender.
func (ch *channel) detainRound(now playview.Time, on *uploader, w wrap) playview.Refusal {
	if w != wrapReady && (now < on.due() || ch.runWaits()) {
		return playview.ErrOldUnsure
	}
	return 0
}
