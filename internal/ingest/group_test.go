package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/upload"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A group is a real playlist group, which decides for a pipeline who may send.
type group struct {
	*pipeline

	lock    sync.Mutex
	machine *playlist.Machine
	born    time.Time
	orders  uint64
	// archived is what a restore would be told of ended uploaders.
	archived []playlist.EndedUploader
	// servers has each gateway's *upload.Server, by its name.
	servers sync.Map
}

func newGroup(p *pipeline) *group {
	g := &group{pipeline: p, machine: playlist.NewMachine(), born: time.Now().Add(-time.Hour)}
	g.machine.Apply(&pb.Batch{Version: version.Newest, Begins: true})
	return g
}

// restored returns the group after a restore of a backup from before the channel's first broadcast.
func (g *group) restored() *group {
	g.lock.Lock()
	defer g.lock.Unlock()
	restored := newGroup(g.pipeline)
	for _, e := range g.archived {
		restored.machine.NoteEndedOffline(ingest.ChannelOf(key), e)
	}
	return restored
}

// A member is the pipeline of one of a group's gateways.
type member struct {
	*group
	clock uint64
}

func (m member) apply(cmd *pb.Command, at time.Time) (playlist.Result, error) {
	m.lock.Lock()
	defer m.lock.Unlock()
	cmd.Channel, cmd.AgeMs = ingest.ChannelOf(key), uint32(max(time.Since(at).Milliseconds(), 0))
	cmd.Clock, cmd.ClockMs = m.clock, at.Sub(m.born).Milliseconds()
	now := uint64(time.Since(m.born).Milliseconds())
	switch op := cmd.Op.(type) {
	case *pb.Command_Start:
		op.Start.Sender.Ends = m.orders
	case *pb.Command_Decide:
		op.Decide.Until = now + 30_000
	}
	outcome := m.machine.Apply(&pb.Batch{Elapsed: now, UnixMs: uint64(time.Now().UnixMilli()), Commands: []*pb.Command{cmd}})
	for _, news := range outcome.EndedUploaders {
		m.archived = append(m.archived, news.EndedUploader)
	}
	r := outcome.Results[0]
	switch {
	case r.Refusal != 0:
		return r, r.Refusal
	case cmd.GetStart() != nil, cmd.GetChannelControl() != nil:
		m.mu.Lock()
		defer m.mu.Unlock()
		m.current = r.Broadcast
	}
	return r, nil
}

// order does what "tombola channel end" does.
func (g *group) order() { g.control(1, false) }

// suspendFor suspends the channel, and resumes it.
func (g *group) suspendFor(d time.Duration) {
	g.control(1, true)
	time.Sleep(d)
	g.control(0, false)
}

func (g *group) control(newEnds uint64, suspended bool) {
	g.lock.Lock()
	g.orders += newEnds
	control := playlist.ChannelControl{Ends: g.orders, Suspended: suspended, Fresh: true}
	g.lock.Unlock()
	_, _ = member{group: g}.apply(&pb.Command{Op: &pb.Command_ChannelControl{ChannelControl: control.Proto()}}, time.Now())
}

func (m member) Start(ctx context.Context, s ingest.Start) (playview.Broadcast, error) {
	if s.Protocol != ingest.ProtocolHTTP {
		return m.pipeline.Start(ctx, s)
	}
	time.Sleep(m.startTakes)
	r, err := m.apply(startCommand(s), s.Came.At)
	return r.Broadcast, err
}

func startCommand(s ingest.Start) *pb.Command {
	sender := &pb.Sender{Follows: s.Follows, UnreadMs: uint32(min(s.Unread, deadlines.Gap).Milliseconds())}
	start := &pb.Start{Nonce: s.Nonce[:], Ladder: playview.LadderProto(proof.DefaultLadder()[:1]), Sender: sender, UploadEpoch: s.UploadEpoch}
	return &pb.Command{Op: &pb.Command_Start{Start: start}}
}

// Submit lists an upload only if the group gives it its position.
func (m member) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	if s.UploadPart() == nil {
		return m.pipeline.Submit(ctx, s)
	}
	return m.submitWith(ctx, s, func() error {
		decide := &pb.Decide{Segment: m.segmentOf(s), Checked: true}
		if m.gap == "" {
			decide.Listing = &pb.Listing{Renditions: []*pb.Rendition{{Name: proof.DefaultLadder()[0].Name}}}
		}
		_, err := m.apply(&pb.Command{Op: &pb.Command_Decide{Decide: decide}}, time.Now())
		return err
	})
}

func (m member) segmentOf(s ingest.Segment) *pb.Segment {
	digest := proof.Sum(fmt.Append(nil, m.clock, s.Header))
	return &pb.Segment{Broadcast: s.Header.Broadcast, Position: uint64(s.Header.Position), Digest: digest[:], DurationMs: 2000, Part: s.UploadPart().Proto()}
}

func (m member) End(ctx context.Context, channel string, broadcast uint64, next proof.Position) error {
	if _, err := m.apply(&pb.Command{Op: &pb.Command_End{End: &pb.End{Broadcast: broadcast, Next: uint64(next)}}}, time.Now()); errors.Is(err, playview.ErrFenced) {
		return err
	}
	return m.pipeline.End(ctx, channel, broadcast, next)
}

func (m member) ClaimUploads(_ context.Context, _ string, claim playlist.UploadClaim) (*playlist.Uploads, error) {
	r, err := m.apply(&pb.Command{Op: &pb.Command_UploadClaim{UploadClaim: claim.Proto()}}, time.Now())
	return r.Uploads, err
}

func (member) Heir(context.Context, string) (name, url string) { return "", "" }

func (m member) Forward(name string, r *http.Request) (*http.Response, error) {
	owner, alive := m.servers.Load(name)
	if !alive {
		return nil, io.ErrClosedPipe
	}
	w := httptest.NewRecorder()
	owner.(*upload.Server).Forwarded.ServeHTTP(w, r)
	return w.Result(), nil
}

// A gateway is a member, or stands in for some of one's methods.
type gateway interface {
	ingest.Gateway
	upload.Peers
	join(*upload.Server)
	name() string
}

func (m member) name() string          { return fmt.Sprint("g", m.clock) }
func (m member) join(s *upload.Server) { m.servers.Store(m.name(), s) }

// serve returns the upload server of a gateway, which the group's others can forward to.
func serve(g gateway) *upload.Server { return serveAt(ingest.NewServer(g), g) }

func serveAt(intake *ingest.Server, g gateway) *upload.Server {
	s := upload.New(intake, g, g.name(), g)
	g.join(s)
	return s
}

// alone returns the upload server of a pipeline whose requests never get as far as a playlist group.
func alone(intake *ingest.Server) *upload.Server {
	return upload.New(intake, intake.Pipeline.(ingest.Gateway), "alone", member{})
}
