package ingest_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file models a simGateway's pipeline.

func (g *simGateway) Identify(*http.Request) (encoder ingest.Request, local bool, err error) {
	return ingest.Request{StreamKey: key, Channel: ingest.ChannelOf(key)}, false, nil
}

func (g *simGateway) Recheck(context.Context, ingest.Request) error { return nil }

func (g *simGateway) Admit(context.Context, ingest.Start) (ends uint64, err error) {
	if g.lacksWorkers.Load() {
		time.Sleep(2 * time.Second)
		return 0, ingest.ErrNoWorkers
	}
	return 0, nil
}

func (g *simGateway) ReportGap(_ context.Context, s *ingest.Segment) {
	g.gapReports.Add(gapreports.Of(s))
}

func (g *simGateway) gapReportOverdue(s *ingest.Segment) {
	if s.Overdue > 0 {
		g.gapReports.Add(gapreports.Before(&s.Header, s.Overdue))
	}
}

func (g *simGateway) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	if !s.Pinned {
		g.gapReportOverdue(&s)
		g.expectPosition(g, s.Header.Position, gapreports.Of(&s).End)
	}
	entry, err := g.process(ctx, &s)
	if err != nil {
		g.log("%s: position %d: %.60v", g.name, s.Header.Position, err)
	}
	if errors.Is(err, ingest.ErrUnavailable) {
		if g.ReportGap(ctx, &s); s.Pinned {
			err = cmp.Or(g.sentAway(), err)
		}
	}
	if err != nil {
		return ingest.Result{}, err
	}
	return ingest.Result{Gap: entry.Gap(), Cause: "the simulation"}, nil
}

// digestOf is the same at every gateway, unless each would cut the segment itself.
func (g *simGateway) digestOf(h *proof.Header, part *playlist.UploadPart, whole bool) []byte {
	digest := proof.Sum(fmt.Append(nil, h.Broadcast, h.Position, h.Time, whole))
	if part != nil {
		digest = proof.Sum(fmt.Append(nil, g.clock, *h, whole))
	}
	return digest[:]
}

// about returns a segment as a Lease or a GapReport has it, and when it began.
func (g *simGateway) about(n *gapreports.Report) (*pb.Segment, time.Time) {
	h := &n.Header
	seg := &pb.Segment{Broadcast: h.Broadcast, Position: uint64(h.Position), Digest: g.digestOf(h, n.Upload, false), DurationMs: max(h.NominalMs, 1), Part: n.Upload.Proto()}
	return seg, n.End.Add(-time.Duration(seg.DurationMs) * time.Millisecond)
}

func (g *simGateway) process(ctx context.Context, s *ingest.Segment) (*playview.Entry, error) {
	if g.isAlone() {
		return nil, ingest.ErrUnavailable
	}
	stopWatch := g.gapReports.Watch(func() *ingest.Segment { return s }, g.ReportGap)
	defer stopWatch()
	if s.Stream.Snapshot().Trailer == nil {
		seg, began := g.about(new(gapreports.Of(s)))
		if _, err := g.call(&pb.Command{Op: &pb.Command_Lease{Lease: &pb.Lease{Segment: seg}}}, began, nil); err != nil {
			return nil, err
		}
		stopWatch()
		s.Opened()
		g.gapReportOverdue(s)
	}
	whole, err := s.Await(ctx)
	if err != nil {
		return nil, err
	}
	offer, digest := &simPosition{frames: g.framesOf(whole)}, g.digestOf(&s.Header, s.UploadPart(), true)
	seg := &pb.Segment{Broadcast: s.Header.Broadcast, Position: uint64(s.Header.Position), Digest: digest, DurationMs: whole.Source.DurationMs, Part: s.UploadPart().Proto()}
	opened, err := g.call(&pb.Command{Op: &pb.Command_Open{Open: &pb.Open{Segment: seg}}}, whole.Ingested, func(playlist.Result) {
		g.logLocked("%s opens %d for %v, %s old", g.name, seg.Position, offer.frames, time.Since(whole.Ingested).Round(time.Millisecond))
		if _, had := g.firstPositions[offer.frames[0]]; !had {
			g.firstPositions[offer.frames[0]] = firstPosition{s.Header.Position, whole.Ingested}
		}
		g.offers[proof.Hash(digest)] = offer
	})
	if err != nil {
		return nil, err
	}
	stopWatch()
	if g.gapReportOverdue(s); opened.Entry != nil {
		return opened.Entry, nil
	}
	s.Opened()
	time.Sleep(g.leastWork + g.delay(300*time.Millisecond))
	listing := &pb.Listing{Proof: digest, Renditions: []*pb.Rendition{{Name: proof.DefaultLadder()[0].Name}}}
	decided, err := g.call(&pb.Command{Op: &pb.Command_Decide{Decide: &pb.Decide{Segment: seg, Listing: listing, Checked: true}}}, whole.Ingested, nil)
	return decided.Entry, err
}

// framesOf numbers the frames that a segment shows, by their timestamps unless those were reset.
func (n *simNetwork) framesOf(whole ingest.Whole) (frames []int64) {
	if frames := n.resetFilm.framesIn(n.t, whole.Data); len(frames) > 0 {
		return frames[len(frames)-int(whole.Source.Frames):]
	}
	info, err := mpegts.Scan(whole.Data)
	assert.NoError(n.t, err)
	for _, unit := range info.Video.Units[len(info.Video.Units)-int(whole.Source.Frames):] {
		frames = append(frames, (unit.PTS.Sub(0)*simFPS+45_000)/90_000)
	}
	return frames
}

func (g *simGateway) gapReportCommand(n *gapreports.Report) (*pb.Command, time.Time) {
	seg, began := g.about(n)
	return &pb.Command{Clock: g.clock, ClockMs: g.ms(began), Op: &pb.Command_GapReport{GapReport: &pb.GapReport{Segment: seg}}}, began
}

// simGroups is the gapreports.Groups of a gateway.
type simGroups struct{ *simGateway }

func (g simGroups) Hears(string) bool { return g.reachesLedger() }

func (g simGroups) AwaitReturn(string) bool { return g.sleep(20*time.Millisecond) && g.run() }

func (simGroups) Owe(string, time.Time) func() { return func() {} }

func (g simGroups) ReportGap(_ context.Context, h *proof.Header, part *playlist.UploadPart, end time.Time) error {
	cmd, began := g.gapReportCommand(&gapreports.Report{Header: *h, Upload: part, End: end})
	_, err := g.call(cmd, began, nil)
	if errors.Is(err, ingest.ErrUnavailable) {
		return playlink.ErrUnavailable
	}
	g.log("%s reports %d: %v", g.name, h.Position, err)
	return err
}

// relayGapReports sends them through another gateway, while only this one is cut off from the ledger.
func (g *simGateway) relayGapReports() {
	for g.sleep(250*time.Millisecond) && g.run() {
		g.gapReports.PassOn(100, func(*gapreports.Report) bool { return true }, func(reports []*gapreports.Report) (taken bool) {
			taken = true
			for _, n := range reports {
				cmd, _ := g.gapReportCommand(n)
				g.mu.Lock()
				if g.down == 0 && g.fault != nil && g.fault.kind == cutFromLedger && !g.losesGapReport(n) {
					g.logLocked("%s relays %d: refusal %d", g.name, n.Header.Position, g.apply(cmd).Refusal)
				} else {
					taken = false
				}
				g.mu.Unlock()
			}
			return taken
		})
	}
}
