package peers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// A lag is how long other gateways have reached one of the ledger's groups while this one has not, less the time for which none did.
// It tells this gateway's own trouble from an outage that every gateway has.
// A shared outage makes it negative. That is a credit, since gateways come back from one at different times.
type lag time.Duration

// cutOff reports whether the trouble is this gateway's own.
func (l lag) cutOff() bool { return time.Duration(l) >= unfitAfter }

// after returns the lag a stretch of time later. A gateway that is cut off stays so until it reaches the group.
func (l lag) after(elapsed time.Duration, reached, othersReach bool) lag {
	switch {
	case reached:
		return 0
	case l.cutOff():
		return l
	case othersReach:
		return l + lag(elapsed)
	}
	return max(l-lag(elapsed), -lag(recoveryGrace))
}

// compareReach updates a group's lags. partitioned says that the gateways that do not answer probably reach the ledger.
func (s *standing) compareReach(elapsed time.Duration, group int, own *vitals.Readiness, partitioned bool, answers []*vitals.Readiness) {
	othersReachGroup := slices.ContainsFunc(answers, func(r *vitals.Readiness) bool { return r.Reaches(group) })
	othersReachMoney := slices.ContainsFunc(answers, func(r *vitals.Readiness) bool { return r.Money })
	s.groupLag = s.groupLag.after(elapsed, own.Reaches(group), partitioned || othersReachGroup)
	s.moneyLag = s.moneyLag.after(elapsed, own.Money, partitioned || othersReachMoney)
}

// Health is what a load balancer follows. It fails only when another gateway would do better: a balancer closes the connections
// of a gateway that fails, and many encoders never return. A gateway that only lacks workers can still serve viewers.
func (w *Watch) Health() error {
	if !w.linked.Load() {
		if !w.Playlists.Ready() && !slices.Contains(w.Playlists.InTouch(), true) {
			return errors.New("not yet in touch with the ledger's playlist groups")
		}
		w.linked.Store(true)
	}
	return w.standings.Load().health()
}

// Ready is Health, once the gateway's first reads need not wait. A rolling restart must not stop the next gateway before that.
func (w *Watch) Ready() error {
	if err := w.Health(); err != nil {
		return err
	}
	if w.Playlists.HoldsFirstReads() {
		return errors.New("just started, and waiting a second for any gaps that other gateways have yet to report")
	}
	return nil
}

func (all standings) health() error {
	for _, s := range all {
		switch {
		case s.cause != "" && s.cause != vitals.NoWorkers:
			return fmt.Errorf("sending encoders to other gateways: %s", s.cause)
		case s.moneyLag.cutOff():
			return errors.New("cut off from the ledger's money group, which other gateways reach")
		case s.groupLag.cutOff():
			return errors.New("cut off from a playlist group that other gateways reach")
		}
	}
	return nil
}

// MoneyOutage says whether the gateways that answer all lost the money group together, a while ago, or whether this one alone lacks it.
func (w *Watch) MoneyOutage() (shared, own bool) {
	l := (*w.standings.Load())[0].loneLag // It is the same in each group's standing.
	return time.Duration(l) <= -unfitAfter && !w.outlasted() && !w.ledgerMayBeBack(), l.cutOff()
}

// AwaitGroup is for a playlist read that failed. It waits while no gateway reaches the channel's group, and then
// reports true: the read is worth another try. It reports false as soon as another gateway would do better.
func (w *Watch) AwaitGroup(ctx context.Context, channel string) bool {
	canServe := func() bool { return !w.standing(channel).groupLag.cutOff() && !w.Draining() }
	// Taken before the check, so that a change after the check is not missed.
	settled := *w.settled[w.Playlists.Group(channel)].Load()
	if !canServe() {
		return false
	}
	select {
	case <-settled:
		return canServe()
	case <-ctx.Done():
		return false
	}
}

// wakeReaders ends the waits in AwaitGroup, but for those of groups that no gateway reaches.
func (w *Watch) wakeReaders(own *vitals.Readiness) {
	for group, s := range *w.standings.Load() {
		if own.Reaches(group) || s.groupLag.cutOff() || w.Draining() {
			close(*w.settled[group].Swap(new(make(chan struct{}))))
		}
	}
}
