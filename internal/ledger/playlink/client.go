package playlink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/rank"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// ErrUnavailable reports that a channel's group cannot be reached from this gateway.
// A command that fails with it may still take effect.
var ErrUnavailable = errors.New("the playlist group cannot be reached from this gateway; try again, or try another")

var errBusy = fmt.Errorf("too many playlist requests are waiting: %w", ErrUnavailable)

const (
	clientTick = 50 * time.Millisecond
	// timeout outlasts an election, and leaves a sender time to try another gateway.
	timeout = 2500 * time.Millisecond
	// leastToTakeUp is plenty for a ledger that keeps up.
	leastToTakeUp = 300 * time.Millisecond
)

// A Client is a gateway's side. Any goroutine may call it.
type Client struct {
	// Announce asks for notices of the start, the end and the gaps of each broadcast that Start begins. Set it before any call.
	Announce playlist.Announcement
	// LeastBroadcast is the lowest number that Start gives. Set it before any call.
	LeastBroadcast uint64
	// Awake times the nodes' silences, and Lag says how long messages lie unread here. Set them before Run, or else this process is taken never to be late.
	Awake func() time.Duration
	Lag   func(now time.Time) time.Duration
	// Wall is this machine's clock. It may be replaced before Run.
	Wall func() time.Time

	// activeVersion is the highest that a node has told of.
	activeVersion atomic.Uint32
	network       *identity.Network
	joined        restoreEpoch
	id            *identity.Identity
	clock         uint64
	born          time.Time
	calendar      *calendar
	groups        []*remote
	writeBatcher  *writeBatcher
	demand        demandReports
	grace         atomic.Int64
	stopped       atomic.Bool
	// gatewaysCounted is the last leader's mark.Gateways.
	gatewaysCounted atomic.Uint32
	// stop ends Run with an error.
	stop context.CancelCauseFunc
	// reports holds a channel for the answer to each report of encoders, by its id.
	reports    sync.Map
	lastReport atomic.Uint64

	mu    sync.Mutex
	links map[string]*link // by address
}

// NewClient returns a client, whose calls wait for Run.
func NewClient(network *identity.Network, id *identity.Identity) *Client {
	c := &Client{
		network: network, id: id, clock: rand.Uint64() | 1, born: time.Now(), calendar: newCalendar(false), writeBatcher: newWriteBatcher(),
		links: map[string]*link{},
	}
	c.Awake, c.Lag = func() time.Duration { return time.Since(c.born) }, func(time.Time) time.Duration { return 0 }
	c.Wall, c.calendar.wall = time.Now, func() time.Time { return c.Wall() }
	for i := range max(network.PlaylistGroups, 1) {
		c.groups = append(c.groups, newRemote(i, c.writeBatcher))
	}
	return c
}

// Run keeps the links to the ledger nodes until ctx ends. Calls then fail with ErrUnavailable.
// It ends sooner, with a *version.TooOldError, if the network has come to a version that this build does not know.
func (c *Client) Run(ctx context.Context) error {
	ctx, c.stop = context.WithCancelCause(ctx)
	defer c.stop(nil)
	var running sync.WaitGroup
	defer func() {
		running.Wait()
		c.stopped.Store(true)
		for _, g := range c.groups {
			g.close()
		}
	}()
	defer crash.OnPanic()
	running.Go(func() { c.writeBatcher.run(ctx) })
	running.Go(func() { c.sendKeepalives(ctx) })
	connectListed := func() {
		for _, address := range c.network.Nodes() {
			c.connect(ctx, &running, address)
		}
	}
	connectListed()
	last := c.Awake()
	pace.Repeat(ctx, clientTick, func() {
		elapsed := c.Awake() - last
		last += elapsed
		c.tickLinks(elapsed)
		connectListed()
		for _, g := range c.groups {
			if name, address := g.tick(elapsed); address != "" && !c.listed(name) {
				c.connect(ctx, &running, address)
			}
		}
	})
	if tooOld, ok := errors.AsType[*version.TooOldError](context.Cause(ctx)); ok {
		return tooOld
	}
	return nil
}

// Ready reports whether every group has a leader within reach, or lost it only a moment ago.
func (c *Client) Ready() bool {
	for _, g := range c.groups {
		if !g.ready.Load() {
			return false
		}
	}
	return true
}

// Groups returns how many there are.
func (c *Client) Groups() int { return len(c.groups) }

// Group returns the index of a channel's group.
func (c *Client) Group(channel string) int { return groupOf(channel, len(c.groups)) }

// Down reports whether the channel's group has been out of reach for longer than an election takes.
func (c *Client) Down(channel string) bool {
	g := c.group(channel)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.down
}

// TimeToTakeUp returns how long to allow the channel's group for taking an offer up. That follows its last answer, or else
// a ledger that is behind would find each offer stale, get it again, and stay behind.
func (c *Client) TimeToTakeUp(channel string) time.Duration {
	g := c.group(channel)
	g.mu.Lock()
	defer g.mu.Unlock()
	return min(max(2*g.answerTook, leastToTakeUp), timeout)
}

// CutOff returns the strictest of the leaders' cut-offs. A channel that is past it is to be refused, and no other gateway can take it.
func (c *Client) CutOff() (strictest rank.CutOff) {
	for _, g := range c.groups {
		if cutOff := g.cutOff.Load(); cutOff != nil {
			strictest = rank.Stricter(strictest, *cutOff)
		}
	}
	return strictest
}

// InTouch reports, for each group, whether its leader was heard a moment ago. An election or an outage makes it false.
func (c *Client) InTouch() []bool {
	heard := make([]bool, len(c.groups))
	for group := range heard {
		heard[group], _ = c.Reach(group)
	}
	return heard
}

// Reach is InTouch and Down for one group.
func (c *Client) Reach(group int) (inTouch, down bool) {
	g := c.groups[group]
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leader != nil && !g.down && g.silent <= hintAfter, g.down
}

// Clock returns the newest time known of the channel's group, which is never ahead of the group's own.
func (c *Client) Clock(channel string) playview.Time {
	return playview.Time(c.group(channel).clock.Load())
}

// A Start asks for a broadcast. Its fields are those of a pb.Start.
type Start struct {
	Creation playview.Creation
	Nonce    [16]byte
	Session  uint64
	Ladder   []proof.Profile
	Sender   playlist.Sender
	// Connected is when the sender did. Zero is now.
	Connected time.Time
	// UploadEpoch is that of the channel's uploads, if one begins it.
	UploadEpoch uint64
}

// Start begins a broadcast and fences the one before it. The same nonce gets the same answer. The error is playview.ErrFenced if a later
// sender is on air, playview.ErrStale if the first segment is too old to show that this one is there, and playview.ErrNotOwner for an old UploadEpoch.
func (c *Client) Start(ctx context.Context, channel string, s Start) (playview.Broadcast, error) {
	cmd := c.command(channel, cmp.Or(s.Connected, time.Now()))
	cmd.Op = &pb.Command_Start{Start: &pb.Start{
		Nonce: s.Nonce[:], Session: s.Session, Ladder: playview.LadderProto(s.Ladder), Announce: uint32(c.Announce), LeastNumber: c.LeastBroadcast,
		Sender: s.Sender.Proto(), UploadEpoch: s.UploadEpoch, Creation: s.Creation.Proto(),
	}}
	result, err := c.call(ctx, cmd)
	return result.Broadcast, err
}

// ClaimUploads says who owns a channel's uploads, and what became of the last ones.
func (c *Client) ClaimUploads(ctx context.Context, channel string, claim playlist.UploadClaim) (*playlist.Uploads, error) {
	result, err := c.call(ctx, &pb.Command{Channel: channel, Clock: c.clock, Op: &pb.Command_UploadClaim{UploadClaim: claim.Proto()}})
	return result.Uploads, err
}

// End says that a broadcast has no positions from next on. Viewers are told once all before it are decided.
func (c *Client) End(ctx context.Context, channel string, broadcast uint64, next proof.Position) error {
	// An End is never too far ahead: it drops what is out of reach, and no leap can follow it.
	if next > playview.MaxAhead && c.mayLeap(broadcast) {
		if err := c.leap(ctx, channel, broadcast, next-1); err != nil && !errors.As(err, new(playview.Refusal)) {
			return err
		}
	}
	_, err := c.call(ctx, &pb.Command{Channel: channel, Op: &pb.Command_End{End: &pb.End{Broadcast: broadcast, Next: uint64(next)}}})
	return err
}

// Read returns a view that is no older than any that a gateway had when Read was called.
// With wait, it blocks until that position has been listed, or the broadcast has ended.
// It asks the leader, so viewers' reads go through Relays.
func (c *Client) Read(ctx context.Context, channel string, wait *proof.Position) (*playview.View, error) {
	return c.group(channel).readTo(ctx, channel, reachFor(wait))
}

func (c *Client) group(channel string) *remote { return c.groups[c.Group(channel)] }

func (c *Client) reading(t time.Time) playlist.Reading {
	return playlist.Reading{Clock: c.clock, Ms: t.Sub(c.born).Milliseconds()}
}

// command begins one whose operation is about a moment.
func (c *Client) command(channel string, moment time.Time) *pb.Command {
	return &pb.Command{Channel: channel, Clock: c.clock, ClockMs: c.reading(moment).Ms}
}

func (c *Client) call(ctx context.Context, cmd *pb.Command) (playlist.Result, error) {
	result, _, err := c.timedCall(ctx, cmd)
	return result, err
}

// timedCall also returns when the try that was answered had been sent. It has the group catch up with a sender that an outage has left far ahead.
func (c *Client) timedCall(ctx context.Context, cmd *pb.Command) (playlist.Result, time.Time, error) {
	if !playlist.Valid(cmd) {
		return playlist.Result{}, time.Time{}, playview.ErrInvalid
	}
	g := c.group(cmd.Channel)
	result, sent, err := g.timedCall(ctx, cmd)
	seg := playlist.SegmentOf(cmd)
	if seg == nil || !errors.Is(err, playview.ErrTooFarAhead) || !c.mayLeap(seg.Broadcast) {
		return result, sent, err
	}
	if err := c.leap(ctx, cmd.Channel, seg.Broadcast, proof.Position(seg.Position)); err != nil {
		return playlist.Result{}, time.Time{}, err
	}
	return g.timedCall(ctx, cmd)
}
