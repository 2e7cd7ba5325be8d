package peers

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/admin/ops"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
)

// This file is how the rest of the gateway asks what its health allows. The rules are in package health.

// Decide returns the verdict on an action for a channel, as of this moment.
func (w *Watch) Decide(action health.Action, channel string) health.Decision {
	if health.NeedsRecord(action) && w.Registry.Closed(channel) {
		return health.Decision{Verdict: health.Refuse, Cause: health.Lease}
	}
	return w.snapshot(w.Playlists.Group(channel)).Decide(action)
}

// Allows reports whether that is Go.
func (w *Watch) Allows(action health.Action, channel string) bool {
	return w.Decide(action, channel).Verdict == health.Go
}

// Refusal returns what the channel's sender is told if that is Refuse, and otherwise nil.
func (w *Watch) Refusal(action health.Action, channel string) error {
	if d := w.Decide(action, channel); d.Verdict == health.Refuse {
		return errorOf(action, d.Cause)
	}
	return nil
}

func errorOf(action health.Action, cause health.Dependency) error {
	switch sentAway := action == health.Admit || action == health.KeepEncoders; {
	case sentAway && cause == health.Workers:
		return fmt.Errorf("%w; %w", ingest.ErrNoWorkers, ingest.ErrSentAway)
	case sentAway:
		return fmt.Errorf("%w: %s; %w", ingest.ErrUnavailable, cause.Lack(), ingest.ErrSentAway)
	case cause == health.Playlist:
		return fmt.Errorf("%w: %w", ingest.ErrUnavailable, playlink.ErrUnavailable)
	case cause == health.SecondCopy:
		return fmt.Errorf("%w: %w", ingest.ErrUnavailable, segmentstore.ErrNoCopy)
	}
	return fmt.Errorf("%w: %s", ingest.ErrUnavailable, cause.Lack())
}

// Health is what a load balancer follows. It fails only when another gateway would do better.
func (w *Watch) Health() error {
	if !w.linked.Load() {
		if !w.Playlists.Ready() && !slices.Contains(w.Playlists.InTouch(), true) {
			return errors.New("not yet in touch with the ledger's playlist groups")
		}
		w.linked.Store(true)
	}
	for _, s := range *w.snapshots.Load() {
		if d := s.Decide(health.StayInBalancer); d.Verdict == health.Refuse && d.Cause == health.Key {
			return fmt.Errorf("%s; give each gateway a key of its own", d.Cause.Lack())
		} else if d.Verdict == health.Refuse {
			return fmt.Errorf("cut off: %s", d.Cause.Lack())
		}
	}
	return nil
}

// Ready is Health, once the gateway's first reads need not wait. A rolling restart must not stop the next gateway before that.
// It returns ops.ErrAvoided for a gateway that can serve, but should get no new connections.
func (w *Watch) Ready() error {
	if err := w.Health(); err != nil {
		return err
	}
	if w.Playlists.HoldsFirstReads() {
		return errors.New("just started, and waiting for any gaps that other gateways have yet to report")
	}
	if reason := w.Avoided(); reason != "" {
		return fmt.Errorf("%w: %s", ops.ErrAvoided, reason)
	}
	return nil
}

// AwaitGroup is for a playlist read that failed. It waits while no gateway reaches the channel's group, and then
// reports true: the read is worth another try. It reports false as soon as another gateway would do better.
func (w *Watch) AwaitGroup(ctx context.Context, channel string) bool {
	canServe := func() bool { return w.Decide(health.Serve, channel).Verdict != health.Refuse && !w.Draining() }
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

// wakeReaders ends the waits in AwaitGroup that are over.
func (w *Watch) wakeReaders() {
	for group, s := range *w.snapshots.Load() {
		if s.Decide(health.Serve).Verdict != health.Wait || w.Draining() {
			close(*w.settled[group].Swap(new(make(chan struct{}))))
		}
	}
}
