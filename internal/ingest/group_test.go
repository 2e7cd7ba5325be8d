package ingest_test

import (
	"context"
	"errors"
	"sync"
	"time"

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
	g.machine.Apply(&playlist.Batch{Begins: true})
	return g
}

// A member is the pipeline of one of a group's gateways.
type member struct {
	*group
	clock uint64
}

func (m member) apply(cmd playlist.Command, at time.Time) (playlist.Result, error) {
	m.lock.Lock()
	defer m.lock.Unlock()
	cmd.Channel, cmd.AgeMs = ingest.ChannelOf(key), uint32(max(time.Since(at).Milliseconds(), 0))
	cmd.Ingested, cmd.Sender.Ends = playlist.Reading{Clock: m.clock, Ms: at.Sub(m.born).Milliseconds()}, m.orders
	now := playlist.Time(time.Since(m.born).Milliseconds())
	cmd.Until = now + 30_000
	r := m.machine.Apply(&playlist.Batch{Elapsed: now, Commands: []playlist.Command{cmd}}).Results[0]
	switch {
	case r.Refusal == playlist.ErrOnItsWay:
		return r, errors.Join(ingest.ErrUnavailable, r.Refusal)
	case r.Refusal != 0:
		return r, r.Refusal
	case r.Listed != nil:
		return r, r.Listed
	case cmd.Op == playlist.OpStart && r.Behind == 0, cmd.Op == playlist.OpBar:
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
	_, _ = member{group: g}.apply(playlist.Command{Op: playlist.OpBar, Bar: bar}, time.Now())
}

func (m member) Start(ctx context.Context, s ingest.Start) (playlist.Broadcast, error) {
	if s.Protocol != ingest.ProtocolHTTP {
		return m.pipeline.Start(ctx, s)
	}
	time.Sleep(m.startTakes)
	cmd := playlist.Command{Op: playlist.OpStart, Nonce: s.Nonce, Ladder: proof.DefaultLadder()[:1], Sender: playlist.Sender{Follows: s.Follows}}
	cmd.Sender.UnreadMs = uint32(min(s.Unread, playlist.Deadline).Milliseconds())
	if f := s.File; f != nil {
		cmd.Upload, cmd.UploadHash, cmd.Marks = f.Upload, f.Hash, f.Marks
	}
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
	cmd := playlist.Command{
		Op: playlist.OpDecide, Broadcast: s.Header.Broadcast, Position: s.Header.Position, Source: proof.Hash{1}, DurationMs: 2000, Upload: playlist.Upload(s.Upload), Checked: true,
	}
	if !result.Gap {
		cmd.Listing.Renditions = []playlist.Rendition{{Name: proof.DefaultLadder()[0].Name}}
	}
	_, _ = m.apply(cmd, time.Now())
	return result, nil
}

func (m member) End(ctx context.Context, channel string, broadcast uint64, next proof.Position) error {
	if _, err := m.apply(playlist.Command{Op: playlist.OpEnd, Broadcast: broadcast, Position: next}, time.Now()); errors.Is(err, playlist.ErrFenced) {
		return err
	}
	return m.pipeline.End(ctx, channel, broadcast, next)
}

func (m member) RecordUpload(_ context.Context, _ string, broadcast uint64, u segment.Upload, hash uint64, segments int) error {
	_, err := m.apply(playlist.Command{Op: playlist.OpUploaded, Broadcast: broadcast, Upload: playlist.Upload(u), UploadHash: hash, Segments: uint32(segments)}, time.Now())
	return err
}

func (m member) AttributeUpload(_ context.Context, _ string, f *playlist.File, came time.Time) (playlist.Attribution, error) {
	r, err := m.apply(playlist.Command{Op: playlist.OpAttribute, Upload: f.Upload, UploadHash: f.Hash, Marks: f.Marks}, came)
	return r.Attribution, err
}

func (m member) AttributeEnd(_ context.Context, _ string, last uint64, name uint32, came time.Time) error {
	_, err := m.apply(playlist.Command{Op: playlist.OpAttribute, Closing: true, Upload: playlist.Upload{Number: last, Sum: 1}, Marks: playlist.Marks{Name: name}}, came)
	return err
}

func (m member) EndUploads(_ context.Context, _ string, last int64) error {
	_, err := m.apply(playlist.Command{Op: playlist.OpFinish, Upload: playlist.Upload{Number: uint64(last), Sum: 1}}, time.Now())
	return err
}
