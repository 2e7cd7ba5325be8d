package playlink

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// openAfter is how long a leased segment may be undecided after its end before it is opened. It is
	// shorter than a publisher waits before it resends, and than the time that a fenced broadcast has left.
	openAfter = 300 * time.Millisecond
	// A segment is opened at once if it ended before its nominal end, since its lease would make its gap
	// too late, or more than lateLimit after, since its lease will soon make one.
	lateLimit = deadlines.Gap / 2
	// earlyLimit is how long before its nominal end a segment in real time may end.
	earlyLimit = 100 * time.Millisecond
)

// A Claim is this gateway's hold on one position, from its segment's first frame to its decision.
// Any goroutine may call it. All times must come from time.Now in this process.
type Claim struct {
	// Upload, if set before any call, says which file the segment is a part of so far, or returns nil.
	Upload func() *playlist.UploadPart
	// Priority is the channel's. Set it before any call.
	Priority int32

	client     *Client
	group      *remote
	header     *proof.Header
	nominalEnd time.Time
	yields     func() error
	// ctx ends the calls that are made in the background.
	ctx     context.Context
	cancel  context.CancelFunc
	lost    chan struct{}
	shown   atomic.Bool
	dueCues atomic.Pointer[playlist.DueCues]
	demand  atomic.Pointer[playlist.Demand]

	mu sync.Mutex
	// whole is the segment once it has ended.
	whole *pb.Segment
	ended time.Time
	slow  *time.Timer
	// The leader granted a request that was sent at asked. That counts for nothing if it was before doubted, when the position was let go or lost.
	asked, doubted       time.Time
	confirming, deciding bool
	// toldEnd lets reads pass, once the group knows of an early end.
	toldEnd func()
	// mustOpen says that an Open is owed.
	mustOpen bool
	// alone says that the position was leased before any other gateway could pass a trailer on, and has been held since.
	// sole is the publisher's word that no other was sent one.
	alone, sole bool
	committed   playview.CommittedParts
}

// Claim makes no request. Call Close when the position is decided or given up. Until then no other gateway gets it while this one is alive, unless
// yields gives a cause. That is asked, on one goroutine at a time, again and again while another waits. It must not block or call the claim.
func (c *Client) Claim(ctx context.Context, h *proof.Header, nominalEnd time.Time, yields func() error) *Claim {
	cl := &Claim{client: c, group: c.group(h.Channel), header: h, nominalEnd: nominalEnd, yields: yields, Upload: func() *playlist.UploadPart { return nil }, lost: make(chan struct{})}
	cl.toldEnd = func() {}
	cl.ctx, cl.cancel = context.WithCancel(ctx)
	cl.group.claimsMu.Lock()
	defer cl.group.claimsMu.Unlock()
	cl.group.claims[cl.place()] = append(cl.group.claims[cl.place()], cl)
	return cl
}

func (cl *Claim) place() place { return place{cl.header.Channel, cl.header.Position} }

// Close ends what the claim does in the background, and lets the position go to any gateway that wants it.
func (cl *Claim) Close() {
	cl.cancel()
	g, at := cl.group, cl.place()
	g.claimsMu.Lock()
	if g.claims[at] = slices.DeleteFunc(g.claims[at], func(other *Claim) bool { return other == cl }); len(g.claims[at]) == 0 {
		delete(g.claims, at)
	}
	g.claimsMu.Unlock()
	cl.mu.Lock()
	defer cl.mu.Unlock()
	if cl.toldEnd(); cl.slow != nil {
		cl.slow.Stop()
	}
}

// letsGo answers a leader that has another gateway waiting for a position.
func (g *remote) letsGo(at place, release func()) {
	g.claimsMu.Lock()
	defer g.claimsMu.Unlock()
	var cause error
	for _, cl := range g.claims[at] {
		if cl.yields == nil {
			return
		} else if cause = cl.yields(); cause == nil {
			return
		}
	}
	release() // Only a request that follows it on the link can take the position back.
	for _, cl := range g.claims[at] {
		cl.mu.Lock()
		if cl.asked.After(cl.doubted) {
			slog.Info("left a segment to another gateway", "channel", at.channel, "position", at.position, "cause", cause)
		}
		cl.doubted, cl.alone = time.Now(), false
		cl.mu.Unlock()
	}
}

// Opened answers Take.
type Opened struct {
	// Entry is set if the position is already decided.
	Entry *playview.Entry
	// Reopened says that the position was opened before, or that another gateway has held it.
	Reopened bool
	// SinceMs is for rank.Of. It also comes with playview.ErrLedgerFull.
	SinceMs uint64
}

// Take leases the position of a segment that is arriving, which becomes a gap if it is neither opened nor decided 6 s after
// its nominal end. After End it opens the position, which binds the source and starts the 6 s.
//
// While another gateway works on the position, Take waits for that one to decide it, to let it go or to fail.
// Every Open but the first is Reopened, even after a try of this call whose answer was lost.
func (cl *Claim) Take(ctx context.Context) (Opened, error) {
	cl.mu.Lock()
	var cmd *pb.Command
	if cl.mustOpen = false; cl.whole != nil {
		cmd = cl.open()
	} else {
		cmd = cl.lease()
	}
	cl.mu.Unlock()
	cmd.Priority = cl.Priority
	result, asked, err := cl.client.timedCall(ctx, cmd)
	cl.learn(result.Committed)
	if cmd.GetOpen() != nil && !errors.Is(err, ErrUnavailable) {
		cl.mu.Lock()
		cl.toldEnd()
		cl.mu.Unlock()
	}
	if err == nil && result.Entry == nil {
		cl.dueCues.Store(new(result.DueCues))
		cl.demand.Store(result.Demand)
		cl.mu.Lock()
		defer cl.mu.Unlock()
		if cl.asked.IsZero() {
			cl.alone = result.DueIn > deadlines.Gap+earlyLimit
		} else {
			cl.alone = cl.held()
		}
		cl.asked = asked
	}
	return Opened{result.Entry, result.Reopened, result.SinceMs}, err
}

func (cl *Claim) lease() *pb.Command {
	cmd, seg := cl.client.aboutNominal(cl.header, cl.Upload(), cl.nominalEnd)
	cmd.Op = &pb.Command_Lease{Lease: &pb.Lease{Segment: seg}}
	return cmd
}

// End takes the segment's signed trailer, and its publisher's word on it. A position that is leased is then opened in the
// background, unless it is decided soon and the lease's expiry is a little before the true deadline.
func (cl *Claim) End(trailer *segment.Trailer, sole bool) {
	src, ingested := &trailer.Source, trailer.Ingested
	cl.mu.Lock()
	defer cl.mu.Unlock()
	digest := proof.Digest(cl.client.network.Key, src)
	cl.ended, cl.sole, cl.whole = ingested, sole, &pb.Segment{
		Broadcast: src.Broadcast, Position: uint64(src.Position), Digest: digest[:],
		DurationMs: src.DurationMs, Discontinuity: src.Discontinuity, Part: cl.Upload().Proto(),
	}
	if cl.asked.IsZero() {
		return
	}
	if time.Until(cl.nominalEnd) > earlyLimit {
		cl.doubted = time.Now() // The group must hear of an early end before any worker does, or the next gateway would think itself alone.
		cl.toldEnd = cl.client.Owe(cl.header.Channel, ingested.Add(deadlines.Gap))
	}
	wait := time.Until(ingested.Add(openAfter))
	if late := ingested.Sub(cl.nominalEnd); late < 0 || late > lateLimit {
		wait = 0
	}
	cl.slow = time.AfterFunc(wait, func() {
		cl.mu.Lock()
		defer cl.mu.Unlock()
		cl.mustOpen = true
		cl.confirm()
	})
}

// Sure reports whether no other gateway can have taken the position. If one may have, it asks the group in the background.
func (cl *Claim) Sure() bool {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	if cl.asked.After(cl.doubted) && cl.group.heardSince(cl.asked, time.Now()) {
		return true
	}
	cl.confirm()
	return false
}

// Lost is closed once the group has said, in the background, that the position is decided or is not this gateway's to take.
func (cl *Claim) Lost() <-chan struct{} { return cl.lost }

// Recheck has each claim on some channels ask whether its position still stands. The group tells no gateway of a gap that an order has made.
func (c *Client) Recheck(of func(channel string) bool) {
	for _, g := range c.groups {
		g.claimsMu.Lock()
		for at, claims := range g.claims {
			for _, cl := range claims {
				if of(at.channel) {
					cl.recheck()
				}
			}
		}
		g.claimsMu.Unlock()
	}
}

func (cl *Claim) recheck() {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	if !cl.asked.IsZero() {
		cl.mustOpen = true
		cl.confirm()
	}
}

// confirm needs cl.mu.
func (cl *Claim) confirm() {
	if cl.confirming {
		return
	}
	cl.confirming = true
	go func() {
		for cl.awaitNoDecision() {
			slowOpens.Inc()
			switch opened, err := cl.Take(cl.ctx); {
			case errors.Is(err, ErrUnavailable):
				pace.Sleep(cl.ctx, clientTick)
			case cl.ctx.Err() != nil:
			case err != nil || opened.Entry != nil:
				cl.mu.Lock()
				defer cl.mu.Unlock()
				cl.doubted = time.Now()
				close(cl.lost)
				return
			case cl.confirmed():
				return
			}
		}
	}()
}

func (cl *Claim) confirmed() bool {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	cl.confirming = cl.mustOpen
	return !cl.confirming
}

// awaitNoDecision reports false once the claim is closed. Behind a decision that is on its way, an Open would only add to the load of a ledger that is slow.
func (cl *Claim) awaitNoDecision() bool {
	for {
		cl.mu.Lock()
		deciding := cl.deciding
		cl.mu.Unlock()
		if !deciding || !pace.Sleep(cl.ctx, clientTick) {
			return cl.ctx.Err() == nil
		}
	}
}

func (cl *Claim) setDeciding(deciding bool) (open *pb.Command) {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	cl.deciding = deciding
	return cl.open()
}

// An Offer is a listing, or a gap if it has no renditions. Its fields are those of a pb.Decide.
type Offer struct {
	Listing           playview.Listing
	Until             playview.Time
	Checked, Refereed bool
	Price             uint64
	UnstatedMs        uint32
	PartsSeen         int
	Parts             []playview.Part
	Reconnect         playlist.ReconnectSettings
	Tracks            playview.Tracks
	Cues              OfferedCues
	// Expires, if set, is when the listing gets playview.ErrStale if the leader has not yet proposed it.
	Expires time.Time
	// Retracted makes it stale from the start. It then only finds out whether an earlier one, which had no answer, stands.
	Retracted bool
}

// Decide follows End. It makes an offer, and returns the decision that stands. It needs no Take before it.
//
// Once two gateways may have had the trailer, a listing stands only if checked: every output was compared with another
// worker's. Otherwise Decide waits for the other's decision. If that gateway fails, it takes the position back and
// returns playview.ErrTakenOver. The caller may then check its outputs, and offer them again. After playview.ErrDisputed, referees must.
// A gap gets playview.ErrTakenOver at once, until it is overdue. After playview.ErrOtherParts, offer again with what Committed then returns,
// and after playview.ErrOtherCues with what DueCues does.
func (cl *Claim) Decide(ctx context.Context, offer Offer) (playview.Entry, error) {
	open := cl.setDeciding(true)
	defer cl.setDeciding(false)
	decide := &pb.Decide{
		Segment: open.GetOpen().Segment, Sole: open.GetOpen().Sole, Listing: offer.Listing.Proto(), Until: uint64(offer.Until), Price: offer.Price,
		Checked: offer.Checked, Refereed: offer.Refereed, PartsSeen: uint32(offer.PartsSeen), Parts: playview.PartsProto(offer.Parts),
		UnstatedMs: offer.UnstatedMs, Reconnect: offer.Reconnect.Proto(), Tracks: offer.Tracks.Proto(),
	}
	offer.Cues.AddTo(decide)
	if offer.Retracted {
		decide.Expires = math.MinInt64
	} else if !offer.Expires.IsZero() {
		decide.Expires = cl.client.reading(offer.Expires).Ms
	}
	cmd := &pb.Command{Channel: open.Channel, Clock: open.Clock, ClockMs: open.ClockMs, Op: &pb.Command_Decide{Decide: decide}}
	result, err := cl.client.call(ctx, cmd)
	cl.learn(result.Committed)
	if errors.Is(err, playview.ErrOtherCues) {
		cl.dueCues.Store(new(result.DueCues))
	}
	if errors.Is(err, playview.ErrTakenOver) {
		if decisionsRefused.Inc(); !offer.Listing.Gap() {
			result, err = cl.client.call(ctx, open)
		}
	}
	if result.Entry == nil {
		return playview.Entry{}, cmp.Or[error](err, playview.ErrTakenOver)
	}
	cl.shown.Store(result.Visibility == playlist.Shown)
	return *result.Entry, nil
}

// Dispute records that an output has failed a check here. Any other gateway may then list the position only as referees made it.
func (c *Client) Dispute(ctx context.Context, h *proof.Header) error {
	dispute := &pb.Dispute{Segment: c.aboutHeader(h)}
	_, err := c.call(ctx, &pb.Command{Channel: h.Channel, Clock: c.clock, Op: &pb.Command_Dispute{Dispute: dispute}})
	return err
}

// Abort makes a gap of a leased position. It is for a segment that broke off, and that nobody can send again.
func (c *Client) Abort(ctx context.Context, h *proof.Header) error {
	abort := &pb.Abort{Segment: c.aboutHeader(h)}
	_, err := c.call(ctx, &pb.Command{Channel: h.Channel, Clock: c.clock, Op: &pb.Command_Abort{Abort: abort}})
	return err
}

func (c *Client) aboutHeader(h *proof.Header) *pb.Segment {
	digest := proof.Digest(c.network.Key, h)
	return &pb.Segment{Broadcast: h.Broadcast, Position: uint64(h.Position), Digest: digest[:]}
}

// aboutNominal begins a command about a segment that should end then.
func (c *Client) aboutNominal(h *proof.Header, part *playlist.UploadPart, end time.Time) (*pb.Command, *pb.Segment) {
	seg := c.aboutHeader(h)
	seg.Part, seg.Discontinuity = part.Proto(), h.Discontinuity
	seg.DurationMs = min(max(h.NominalMs, 1), proof.MaxDurationMs)
	return c.command(h.Channel, end.Add(-time.Duration(seg.DurationMs)*time.Millisecond)), seg
}
