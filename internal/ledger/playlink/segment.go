package playlink

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// openAfter is how long a leased segment may be undecided after its end before it is opened. It is
	// shorter than a publisher waits before it resends, and than the time that a fenced broadcast has left.
	openAfter = 300 * time.Millisecond
	// A segment is opened at once if it ended more than earlyLimit before its nominal end, since its lease would make a gap
	// that much too late, or more than lateLimit after, since its lease will soon make one.
	earlyLimit = 100 * time.Millisecond
	lateLimit  = playlist.Deadline / 2
)

// Opened answers Lease and Open.
type Opened struct {
	// Entry is set if the position is already decided.
	Entry *playlist.Entry
	// Reopened says that a check may have rejected outputs of this segment, so every job must be checked.
	Reopened bool
}

// Lease takes a position at its segment's first frame, and binds no source. The position becomes a gap if it is
// neither opened nor decided 6 s after nominalEnd. While another gateway works on it, Lease waits for that one to
// decide it or to fail. If the segment ends meanwhile, cancel ctx and call Open. Either returns playlist.ErrTakenOver if the other's sentMs is later.
//
// Follow it with OpenIfSlow and Decide, or with Yield or Abort. All times must come from time.Now in this process.
func (c *Client) Lease(ctx context.Context, h *proof.Header, nominalEnd time.Time, sentMs uint32) (Opened, error) {
	cmd := c.aboutHeader(playlist.OpLease, h)
	cmd.SentMs = sentMs
	cmd.DurationMs = min(max(h.NominalMs, 1), proof.MaxDurationMs)
	cmd.Ingested = c.reading(nominalEnd.Add(-time.Duration(cmd.DurationMs) * time.Millisecond))
	result, err := c.call(ctx, cmd)
	return Opened{result.Entry, result.Reopened}, err
}

// Dispute records that an output has failed a check here. Any other gateway may then list the position only as referees made it.
func (c *Client) Dispute(ctx context.Context, h *proof.Header) error {
	_, err := c.call(ctx, c.aboutHeader(playlist.OpDispute, h))
	return err
}

// Yield lets another gateway take a leased position at once. It is for a segment that broke off, but that its sender may still have.
func (c *Client) Yield(ctx context.Context, h *proof.Header) error {
	_, err := c.call(ctx, c.aboutHeader(playlist.OpYield, h))
	return err
}

// Abort makes a gap of a leased position. It is for a segment that broke off, and that nobody can send again.
func (c *Client) Abort(ctx context.Context, h *proof.Header) error {
	_, err := c.call(ctx, c.aboutHeader(playlist.OpAbort, h))
	return err
}

// Open binds a source to its position, and starts the 6 s from ingested. It takes over any lease at once. While another
// gateway that has opened the position works on it, Open waits for that one to decide it or to fail.
// Every Open but the first is Reopened, even after a try of this call whose answer was lost. So is the first, after another gateway's Lease.
func (c *Client) Open(ctx context.Context, src *proof.Source, ingested time.Time, sentMs uint32) (Opened, error) {
	cmd := c.about(playlist.OpOpen, src, ingested)
	cmd.SentMs = sentMs
	result, err := c.call(ctx, cmd)
	return Opened{result.Entry, result.Reopened}, err
}

// OpenIfSlow is for the end of a leased segment. It opens the position in the background, unless stop
// is called soon, and the lease's expiry is close enough to the true deadline. Call stop when Decide has returned.
func (c *Client) OpenIfSlow(ctx context.Context, src *proof.Source, ingested, nominalEnd time.Time, sentMs uint32) (stop func()) {
	wait := time.Until(ingested.Add(openAfter))
	if late := ingested.Sub(nominalEnd); late < -earlyLimit || late > lateLimit {
		wait = 0
	}
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(wait, func() {
		// Behind a decision that is on its way, an Open would only add to the load of a ledger that is slow.
		for c.isDeciding(src) {
			if !pace.Sleep(ctx, clientTick) {
				return
			}
		}
		slowOpens.Inc()
		for {
			// Decide gets any refusal too.
			if _, err := c.Open(ctx, src, ingested, sentMs); !errors.Is(err, ErrUnavailable) || !pace.Sleep(ctx, clientTick) {
				return
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

func (c *Client) isDeciding(src *proof.Source) bool {
	_, deciding := c.deciding.Load(place{src.Channel, src.Position})
	return deciding
}

// An Offer is a listing, or a gap if it has no renditions. Its fields are those of a playlist.Command.
type Offer struct {
	Listing           playlist.Listing
	Until             playlist.Time
	Checked, Refereed bool
	Upload            playlist.Upload
	Price             uint64
}

// Decide makes an offer, and returns the decision that stands. It needs no Open before it.
//
// Once a second gateway has taken the position over, a listing stands only if checked: every output was compared with another
// worker's. Otherwise Decide waits for the other's decision. If that gateway fails, it takes the position back and
// returns playlist.ErrTakenOver. The caller may then check its outputs, and offer them again. After playlist.ErrDisputed, referees must.
// A gap gets playlist.ErrTakenOver at once, until it is overdue.
func (c *Client) Decide(ctx context.Context, src *proof.Source, ingested time.Time, offer Offer) (playlist.Entry, error) {
	c.deciding.Store(place{src.Channel, src.Position}, nil)
	defer c.deciding.Delete(place{src.Channel, src.Position})
	cmd := c.about(playlist.OpDecide, src, ingested)
	cmd.Listing, cmd.Until, cmd.Checked, cmd.Refereed, cmd.Upload = offer.Listing, offer.Until, offer.Checked, offer.Refereed, offer.Upload
	cmd.Price = offer.Price
	result, err := c.call(ctx, cmd)
	if errors.Is(err, playlist.ErrTakenOver) {
		if decisionsRefused.Inc(); !offer.Listing.Gap() {
			result, err = c.call(ctx, c.about(playlist.OpOpen, src, ingested))
		}
	}
	if result.Entry == nil {
		return playlist.Entry{}, cmp.Or[error](err, playlist.ErrTakenOver)
	}
	return *result.Entry, nil
}

func (c *Client) aboutHeader(op playlist.Op, h *proof.Header) playlist.Command {
	return playlist.Command{
		Op: op, Channel: h.Channel, Broadcast: h.Broadcast, Position: h.Position,
		Source: proof.Digest(c.network.Key, h), Ingested: playlist.Reading{Clock: c.clock},
	}
}

func (c *Client) about(op playlist.Op, src *proof.Source, ingested time.Time) playlist.Command {
	return playlist.Command{
		Op: op, Channel: src.Channel, Broadcast: src.Broadcast, Position: src.Position,
		Source: proof.Digest(c.network.Key, src), DurationMs: src.DurationMs, Discontinuity: src.Discontinuity,
		Ingested: c.reading(ingested),
	}
}
