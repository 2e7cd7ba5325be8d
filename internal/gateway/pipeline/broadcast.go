package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/proof"
)

// firstWorkerTimeout lets a worker that is dialling arrive, within the 3 s that SRT callers wait for an answer.
const firstWorkerTimeout = 2 * time.Second

var (
	errDraining   = fmt.Errorf("%w: it is stopping", ingest.ErrUnavailable)
	errOutOfTouch = fmt.Errorf("%w: it is out of touch with the ledger", ingest.ErrUnavailable)
	errPaused     = fmt.Errorf("%w: the ledger was restored from a backup, and nothing is broadcast until the network's staff run `tombola ledger resume`", ingest.ErrUnavailable)
)

// passing marks a playlist group's outage as one that a caller should ride out. So is a suspension that the registry does not show.
func passing(err error) error {
	if errors.Is(err, playlink.ErrUnavailable) || errors.Is(err, playview.ErrTakenOver) || errors.Is(err, playview.ErrSuspended) || errors.Is(err, playview.ErrOnItsWay) || errors.Is(err, playview.ErrMoved) {
		return fmt.Errorf("%w: %w", ingest.ErrUnavailable, err)
	}
	return err
}

// Authorize implements ingest.Pipeline.
func (p *Pipeline) Authorize(ctx context.Context, r ingest.Request) (string, error) {
	name, err := p.channelOfKey(ctx, &r)
	if err != nil {
		return "", err
	}
	defer p.Registry.Want(name)()
	opens := func() bool { return p.opens(&r, name) }
	// All but uploaders choose their gateways by themselves.
	if err := p.Peers.Refusal(health.Admit, name); err != nil && r.Capabilities().SendsFiles && opens() {
		return name, err
	}
	refuses := func() bool { return !opens() || p.Registry.Suspended(name) }
	// The channel, its key or its resumption may be moments old, so only a later read can refuse for good.
	unconfirmed := refuses() && !p.Registry.Confirm(ctx)
	switch elsewhere := p.CheckCell(name); {
	case elsewhere != nil:
		return "", elsewhere
	case opens() && p.Registry.SuspendedInCell(name): // Only the money group could resume it.
		return name, errSuspended
	case (unconfirmed || !p.Registry.Knows(name)) && refuses():
		// A key that was good goes on, so that the playlist group hears of its segments. They are refused then.
		if opens() {
			return name, errOutOfTouch // Its suspension may have been lifted, so its uploads are kept.
		}
		return "", errOutOfTouch
	case !opens():
		return "", fmt.Errorf("%w: no channel has this stream key", ingest.ErrUnauthorized)
	case p.Registry.Suspended(name):
		return name, errSuspended
	}
	p.Registry.Keep(name)
	connlimit.Trust(ctx, name)
	return name, nil
}

// Passphrase implements ingest.Pipeline.
func (p *Pipeline) Passphrase(ctx context.Context, channel string) (string, error) {
	defer p.Registry.Want(channel)()
	confirmed := p.Registry.ConfirmLease(ctx) // The channel or its key may be moments old.
	switch c, elsewhere := p.Registry.Channel(channel), p.CheckCell(channel); {
	case elsewhere != nil:
		return "", elsewhere
	case !confirmed || !p.Registry.Knows(channel), c != nil && c.SRTPassphrase == "":
		return "", errOutOfTouch
	case c == nil:
		return "", fmt.Errorf("%w: the stream id names no channel", ingest.ErrUnauthorized)
	default:
		return c.SRTPassphrase, nil
	}
}

// channel returns an authorized channel, if it allows this way of signing.
func (p *Pipeline) channel(name string, delegated bool) (*registry.Channel, error) {
	c := p.Registry.Channel(name)
	switch elsewhere := p.CheckCell(name); {
	case c == nil && p.Registry.IsGone(name):
		return nil, playview.ErrUnknownChannel
	case c == nil:
		return nil, errOutOfTouch
	case elsewhere != nil:
		return nil, elsewhere
	case p.Registry.Suspended(name):
		return nil, errSuspended
	case delegated && c.Delegation == nil:
		return nil, fmt.Errorf("%w: channel %q takes only segments signed by `tombola publish`", ingest.ErrUnauthorized, name)
	}
	return c, nil
}

// A broadcastLadder is the ladder that one broadcast began with.
type broadcastLadder struct {
	broadcast uint64
	ladder    []proof.Profile
	// obstructed says that the log has been told why its source is not listed.
	obstructed atomic.Bool
	reopening  atomic.Pointer[reopeningCheck]
}

// asBroadcast returns the channel with the ladder of a segment's broadcast. Only the playlist knows that ladder,
// and is read once for each broadcast. The view is nil otherwise.
func (p *Pipeline) asBroadcast(ctx context.Context, h *proof.Header, c *registry.Channel) (_ *registry.Channel, view *playview.View, err error) {
	stored := &p.state(h.Channel).ladder
	known := stored.Load()
	if known == nil || known.broadcast != h.Broadcast {
		if view, err = p.Playlists.Read(ctx, h.Channel, nil); err != nil {
			return nil, nil, passing(err)
		}
		// It may begin, with another ladder, before the segment asks for its position. One that a restore has forgotten never does.
		if h.Broadcast > view.Broadcast && h.Broadcast >= p.Playlists.LeastBroadcast {
			return nil, nil, playview.ErrFenced
		}
		known = &broadcastLadder{broadcast: view.Broadcast, ladder: view.Ladder}
		stored.Store(known)
	}
	return c.With(known.ladder), view, nil
}

// awaitWorkers refuses an encoder whose segments could only become gaps.
func (p *Pipeline) awaitWorkers(ctx context.Context) error {
	for began := time.Now(); !p.Fleet.HasWorkers(); {
		switch {
		case time.Since(began) < firstWorkerTimeout && pace.Sleep(ctx, 50*time.Millisecond):
		case p.Peers.Starting():
			return fmt.Errorf("%w: it has only just started, and has no workers yet", ingest.ErrUnavailable)
		default:
			return fmt.Errorf("%w; connect to another gateway, or try again later", ingest.ErrNoWorkers)
		}
	}
	return nil
}

// Admit implements ingest.Pipeline.
func (p *Pipeline) Admit(ctx context.Context, s ingest.Start) (ends uint64, err error) {
	asked := time.Now()
	c, err := p.screen(ctx, s)
	if err != nil {
		return 0, err
	}
	s.Ends = p.endsSince(ctx, s.Channel, asked) // An order that comes during the waits below is meant for this sender too.
	if s.Connection != 0 {
		if err := p.Playlists.Handshake(ctx, s.Channel, s.Session, s.Connection); err != nil {
			return 0, refusalOfSender(err)
		}
	}
	if s.Delegated && !c.Adds(proof.SourceRendition) {
		if err := p.awaitWorkers(ctx); err != nil {
			return 0, err
		}
	}
	if err := p.askAuthWebhook(ctx, s, c.Account); err != nil {
		return 0, err
	}
	refusal, err := p.reserveAdmissionSlot(ctx, c, nil)
	return s.Ends, cmp.Or(err, p.refuseStart(s.Channel, refusal))
}

// screen returns a sender's channel, fresh from the ledger, unless this gateway or that record refuses it.
func (p *Pipeline) screen(ctx context.Context, s ingest.Start) (*registry.Channel, error) {
	if p.Peers.Draining() {
		return nil, errDraining
	}
	if err := p.Peers.Refusal(health.Admit, s.Channel); err != nil && s.Delegated {
		return nil, err
	}
	if err := p.refuseStart(s.Channel, p.check(s.Channel)); err != nil {
		return nil, err
	}
	// A broadcast keeps its ladder to its end, and the ladder or the key may have changed moments ago.
	p.Registry.Refresh(ctx)
	if _, err := p.Authorize(ctx, s.Request); err != nil {
		return nil, err
	}
	c, err := p.channel(s.Channel, s.Delegated)
	switch {
	case err != nil:
		return nil, err
	case !p.Peers.Allows(health.TrustRegistry, s.Channel):
		return nil, errOutOfTouch
	case p.Registry.Paused():
		return nil, errPaused
	}
	return c, nil
}

func (p *Pipeline) askAuthWebhook(ctx context.Context, s ingest.Start, account string) error {
	if p.Auth.URL == "" || s.Joins {
		return nil
	}
	err := p.Auth.Approve(ctx, s.Nonce, webhook.Broadcast{Channel: s.Channel, Account: account, Protocol: s.Protocol, Remote: s.Remote})
	if errors.Is(err, webhook.ErrRefused) {
		return fmt.Errorf("%w: %w", ingest.ErrUnauthorized, err)
	} else if err != nil {
		return fmt.Errorf("%w: %w", ingest.ErrAuthWebhook, err)
	}
	return p.readmit(ctx, s)
}

// refusalOfSender turns the playlist group's refusal of a handshake or a start into the sender's.
func refusalOfSender(err error) error {
	if errors.Is(err, playview.ErrReplayed) {
		return fmt.Errorf("%w: %w", ingest.ErrUnauthorized, err)
	}
	return passing(err)
}

// readmit checks the key of an encoder that was admitted up to 20 s ago, and that it has not been ordered off since.
// A drain that has begun since lets it start, as it lets its segments through.
func (p *Pipeline) readmit(ctx context.Context, s ingest.Start) error {
	p.Registry.Refresh(ctx)
	_, err := p.Authorize(ctx, s.Request)
	if err == nil && p.Registry.Ends(s.Channel) > s.Ends {
		return ingest.ErrEndedByOrder
	}
	return err
}

// Start implements ingest.Pipeline.
func (p *Pipeline) Start(ctx context.Context, s ingest.Start) (_ playview.Broadcast, err error) {
	if s.Admitted {
		err = p.readmit(ctx, s)
	} else {
		s.Ends, err = p.Admit(ctx, s)
	}
	if err != nil {
		return playview.Broadcast{}, err
	}
	// Every order since the sender came holds for it. A restore may have taken the count back.
	uncounted := p.Registry.UncountedEnds(s.Channel)
	ends := min(s.Ends, p.Registry.Ends(s.Channel), *cmp.Or(s.ControlEnds, &s.Ends))
	c, err := p.channel(s.Channel, s.Delegated)
	if err != nil {
		return playview.Broadcast{}, err
	}
	p.Fleet.BuyAhead(c.Account, c.Ladder)
	broadcast, err := p.Playlists.Start(ctx, s.Channel, playlink.Start{
		Creation: c.Creation(), Nonce: s.Nonce, Session: s.Session, Ladder: c.Renditions, Connected: s.Came.At, UploadEpoch: s.UploadEpoch,
		Sender: playlist.Sender{
			UnreadMs: uint32(min(s.Unread, deadlines.Gap).Milliseconds()), Follows: s.Follows,
			Yields: s.Flaw != nil, Gone: s.Gone, Ends: ends, UncountedEnds: uncounted, Connection: s.Connection, Switch: s.Switch,
		},
	})
	if errors.Is(err, playview.ErrYields) {
		err = s.Flaw
	} else if err == nil {
		p.state(s.Channel).started.Store(broadcast.Number)
		slog.Info("broadcast admitted", "channel", s.Channel, "broadcast", broadcast.Number)
	}
	return broadcast, refusalOfSender(err)
}

// End implements ingest.Pipeline.
func (p *Pipeline) End(ctx context.Context, channel string, broadcast uint64, next proof.Position) error {
	if !p.Peers.Allows(health.TrustRegistry, channel) && p.lastBroadcast(channel) != broadcast {
		return errOutOfTouch // The key may have been rotated.
	}
	err := p.Playlists.End(ctx, channel, broadcast, next)
	if err == nil {
		p.Admission.End(channel)
		slog.Info("broadcast.ended", "channel", channel, "broadcast", broadcast)
	}
	return passing(err)
}
