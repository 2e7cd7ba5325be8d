package peers

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ingest"
)

const (
	// unfitAfter is how long others must be able to serve while this gateway is not.
	unfitAfter = 2 * time.Second
	// It is only passOnAfter for one that has lost its workers, since the segments that those had must be made again. That outlasts another gateway's roll call.
	passOnAfter = time.Second
	// Gateways come back from a shared outage at different times. The time that it lasted is added to the wait, up to this.
	recoveryGrace = 4 * time.Second
	// The network is split if gatewaysToList have been silent for splitSilence, since within splitWithin of when the ledger was lost.
	splitSilence, splitWithin = 1700 * time.Millisecond, 3 * time.Second
	// A gateway that is alone beyond a cut has nobody to keep its copies, so it can do no better than a dead one.
	gatewaysToList = 2
)

// A standing is how this gateway compares with the others, for one playlist group.
type standing struct {
	// behind is how long others have been better off, less the time for which they were not.
	behind time.Duration
	// cause is why this gateway is unfit, or "".
	cause string
	// stranded says that the gateways which are better off are out of its reach.
	stranded bool
	// groupLag is about the playlist group alone, and moneyLag about the money group.
	groupLag, moneyLag lag
	// loneLag is moneyLag, but takes a split for an outage that all share: a gateway that has died with the ledger looks the same.
	loneLag lag
}

// standings has one for each playlist group. This gateway is unfit for a group's channels once it has lacked, for a while,
// something that another gateway has. Trouble that every gateway has makes none unfit.
type standings []standing

// undecided reports whether some group is in trouble, though this gateway is not yet unfit for it.
func (all standings) undecided(own *vitals.Readiness) bool {
	for group, s := range all {
		if s.cause == "" && own.Lacks(group) != "" {
			return true
		}
	}
	return false
}

// compare takes in a stretch of time, and the answers of some of the network's other gateways.
// split says that some fell silent when the trouble began.
func (all standings) compare(elapsed time.Duration, own *vitals.Readiness, others int, split bool, answers []*vitals.Readiness) {
	// With no peer to ask, it is likelier that this gateway is cut off than that all the others are. But if its
	// only peer is silent while the ledger answers, that peer has nobody to take its copies either.
	isolated := !own.Copy && (others > 1 || others == 1 && !own.Money)
	for group := range all {
		s, lack := &all[group], own.Lacks(group)
		s.compareReach(elapsed, group, own, split || isolated, answers)
		s.loneLag = s.loneLag.after(elapsed, own.Money, isolated || slices.ContainsFunc(answers, func(r *vitals.Readiness) bool { return r.Money }))
		betterInReach := slices.ContainsFunc(answers, func(r *vitals.Readiness) bool { return r.Lacks(group) == "" })
		// In a split, those that still answer are on the same side of the cut.
		s.stranded = !betterInReach && (isolated || split && (!own.Money || !own.Groups[group]))
		switch {
		case lack == "":
			s.behind = 0
		case betterInReach, s.stranded:
			s.behind += elapsed
		case s.cause == "":
			s.behind = max(s.behind-elapsed, -recoveryGrace)
		}
		lostWorkers := lack == vitals.NoWorkers && betterInReach && s.behind >= passOnAfter
		if alreadyUnfit := s.cause != ""; alreadyUnfit || lostWorkers || s.behind >= unfitAfter {
			s.setCause(group, lack)
		}
	}
}

// setCause logs each change.
func (s *standing) setCause(group int, cause string) {
	if cause == s.cause {
		return
	}
	s.cause = cause
	if cause == "" {
		slog.Info("taking encoders again", "group", group+1)
	} else {
		slog.Warn("sending encoders to other gateways", "group", group+1, "cause", cause)
	}
}

func (w *Watch) standing(channel string) standing {
	return (*w.standings.Load())[w.Playlists.Group(channel)]
}

// WhyStranded is WhyUnfit while this gateway cannot pass the channel on to another either.
func (w *Watch) WhyStranded(channel string) error {
	if !w.standing(channel).stranded {
		return nil
	}
	return w.WhyUnfit(channel)
}

// WhyUnfit returns what a channel's sender is told while it should use another gateway, and otherwise nil.
func (w *Watch) WhyUnfit(channel string) error {
	switch cause := w.standing(channel).cause; cause {
	case "":
		return nil
	case vitals.NoWorkers:
		return fmt.Errorf("%w; %w", ingest.ErrNoWorkers, ingest.ErrSentAway)
	default:
		return fmt.Errorf("%w: %s; %w", ingest.ErrUnavailable, cause, ingest.ErrSentAway)
	}
}
