package peers

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/rank"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

var (
	outageSeeds     = flag.Uint64("outage-seeds", 6, "how many outages of a busy ledger to play")
	firstOutageSeed = flag.Uint64("outage-first-seed", 1, "the first of their seeds")
	ledgerBusy      = flag.Float64("ledger-busy", 0.85, "the share of its CPU that their ledger uses in calm")
)

// A modelGateway has the real link, gap reports and backlog. Its segments make the calls that the pipeline's do, and are sent again as a publisher's are.
type modelGateway struct {
	*playlink.Client
	gapReports *gapreports.Table
	backlogs   [2]backlog
	moneyHeard atomic.Pointer[time.Time]
	// sinceMs has what the last lease said of each channel.
	sinceMs sync.Map
	// takeBack is told of a refused segment, and reports whether its sender can use its position for the next.
	takeBack func(*proof.Source) bool
}

func newModelGateway(t *testing.T, l *modelLedger, name string) *modelGateway {
	g := &modelGateway{Client: playlink.NewClient(l.network, identity.Issue(l.signer, proof.RoleGateway, name))}
	g.Join(0)
	g.takeBack = func(*proof.Source) bool { return false }
	g.gapReports = gapreports.NewTable(g.Client)
	g.moneyHeard.Store(new(time.Now()))
	go func() { _ = g.Run(t.Context()) }()
	go pace.Repeat(t.Context(), askEvery, func() {
		l.do(syncWork / 2)
		l.do(syncWork / 2)
		g.moneyHeard.Store(new(time.Now()))
	})
	return g
}

func (g *modelGateway) reportGap(_ context.Context, in *ingest.Segment) {
	g.gapReports.Add(gapreports.Of(in))
}

func (g *modelGateway) awaitTurn(ctx context.Context, in *ingest.Segment, end time.Time) error {
	channel := in.Header.Channel
	for time.Since(end) < deadlines.Gap {
		down := g.Down(channel) || time.Since(*g.moneyHeard.Load()) > moneyLong
		wait := g.backlogs[g.Group(channel)].wait(time.Now(), end, down)
		if wait <= 0 {
			break
		}
		time.Sleep(wait)
	}
	return ctx.Err()
}

// process reports whether the segment was listed.
func (g *modelGateway) process(ctx context.Context, in *ingest.Segment, end time.Time) (bool, error) {
	stopWatch := g.gapReports.Watch(func() *ingest.Segment { return in }, g.reportGap)
	defer stopWatch()
	if err := g.awaitTurn(ctx, in, end); err != nil {
		return false, err
	}
	if sinceMs, known := g.sinceMs.Load(in.Header.Channel); known && g.CutOff().Refuses(rank.Of(in.Header.Channel, 0, sinceMs.(uint64))) {
		return false, playview.ErrLedgerFull
	}
	claim := g.Claim(ctx, &in.Header, gapreports.ExpectedEnd(in, in.Stream.Snapshot()), nil)
	defer claim.Close()
	taking, whole := ctx, in.Stream.Snapshot().Trailer
	if whole != nil {
		claim.End(whole, true)
	} else {
		var cancel func()
		taking, cancel = context.WithDeadline(ctx, end.Add(time.Millisecond))
		defer cancel()
	}
	opened, err := claim.Take(taking)
	if err == nil || errors.Is(err, playview.ErrLedgerFull) {
		g.sinceMs.Store(in.Header.Channel, opened.SinceMs)
	}
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return g.process(ctx, in, end)
	} else if err != nil || opened.Entry != nil {
		return err == nil && !opened.Entry.Gap(), err
	}
	stopWatch()
	const wholeTakes, lastChunkTakes = 500 * time.Millisecond, 100 * time.Millisecond
	made := time.Now().Add(wholeTakes)
	if <-in.Stream.Ended(); whole == nil {
		claim.End(in.Stream.Snapshot().Trailer, true)
	}
	for !claim.Sure() && time.Since(end) < deadlines.Gap {
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(max(time.Until(made), lastChunkTakes))
	return g.list(ctx, claim, in.Header.Channel, end)
}

func (g *modelGateway) list(ctx context.Context, claim *playlink.Claim, channel string, end time.Time) (bool, error) {
	listing := playview.Listing{Proof: proof.Sum(nil), Holders: [2]string{"one", "another"}}
	for _, p := range proof.DefaultLadder() {
		listing.Renditions = append(listing.Renditions, playview.Rendition{Name: p.Name, Hash: listing.Proof, Bytes: 188, Height: p.Height, Codecs: "avc1.64001f,mp4a.40.2"})
	}
	for lasts := g.TimeToTakeUp(channel); ; {
		offer := playlink.Offer{Listing: listing, Until: g.Clock(channel).Add(time.Minute), Checked: true, Expires: time.Now().Add(lasts)}
		if time.Since(end) >= deadlines.Gap {
			offer = playlink.Offer{}
		}
		switch entry, err := claim.Decide(ctx, offer); {
		case errors.Is(err, playview.ErrStale):
			lasts *= 2
		case errors.Is(err, playlink.ErrUnavailable) && time.Since(end) < deadlines.Gap:
			time.Sleep(50 * time.Millisecond)
		default:
			return err == nil && !entry.Gap(), err
		}
	}
}

// publish begins a segment now, which ends a moment before its nominal end, as most do.
func (g *modelGateway) publish(ctx context.Context, src proof.Source) (end time.Time, listed bool) {
	in := &ingest.Segment{Header: src.Header(), Stream: segment.New(src.DurationMs, 0), Began: time.Now()}
	in.Stream.Append([]byte{0}, 1, 0)
	end = in.Began.Add(deadlines.SegmentLength - 2*time.Millisecond)
	time.AfterFunc(time.Until(end), func() { in.Stream.End(nil, segment.Trailer{Source: src, Ingested: end}) })
	for {
		trying, cancel := context.WithTimeout(ctx, deadlines.Forget)
		listed, err := g.process(trying, in, end)
		if cancel(); errors.Is(err, playview.ErrLedgerFull) && !g.takeBack(&src) {
			g.reportGap(ctx, in)
		}
		if !errors.Is(err, playlink.ErrUnavailable) {
			return end, listed
		}
		if g.reportGap(ctx, in); !pace.Sleep(ctx, 250*time.Millisecond) || time.Since(end) >= deadlines.Gap {
			return end, false
		}
	}
}

func (g *modelGateway) view(ctx context.Context, channel string, shown func(*playview.View)) {
	for next := proof.Position(0); ctx.Err() == nil; {
		if view, err := g.Read(ctx, channel, &next); err == nil {
			shown(view)
			next = view.End().Position
		} else {
			time.Sleep(askEvery)
		}
	}
}

// A recovery is what followed an outage's end.
type recovery struct {
	// lost counts the segments that ended after it and were not listed, and lastLost is when the last of them ended.
	lost     int
	lastLost time.Duration
	// saved counts those that ended in its last 6 s and were listed.
	saved int
	// latest is the longest that a viewer waited for a position, from its end or the outage's.
	latest time.Duration
	// commands is for each segment, in the 20 s after it.
	commands float64
}

// playOutage stops the ledger, or leaves it a thirtieth of its CPU, for 3 to 20 s.
// Each probe is run for each channel, at a gateway that is not its sender's.
func playOutage(t *testing.T, seed uint64, busy float64, probes ...func(g *modelGateway, channel string, began time.Time)) recovery {
	const channels, calibration, after = 200, 6 * time.Second, 20 * time.Second
	dice, l := rand.New(rand.NewPCG(seed, 0)), newModelLedger(t)
	gateways := make([]*modelGateway, 2+dice.IntN(11))
	for i := range gateways {
		gateways[i] = newModelGateway(t, l, fmt.Sprint("gateway-", i))
	}
	outage := 3*time.Second + time.Duration(dice.Int64N(int64(17*time.Second)))
	var mu sync.Mutex
	var r recovery // Viewers go on after the return, so it is copied under the lock.
	var broadcasts [channels]playview.Broadcast
	for i := range broadcasts {
		var err error
		broadcasts[i], err = gateways[i%len(gateways)].Start(t.Context(), fmt.Sprint("c", i), playlink.Start{Nonce: [16]byte{1}, Ladder: proof.DefaultLadder()})
		require.NoError(t, err)
	}
	over := time.Now().Add(3*calibration + outage)
	var sending sync.WaitGroup
	for i, b := range broadcasts {
		name, began := fmt.Sprint("c", i), time.Now().Add(time.Duration(dice.Int64N(int64(deadlines.SegmentLength))))
		for _, probe := range probes {
			go probe(gateways[(i+1)%len(gateways)], name, began)
		}
		unseen := proof.Position(0)
		go gateways[dice.IntN(len(gateways))].view(t.Context(), name, func(v *playview.View) {
			mu.Lock()
			defer mu.Unlock()
			if t.Context().Err() == nil && v.End().Position > unseen {
				r.latest = max(r.latest, min(time.Since(began)-time.Duration(unseen+1)*deadlines.SegmentLength, time.Since(over)))
			}
			unseen = v.End().Position
		})
		for p := proof.Position(0); began.Add(time.Duration(p) * deadlines.SegmentLength).Before(over.Add(after)); p++ {
			sending.Go(func() {
				time.Sleep(time.Until(began) + time.Duration(p)*deadlines.SegmentLength)
				end, listed := gateways[i%len(gateways)].publish(t.Context(), proof.Source{Channel: name, Broadcast: b.Number, Position: p, DurationMs: 2000})
				mu.Lock()
				defer mu.Unlock()
				if since := end.Sub(over); !listed && since > 0 {
					r.lost, r.lastLost = r.lost+1, max(r.lastLost, since)
				} else if listed && since <= 0 && since > -deadlines.Gap {
					r.saved++
				}
			})
		}
	}
	time.Sleep(calibration)
	l.locked(func() { l.work = 0 })
	time.Sleep(calibration)
	l.locked(func() { l.workTime = busy * float64(calibration) / float64(l.work) })
	time.Sleep(calibration)
	l.locked(func() {
		if seed%2 == 0 {
			l.busyUntil = over
		} else {
			l.squeezedUntil = over
		}
	})
	time.Sleep(time.Until(over))
	l.locked(func() { l.commands = 0 })
	time.Sleep(after)
	l.locked(func() { r.commands = float64(l.commands) / channels / float64(after/deadlines.SegmentLength) })
	sending.Wait()
	mu.Lock()
	defer mu.Unlock()
	return r
}

// See journal/decisions/ledger/recovery-from-overload.md.
func TestABusyLedgerIsWholeSoonAfterAnOutage(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for i := range *outageSeeds {
		simnet.Run(t, fmt.Sprint(*firstOutageSeed+i), func(t *testing.T) {
			r := playOutage(t, *firstOutageSeed+i, *ledgerBusy)
			t.Logf("lost %d, the last after %.1f s; saved %d; longest wait %.1f s; %.1f commands a segment", r.lost, r.lastLost.Seconds(), r.saved, r.latest.Seconds(), r.commands)
			require.Less(t, r.lastLost, 10*time.Second, "segments were lost long after the outage")
		})
	}
}
