package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/payments"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// This file has the broadcasters, and a model of a segment's path through package pipeline. A segment has one job.

const (
	segmentTime = 2 * time.Second
	price       = 500
	// sendFor outlasts a segment's 6 s, so that only the playlist group keeps a late one out.
	sendFor = 9 * time.Second
)

var (
	errNotAdmitted = errors.New("the gateway has no lease, or the channel is suspended")
	ladder         = proof.DefaultLadder()[:1]
)

type segment struct {
	channel  channel
	record   *playlistv1.Segment
	ingested time.Time
	// twice says that it goes to two gateways at once. Cheats then try to get both of its jobs.
	twice bool
}

// output returns the right one, or the one on which all cheats agree.
func (s *segment) output(wrong bool) proof.Hash {
	return proof.Sum(fmt.Append(nil, s.record.Digest, wrong))
}

// broadcast sends a segment every two seconds, and starts again whenever the playlist group has ended its broadcast.
func (w *world) broadcast(c channel) {
	var onAir playview.Broadcast
	var fenced atomic.Uint64
	home := w.below(len(w.gateways))
	for pace.Sleep(w.ctx, w.upTo(segmentTime)); pace.Sleep(w.ctx, segmentTime) && !w.isOver(); {
		if w.oneIn(40) {
			home++
		}
		if c == roaming && w.oneIn(8) { // For long enough to move, at times.
			pace.Sleep(w.ctx, w.upTo(3*time.Minute))
			fenced.Store(onAir.Number)
		}
		if onAir.Number == fenced.Load() {
			onAir = w.start(c, home)
			if fenced.Store(0); onAir.Number == 0 {
				home++
				continue
			}
		}
		s := &segment{c, &playlistv1.Segment{Broadcast: onAir.Number, Position: uint64(onAir.Next), Digest: w.entropy(), DurationMs: 2000}, time.Now(), !w.plan.plain && w.oneIn(6)}
		onAir.Next++
		w.noteSegment(s)
		first := home
		w.tasks.Go(func() {
			err := w.send(s, first)
			if errors.Is(err, playview.ErrFenced) || errors.Is(err, playview.ErrTooFarAhead) || errors.Is(err, playview.ErrUnknownChannel) {
				fenced.Store(s.record.Broadcast)
			}
			w.noteSent(s, err)
		})
		if s.twice {
			w.after(w.upTo(poll), func() { _ = w.send(s, first+1) })
		}
	}
}

// gatewayFor returns nil if that host is down. One of another cell passes the request on to the next.
func (w *world) gatewayFor(c channel, at int) *gateway {
	for i := range w.gateways {
		if g := w.gateways[(at+i)%len(w.gateways)].process.Load(); g == nil || g.has(c) {
			return g
		}
	}
	return nil
}

// start returns no broadcast if the gateway refuses.
func (w *world) start(c channel, at int) playview.Broadcast {
	g := w.gatewayFor(c, at)
	if g == nil || !g.admits(c) {
		return playview.Broadcast{}
	}
	ctx, cancel := context.WithTimeout(g.ctx, segmentTime)
	defer cancel()
	start := &playlistv1.Start{
		Nonce: w.entropy()[:16], Ladder: playview.LadderProto(ladder), LeastNumber: g.restoreEpoch,
		Sender: &playlistv1.Sender{UncountedEnds: g.registry.UncountedEnds(c.name), Ends: g.registry.Ends(c.name)},
	}
	cmd := g.command(c, time.Now())
	cmd.Op = &playlistv1.Command_Start{Start: start}
	result, _ := g.cell.playlists.run(ctx, g, cmd)
	return result.Broadcast
}

// send tries one gateway after another.
func (w *world) send(s *segment, at int) (err error) {
	for err = errNotAdmitted; time.Since(s.ingested) < sendFor; at++ {
		if g := w.gatewayFor(s.channel, at); g != nil {
			if err = g.process(s); err == nil || errors.As(err, new(playview.Refusal)) {
				return err
			}
		}
		if !pace.Sleep(w.ctx, retryAfter) {
			break
		}
	}
	return err
}

func (g *gateway) admits(c channel) bool {
	return !g.stopping.Load() && g.registry.Covers(c.name) && !g.registry.Suspended(c.name)
}

func (g *gateway) command(c channel, about time.Time) *playlistv1.Command {
	return &playlistv1.Command{Channel: c.name, Clock: g.clock, ClockMs: about.Sub(g.began).Milliseconds()}
}

// commit returns a refusal as an error.
func (g *gateway) commit(ctx context.Context, s *segment, op func(*playlistv1.Command)) (*playview.Entry, error) {
	cmd := g.command(s.channel, s.ingested)
	op(cmd)
	result, err := g.cell.playlists.run(ctx, g, cmd)
	if err == nil && result.Refusal != 0 {
		err = result.Refusal
	}
	return result.Entry, err
}

// process returns nil once the position is decided.
func (g *gateway) process(s *segment) error {
	ctx, cancel := context.WithDeadline(g.ctx, s.ingested.Add(sendFor))
	defer cancel()
	if !g.admits(s.channel) {
		return errNotAdmitted
	}
	hold, err := g.payer.Admit(ctx, s.channel.account, payments.Need{All: price, One: price, Jobs: 1})
	if err != nil {
		return err
	}
	defer hold.Release()
	decided, err := g.commit(ctx, s, func(c *playlistv1.Command) {
		c.Op = &playlistv1.Command_Open{Open: &playlistv1.Open{Segment: s.record}}
	})
	if err != nil || decided != nil {
		return err
	}
	job, wrong, refereed, earned, err := g.transcode(ctx, s)
	if err == nil {
		err = g.payer.AwaitRegistered(ctx, []proof.Hash{job})
	}
	if err != nil {
		return err
	}
	g.noteRegistered(earned)
	listing := playview.Listing{Proof: s.output(wrong), Holders: [2]string{g.name, "other"}}
	listing.Renditions = []playview.Rendition{{Name: ladder[0].Name, Hash: s.output(wrong), Bytes: 188, Height: ladder[0].Height}}
	decide := &playlistv1.Decide{Segment: s.record, Listing: listing.Proto(), Checked: true, Refereed: refereed}
	decided, err = g.commit(ctx, s, func(c *playlistv1.Command) { c.Op = &playlistv1.Command_Decide{Decide: decide} })
	if err == nil && decided != nil && decided.Holders[0] == g.name {
		g.payer.Charge([]*work.Pay{earned}, pb.Book_CHARGE_CHARGED)
		g.noteCharged(earned)
	}
	return err
}

// transcode hires workers until one answers. A check catches half of the wrong outputs, and a colluder passes the others.
func (g *gateway) transcode(ctx context.Context, s *segment) (job proof.Hash, wrong, refereed bool, earned *work.Pay, _ error) {
	job = proof.Hash(g.entropy())
	for earned == nil {
		free := slices.DeleteFunc(slices.Clone(g.workers), g.isBanned)
		if len(free) == 0 {
			return job, false, false, nil, errors.New("the cell has no worker")
		}
		hired := pick(g.dice, free...)
		if i := slices.IndexFunc(free, g.cheats); i >= 0 && s.twice {
			hired = free[i]
		}
		if !g.registry.Fresh() || ctx.Err() != nil {
			return job, false, false, nil, errNotAdmitted
		}
		pay := g.payer.Issue(s.channel.account, false, price, hired.key(), job)
		if pay == nil {
			return job, false, false, nil, errors.New("no book has room")
		}
		g.seeTask(g, s, hired, pay)
		if g.await(pay) {
			earned, wrong = pay, g.cheats(hired)
		}
		if refereed = wrong && g.oneIn(2); refereed {
			wrong = false
			g.fileVerdict(g.cell, hired, s)
			_, _ = g.commit(ctx, s, func(c *playlistv1.Command) {
				c.Op = &playlistv1.Command_Dispute{Dispute: &playlistv1.Dispute{Segment: s.record}}
			})
		}
	}
	return job, wrong, refereed, earned, g.ctx.Err()
}

func (g *gateway) isBanned(w worker) bool {
	record := g.registry.Worker(w.key())
	return record.GetStanding() != pb.Worker_STANDING_ACTIVE || g.registry.BannedInCell(w.key()) || !money.Serves(record, g.cell.number)
}

// await reports whether a task was answered. If not, it voids the ticket.
func (g *gateway) await(pay *work.Pay) (answered bool) {
	g.mu.Lock()
	g.unsettled[pay] = true
	g.mu.Unlock()
	took := g.upTo(300 * time.Millisecond)
	if !g.plan.plain && g.oneIn(40) {
		took = g.upTo(8 * time.Second)
	}
	if answered = pace.Sleep(g.ctx, took) && !g.oneIn(10); !answered && g.ctx.Err() == nil {
		g.payer.Void(pay, 0, pb.Tally_CAUSE_UNSPECIFIED)
		g.noteVoid(pay)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.unsettled, pay)
	return answered
}
