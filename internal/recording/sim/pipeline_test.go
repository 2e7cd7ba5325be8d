package sim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file models a gateway's pipeline. It lists each source's own bytes as its one rendition with a picture.

// callPatience is how long a command waits for its playlist group.
const callPatience = 2500 * time.Millisecond

var ladder = []proof.Profile{{Name: "360p", Height: 360, Kbps: 800}, {Name: proof.AudioRendition}}

// opens reads the ledger before it refuses a key, which may be moments old.
func (g *gateway) opens(key string) bool {
	if !g.registry.IsStreamKey(channelName, key) || g.registry.Suspended(channelName) {
		time.Sleep(600 * time.Millisecond)
	}
	return g.registry.IsStreamKey(channelName, key)
}

func (g *gateway) Authorize(ctx context.Context, r ingest.Request) (string, error) {
	switch opens := g.run() && g.opens(r.StreamKey); {
	case opens && r.Capabilities().SendsFiles && g.sentAway() != nil:
		return channelName, g.sentAway()
	case g.IsElsewhere(ctx, channelName):
		return "", ingest.ErrOtherCell
	case !opens && !g.registry.Fresh():
		return "", ingest.ErrUnavailable
	case !opens:
		return "", ingest.ErrUnauthorized
	case g.registry.Suspended(channelName) && !g.registry.Fresh():
		return channelName, ingest.ErrUnavailable
	case g.registry.Suspended(channelName):
		return channelName, ingest.ErrUnauthorized
	}
	return channelName, nil
}

func (g *gateway) Identify(r *http.Request) (encoder ingest.Request, local bool, err error) {
	return encoder, false, json.Unmarshal([]byte(r.Header.Get("Authorization")), &encoder)
}

func (g *gateway) Recheck(ctx context.Context, encoder ingest.Request) error {
	if _, err := g.Authorize(ctx, encoder); err != nil || g.registry.Ends(channelName) <= encoder.Ends {
		return err
	}
	return ingest.ErrEndedByOrder
}

func (g *gateway) CheckRoom(*proof.Header) error {
	if refusal := read(g.world, &g.refusal); errors.Is(refusal, ingest.ErrOverloaded) {
		return refusal
	}
	return nil
}

func (g *gateway) Admit(ctx context.Context, s ingest.Start) (ends uint64, err error) {
	if _, err := g.Authorize(ctx, s.Request); err != nil {
		return 0, err
	}
	if !g.reachesLedger() {
		return 0, ingest.ErrUnavailable
	}
	return g.registry.Ends(channelName), read(g.world, &g.refusal)
}

func (g *gateway) Start(ctx context.Context, s ingest.Start) (_ playview.Broadcast, err error) {
	if !s.Admitted {
		s.Ends, err = g.Admit(ctx, s)
	} else {
		err = g.Recheck(ctx, s.Request)
	}
	if err != nil {
		return playview.Broadcast{}, err
	}
	sender := &pb.Sender{Follows: s.Follows, UnreadMs: uint32(min(s.Unread, deadlines.Gap).Milliseconds()), Ends: s.Ends, Gone: s.Gone}
	start := &pb.Start{
		Nonce: s.Nonce[:], Ladder: playview.LadderProto(ladder), Sender: sender, UploadEpoch: s.UploadEpoch, Creation: g.registry.Creation(channelName).Proto(),
	}
	result, err := g.callAndSee(&pb.Command{Op: &pb.Command_Start{Start: start}}, s.Came.At, func(r playlist.Result) {
		if r.Refusal == 0 && s.UploadEpoch != 0 {
			g.with(func() { g.oracle.uploadStarts = append(g.oracle.uploadStarts, time.Now()) })
		}
	})
	g.trace("%s starts %+v: %v", g.name, result.Broadcast, err)
	return result.Broadcast, err
}

func (g *gateway) End(_ context.Context, _ string, broadcast uint64, next proof.Position) error {
	_, err := g.call(&pb.Command{Op: &pb.Command_End{End: &pb.End{Broadcast: broadcast, Next: uint64(next)}}}, time.Now())
	return err
}

func (g *gateway) ClaimUploads(_ context.Context, _ string, claim playlist.UploadClaim) (*playlist.Uploads, error) {
	result, err := g.call(&pb.Command{Op: &pb.Command_UploadClaim{UploadClaim: claim.Proto()}}, time.Now())
	if errors.As(err, new(playview.Refusal)) {
		g.trace("%s claims the uploads: %v", g.name, err)
	}
	return result.Uploads, err
}

func (g *gateway) ReadPlaylist(context.Context, string) (*playview.View, error) {
	if !g.reachesLedger() {
		return nil, ingest.ErrUnavailable
	}
	return g.view(), nil
}

func (g *gateway) AwaitListed(ctx context.Context, channel string, position proof.Position) (*playview.View, error) {
	for ; ctx.Err() == nil && g.run(); time.Sleep(100 * time.Millisecond) {
		if view, err := g.ReadPlaylist(ctx, channel); err == nil && (view.Next() > position || view.Ended) {
			return view, nil
		}
	}
	return nil, ingest.ErrUnavailable
}

func (g *gateway) reachesLedger() bool { return g.run() && !g.isCutOff() && g.isUp() }

// call outlasts a short outage. A command whose answer is lost may have taken effect.
func (g *gateway) call(cmd *pb.Command, about time.Time) (playlist.Result, error) {
	return g.callAndSee(cmd, about, func(playlist.Result) {})
}

// callAndSee shows each result as the group makes it, which may be long before the gateway reads it.
func (g *gateway) callAndSee(cmd *pb.Command, about time.Time, see func(playlist.Result)) (result playlist.Result, _ error) {
	cmd.Clock, cmd.ClockMs = g.clock, g.ms(about)
	for began := time.Now(); g.run() && time.Since(began) < callPatience; time.Sleep(250 * time.Millisecond) {
		if g.hop(); !g.reachesLedger() {
			continue
		}
		g.with(func() { result = g.apply(cmd) })
		see(result)
		switch g.hop(); {
		case !g.reachesLedger():
		case result.Refusal == 0:
			return result, nil
		case errors.Is(result.Refusal, playview.ErrTakenOver), errors.Is(result.Refusal, playview.ErrSuspended),
			errors.Is(result.Refusal, playview.ErrOnItsWay), errors.Is(result.Refusal, playview.ErrMoved):
			return result, fmt.Errorf("%w: %w", ingest.ErrUnavailable, result.Refusal)
		default:
			return result, result.Refusal
		}
	}
	return playlist.Result{}, fmt.Errorf("%w: %w", ingest.ErrUnavailable, playlink.ErrUnavailable)
}

func (g *gateway) ReportGap(_ context.Context, s *ingest.Segment) { g.gapReports.Add(gapreports.Of(s)) }

func (g *gateway) reportOverdue(s *ingest.Segment) {
	if s.Overdue > 0 {
		g.gapReports.Add(gapreports.Before(&s.Header, s.Overdue))
	}
}

func (g *gateway) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	if refusal := read(g.world, &g.refusal); refusal != nil {
		return ingest.Result{}, refusal
	}
	if !s.Pinned {
		g.reportOverdue(&s)
	}
	entry, err := g.process(ctx, &s)
	if errors.Is(err, ingest.ErrUnavailable) {
		if g.ReportGap(ctx, &s); s.Pinned {
			err = cmp.Or(g.sentAway(), err)
		}
	}
	if err != nil {
		g.trace("%s: position %d: %.70v", g.name, s.Header.Position, err)
		return ingest.Result{}, err
	}
	soundOnly := !entry.Gap() && !entry.HasPicture()
	return ingest.Result{Gap: entry.Gap(), Partial: soundOnly, NoPicture: soundOnly}, nil
}

// digestOf is the same at every gateway, unless each would cut the segment itself.
func (g *gateway) digestOf(h *proof.Header, part *playlist.UploadPart, whole bool) []byte {
	if part != nil {
		return hashOf(fmt.Sprint(g.clock, *h, whole))
	}
	return hashOf(fmt.Sprint(h.Broadcast, h.Position, h.Time, whole))
}

// about returns a segment as a Lease or a GapReport has it, and when it began.
func (g *gateway) about(n *gapreports.Report) (*pb.Segment, time.Time) {
	h := &n.Header
	seg := &pb.Segment{Broadcast: h.Broadcast, Position: uint64(h.Position), Digest: g.digestOf(h, n.Upload, false), DurationMs: max(h.NominalMs, 1), Part: n.Upload.Proto()}
	return seg, n.End.Add(-time.Duration(seg.DurationMs) * time.Millisecond)
}

func (g *gateway) process(ctx context.Context, s *ingest.Segment) (*playview.Entry, error) {
	stopWatch := g.gapReports.Watch(func() *ingest.Segment { return s }, g.ReportGap)
	defer stopWatch()
	if s.Stream.Snapshot().Trailer == nil {
		seg, began := g.about(new(gapreports.Of(s)))
		if _, err := g.call(&pb.Command{Op: &pb.Command_Lease{Lease: &pb.Lease{Segment: seg}}}, began); err != nil {
			return nil, err
		}
		stopWatch()
		s.Opened()
		g.reportOverdue(s)
	}
	whole, err := s.Await(ctx)
	if err != nil {
		return nil, err
	}
	seg := &pb.Segment{
		Broadcast: s.Header.Broadcast, Position: uint64(s.Header.Position), Digest: g.digestOf(&s.Header, s.UploadPart(), true),
		DurationMs: whole.Source.DurationMs, Part: s.UploadPart().Proto(),
	}
	opened, err := g.call(&pb.Command{Op: &pb.Command_Open{Open: &pb.Open{Segment: seg}}}, whole.Ingested)
	if err != nil {
		return nil, err
	}
	stopWatch()
	if g.reportOverdue(s); opened.Entry != nil {
		return opened.Entry, nil
	}
	s.Opened()
	listing := g.transcode(whole)
	isNoted := false
	decide := &pb.Command{Op: &pb.Command_Decide{Decide: &pb.Decide{Segment: seg, Listing: listing, Checked: true}}}
	decided, err := g.callAndSee(decide, whole.Ingested, func(r playlist.Result) {
		if e := r.Entry; !isNoted && e != nil && !e.Gap() && bytes.Equal(e.Proof[:], listing.GetProof()) {
			isNoted = true
			g.noteListed(whole, e.HasPicture())
			g.trace("%s lists %s at %d, with its picture: %t", g.name, g.describe(whole.Data, whole.Source.Frames), seg.Position, e.HasPicture())
		}
	})
	return decided.Entry, err
}

// transcode returns nil for a gap.
func (g *gateway) transcode(whole ingest.Whole) *pb.Listing {
	hasWorkers := !read(g.world, &g.workersOut)
	if time.Sleep(g.between(time.Millisecond, 300*time.Millisecond)); !hasWorkers {
		time.Sleep(time.Until(whole.Ingested.Add(deadlines.Late)))
	}
	if !hasWorkers && !read(g.world, &g.soundOnly) {
		return nil
	}
	whole.Source.Hash = proof.Sum(whole.Data)
	hold := func(blob []byte) proof.Hash {
		g.with(func() { g.blobs[proof.Sum(blob)] = blob })
		return proof.Sum(blob)
	}
	sound := fmt.Append(nil, "the sound of ", whole.Source.Hash)
	listing := playview.Listing{
		Time: whole.Source.Time, Proof: hold(canon.Marshal(&proof.Proof{Source: whole.Source})),
		Renditions: []playview.Rendition{{Name: ladder[1].Name, Hash: hold(sound), Bytes: uint32(len(sound)), Codecs: "mp4a.40.2"}},
	}
	if hasWorkers {
		picture := playview.Rendition{Name: ladder[0].Name, Hash: hold(whole.Data), Bytes: uint32(len(whole.Data)), Width: 640, Height: 360, Codecs: "avc1.64001e,mp4a.40.2"}
		listing.Renditions = append([]playview.Rendition{picture}, listing.Renditions...)
	}
	return listing.Proto()
}

// groups is the gapreports.Groups of a gateway.
type groups struct{ *gateway }

func (g groups) Hears(string) bool { return g.reachesLedger() }

func (g groups) AwaitReturn(string) bool { return pace.Sleep(g.alive, 100*time.Millisecond) && g.run() }

func (groups) Owe(string, time.Time) func() { return func() {} }

func (g groups) ReportGap(_ context.Context, h *proof.Header, part *playlist.UploadPart, end time.Time) error {
	seg, began := g.about(&gapreports.Report{Header: *h, Upload: part, End: end})
	_, err := g.call(&pb.Command{Op: &pb.Command_GapReport{GapReport: &pb.GapReport{Segment: seg}}}, began)
	return err
}
