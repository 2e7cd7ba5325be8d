package ingest_test

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// A group is a real playlist group, which decides for a pipeline who may send.
type group struct {
	*pipeline

	lock    sync.Mutex
	machine *playlist.Machine
	born    time.Time
	orders  uint64
}

func newGroup(p *pipeline) *group {
	g := &group{pipeline: p, machine: playlist.NewMachine(), born: time.Now().Add(-time.Hour)}
	g.machine.Apply(&pb.Batch{Begins: true})
	return g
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
	r := m.machine.Apply(&pb.Batch{Elapsed: now, Commands: []*pb.Command{cmd}}).Results[0]
	switch {
	case r.Refusal == playlist.ErrOnItsWay:
		return r, errors.Join(ingest.ErrUnavailable, r.Refusal)
	case r.Refusal != 0:
		return r, r.Refusal
	case r.Listed != nil:
		return r, r.Listed
	case cmd.GetStart() != nil && r.Behind == 0, cmd.GetBar() != nil:
		m.mu.Lock()
		defer m.mu.Unlock()
		m.current = r.Broadcast
	}
	return r, nil
}

// order does what "tombola channel end" does.
func (g *group) order() {
	g.lock.Lock()
	g.orders++
	bar := playlist.Bar{Ends: g.orders, Fresh: true}
	g.lock.Unlock()
	_, _ = member{group: g}.apply(&pb.Command{Op: &pb.Command_Bar{Bar: bar.Proto()}}, time.Now())
}

func (m member) Start(ctx context.Context, s ingest.Start) (playlist.Broadcast, error) {
	if s.Protocol != ingest.ProtocolHTTP {
		return m.pipeline.Start(ctx, s)
	}
	time.Sleep(m.startTakes)
	sender := &pb.Sender{Follows: s.Follows, UnreadMs: uint32(min(s.Unread, playlist.Deadline).Milliseconds())}
	start := &pb.Start{Nonce: s.Nonce[:], Ladder: playlist.LadderProto(proof.DefaultLadder()[:1]), Sender: sender, File: s.File.Proto()}
	cmd := &pb.Command{Op: &pb.Command_Start{Start: start}}
	r, err := m.apply(cmd, s.Came.At)
	if cmd.Displaces = r.Behind; r.Behind != 0 { // The leader would ask that gateway first.
		r, err = m.apply(cmd, s.Came.At)
	}
	return r.Broadcast, err
}

func (m member) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	result, err := m.pipeline.Submit(ctx, s)
	if err != nil || s.Upload.Sum == 0 {
		return result, err
	}
	decide := &pb.Decide{Segment: segmentOf(s, proof.Hash{1}), Checked: true}
	if !result.Gap {
		decide.Listing = &pb.Listing{Renditions: []*pb.Rendition{{Name: proof.DefaultLadder()[0].Name}}}
	}
	_, _ = m.apply(&pb.Command{Op: &pb.Command_Decide{Decide: decide}}, time.Now())
	return result, nil
}

func segmentOf(s ingest.Segment, digest proof.Hash) *pb.Segment {
	return &pb.Segment{Broadcast: s.Header.Broadcast, Position: uint64(s.Header.Position), Digest: digest[:], DurationMs: 2000, Upload: playlist.Upload(s.Upload).Proto()}
}

func (m member) End(ctx context.Context, channel string, broadcast uint64, next proof.Position) error {
	if _, err := m.apply(&pb.Command{Op: &pb.Command_End{End: &pb.End{Broadcast: broadcast, Next: uint64(next)}}}, time.Now()); errors.Is(err, playlist.ErrFenced) {
		return err
	}
	return m.pipeline.End(ctx, channel, broadcast, next)
}

func (m member) RecordUpload(_ context.Context, _ string, broadcast uint64, u segment.Upload, hash uint64, segments int) error {
	_, err := m.apply(&pb.Command{Op: &pb.Command_Uploaded{Uploaded: &pb.Uploaded{Broadcast: broadcast, Upload: playlist.Upload(u).Proto(), Hash: hash, Segments: uint32(segments)}}}, time.Now())
	return err
}

func (m member) AttributeUpload(_ context.Context, _ string, f *playlist.File, came time.Time) (playlist.Attribution, error) {
	r, err := m.apply(&pb.Command{Op: &pb.Command_Attribute{Attribute: &pb.Attribute{File: f.Proto()}}}, came)
	return r.Attribution, err
}

func (m member) AttributeEnd(_ context.Context, _ string, last uint64, name uint32, came time.Time) error {
	_, err := m.apply(&pb.Command{Op: &pb.Command_Attribute{Attribute: &pb.Attribute{Closing: true, File: &pb.File{Upload: &pb.Upload{Number: last, Sum: 1}, Name: name}}}}, came)
	return err
}

func (m member) EndUploads(_ context.Context, _ string, last int64) error {
	_, err := m.apply(&pb.Command{Op: &pb.Command_Finish{Finish: &pb.Finish{Last: &pb.Upload{Number: uint64(last), Sum: 1}}}}, time.Now())
	return err
}
