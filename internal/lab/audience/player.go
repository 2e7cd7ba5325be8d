package audience

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// The delay, the speed and the failover are those of web/player, and a test holds them to its source.
// The start and the retries are those of hls.js, which are slower than that player's.
const (
	targetDuration = 2 * time.Second
	// liveSync is how far behind the live edge it aims to play.
	liveSync    = 3800 * time.Millisecond
	catchUpRate = 1.1
	// Each stall adds stallIncrease to that, up to a target duration, until calmAfter passes without one.
	stallIncrease = time.Second
	calmAfter     = 2 * time.Minute
	// initialSegments must be listed before it starts. After an outage the web player resumes sooner, and this one does not.
	initialSegments = 2
	// It gives up a request after requestSilence, and the plain reload that follows a blocking one after recheckSilence.
	requestSilence = 2500 * time.Millisecond
	recheckSilence = 1500 * time.Millisecond
	// heldReloads is how often it blocks on a late segment before it polls.
	heldReloads = 2
	// Any request but a blocking reload is also made at the next gateway after hedgeAfter.
	hedgeAfter  = 500 * time.Millisecond
	maxAttempts = 4
	// offAirRetry is the pause before it looks again for a broadcast.
	offAirRetry = 2 * time.Second
	// The pause after an error doubles from errorRetry to maxErrorRetry.
	errorRetry    = time.Second
	maxErrorRetry = 8 * time.Second
)

// A player is one visit to the web player. It knows only what gateways have answered, and never the plan.
// As in hls.js, one loop reloads the playlist while another loads segments.
type player struct {
	// playlists and media are the readers of the two loops.
	playlists, media *reader
	// lower has a reader for each rendition below its own.
	lower []*reader
	// order is the gateways as this page ranks them, and current counts the moves along it.
	order   []int
	current atomic.Int64
	// latest holds the newest playlist that the media loop has not seen.
	latest chan listing
	// keepProof says whether a proof that was served goes into the record.
	keepProof func() bool

	opened record.Time
	buffer buffer
}

type listing struct {
	entries []record.Entry
	ended   bool
}

// watch opens the player early in each broadcast. The viewer leaves when that ends, or at last gives up on it.
func (a *audience) watch(ctx context.Context, index int) {
	plan, random := a.Plan.Viewers[index], a.Plan.Rand("player", index)
	c := &a.Plan.Channels[plan.Channel]
	for i, b := range c.Broadcasts {
		leave := min(b.FirstDue+time.Duration(b.Segments)*c.Period+watchFor, a.Plan.Duration+c.Period)
		if i+1 < len(c.Broadcasts) {
			leave = min(leave, c.Broadcasts[i+1].FirstDue)
		}
		// Some come before there is much to buffer, and some once they can start a full liveSync behind.
		if !a.Clock.Sleep(ctx, b.FirstDue+time.Duration(random.Float64()*min(4, float64(b.Segments)/2)*float64(c.Period))) {
			return
		}
		visit, cancel := context.WithDeadline(ctx, a.Clock.At(leave))
		if p := newPlayer(a.newReader(record.Player|uint32(index+1), c, plan.Rendition), random); p.media.hasParts() {
			p.playParts(visit)
		} else {
			p.play(visit)
		}
		cancel()
	}
}

func newPlayer(r *reader, random *rand.Rand) *player {
	r.idleTimeout, r.moves = true, true
	var lower []*reader
	for below := int(r.request.Rendition) + 1; below < len(proof.DefaultLadder()); below++ {
		l := r.newReader(r.request.Viewer, r.channel, below)
		l.idleTimeout, lower = true, append(lower, l)
	}
	return &player{
		lower: lower, playlists: r, media: new(*r), order: random.Perm(len(r.gateways)), latest: make(chan listing, 1),
		keepProof: func() bool { return random.Float64() < r.Plan.Scenario.Viewers.ProofShare },
	}
}

func (p *player) play(ctx context.Context) {
	p.opened = p.media.Clock.Now()
	var loops sync.WaitGroup
	loops.Go(func() { p.reloadPlaylists(ctx) })
	ended := p.loadMedia(ctx)
	switch left := p.left(ctx); {
	case !p.buffer.playing:
		p.note(record.NoPicture, p.opened, left)
	case !ended && p.buffer.dry < left:
		p.note(record.Stall, p.buffer.dry, left)
	}
	loops.Wait()
}

// left is now, or when the viewer left if a request has outlasted that.
func (p *player) left(ctx context.Context) record.Time {
	now := p.media.Clock.Now()
	if deadline, ok := ctx.Deadline(); ok {
		return min(now, deadline.Sub(p.media.Clock.At(0)))
	}
	return now
}

func (p *player) note(kind record.PlaybackKind, from, to record.Time) {
	r := p.media.request
	p.media.write(&record.Playback{Viewer: r.Viewer, Channel: r.Channel, Kind: kind, From: from, To: to})
}

// failover makes a request at the gateway in use, and at the next ones while it gets no answer or a 5xx.
func (p *player) failover(ctx context.Context, r *reader, request func() int) (status int) {
	for left := min(len(p.order), maxAttempts); left > 0 && ctx.Err() == nil; left-- {
		current := p.current.Load()
		asked := p.order[int(current)%len(p.order)]
		r.gateway, r.hedge = asked, new(p.order[int(current+1)%len(p.order)])
		status = request()
		answered := status != 0 && status < http.StatusInternalServerError
		if !answered || r.gateway != asked {
			p.current.CompareAndSwap(current, current+1)
		}
		if answered {
			break
		}
	}
	return status
}

func backOff(failures int) time.Duration { return min(errorRetry<<min(failures, 8), maxErrorRetry) }

// reloadPlaylists blocks on the next segment as long as each reload brings one, and otherwise polls.
func (p *player) reloadPlaylists(ctx context.Context) {
	r, heard := p.playlists, record.Never
	var wait *proof.Position
	for failures := 0; ctx.Err() == nil; {
		began, known := r.Clock.Now(), r.end
		status := p.failover(ctx, r, func() int { return p.reload(wait) })
		now, live := r.Clock.Now(), heard != record.Never
		next := began + targetDuration/2
		switch {
		case status == http.StatusNotFound && !live, status == http.StatusOK && r.ended && !live:
			next = now + offAirRetry
		case status != http.StatusOK:
			// After two retries the page starts hls.js again.
			next, wait = now+min(backOff(failures), offAirRetry), nil
			failures++
		case live && r.end <= known && !r.ended:
			wait, failures = nil, 0
		default:
			if live {
				p.note(record.Silence, heard, now)
			}
			p.offer(listing{slices.Clone(r.entries), r.ended})
			if r.ended {
				return
			}
			next, wait, failures, heard = now, new(r.end), 0, now
		}
		r.Clock.Sleep(ctx, next)
	}
	if left := p.left(ctx); heard < left {
		p.note(record.Silence, heard, left)
	}
}

// reload does not take a late segment for a dead gateway: a plain reload tells them apart.
func (p *player) reload(wait *proof.Position) (status int) {
	r := p.playlists
	for range heldReloads {
		deadline := r.Clock.Now() + requestSilence
		status = r.playlist(wait, deadline)
		now := r.Clock.Now()
		if status != 0 || wait == nil || now < deadline {
			break
		}
		if status = r.playlist(nil, now+recheckSilence); status != http.StatusOK || r.end > *wait {
			break
		}
	}
	return status
}

func (p *player) offer(l listing) {
	select {
	case <-p.latest:
	default:
	}
	p.latest <- l
}

// loadMedia fills the buffer, and reports whether it came to the end of the broadcast.
func (p *player) loadMedia(ctx context.Context) (ended bool) {
	var (
		l        listing
		next     proof.Position
		offset   time.Duration
		started  bool
		failures int
	)
	for ctx.Err() == nil {
		idle := !started || len(l.entries) == 0 || next > l.entries[len(l.entries)-1].Position
		if idle && l.ended {
			return true
		}
		if idle || len(p.latest) > 0 {
			select {
			case l = <-p.latest:
			case <-ctx.Done():
			}
			if len(l.entries) >= initialSegments && (!started || next < l.entries[0].Position) {
				var i int
				i, offset = syncPoint(l.entries)
				for ; started && next < l.entries[i].Position; next++ {
					p.skip()
				}
				next, started = l.entries[i].Position, true
			}
			continue
		}
		r, e := p.media, record.Entry{Gap: true}
		if next >= l.entries[0].Position {
			if e = l.entries[next-l.entries[0].Position]; e.Gap {
				r, e = p.stepDown(ctx, e)
			}
		}
		if e.Gap {
			p.skip()
		} else if !p.load(ctx, r, e, offset, failures > 0) {
			p.media.Clock.Sleep(ctx, p.media.Clock.Now()+backOff(failures))
			failures++
			continue
		}
		next, offset, failures = next+1, 0, 0
	}
	return false
}

// stepDown looks below a gap for the same segment in a lower rendition, as the web player does when a ladder is trimmed.
// That one stays down and polls for the top, which takes about as many requests.
func (p *player) stepDown(ctx context.Context, gap record.Entry) (*reader, record.Entry) {
	for _, r := range p.lower {
		if gap.Position >= r.end {
			p.failover(ctx, r, func() int { return r.playlist(nil, r.Clock.Now()+requestSilence) })
		}
		if i := slices.IndexFunc(r.entries, func(e record.Entry) bool { return e.Position == gap.Position && !e.Gap }); i >= 0 {
			return r, r.entries[i]
		}
	}
	return p.media, gap
}

func (p *player) skip() {
	now := p.media.Clock.Now()
	p.note(record.Skip, now, now)
}

// load gets a segment and its proof from one gateway. It reports false if that is worth trying again.
func (p *player) load(ctx context.Context, r *reader, e record.Entry, offset time.Duration, retried bool) bool {
	status := p.failover(ctx, r, func() int {
		status := r.fetch(e, requestSilence)
		if status == http.StatusOK {
			// The audit must see a failure, and the success that follows one.
			got := r.fetchProof(e, requestSilence)
			if status = int(got.Status); status != http.StatusOK || retried || p.keepProof() {
				r.write(got)
			}
		}
		retried = true
		return status
	})
	switch now := r.Clock.Now(); {
	case status == 0 || status >= http.StatusInternalServerError:
		return false
	case status != http.StatusOK:
		p.skip()
	default:
		if r.inCrowd {
			r.Record.Write(&record.Playback{Kind: record.CrowdLoad, From: now, To: now})
		}
		if !p.buffer.playing {
			p.note(record.Startup, p.opened, now)
		}
		if stalled := p.buffer.add(now, length(e)-offset); stalled > 0 {
			p.note(record.Stall, now-stalled, now)
		}
	}
	return true
}
