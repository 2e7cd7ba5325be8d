package standby_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// These tests run real ingest servers, one for each encoder, against a real playlist machine and roster, on a simulated clock.

const channel, transcoding = "show", 300 * time.Millisecond

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

type network struct {
	t        *testing.T
	encoders []*encoder
	// down is an outage of the ledger, and broke a lack of funds.
	down, broke, rotated atomic.Bool

	mu         sync.Mutex
	machine    *playlist.Machine
	roster     playlist.Roster
	epoch      uint64
	epochBegan time.Time
	ends       uint64
	// starts has the encoder of each broadcast.
	starts []string
	listed []listing
}

type listing struct {
	encoder string
	at      time.Time
	length  time.Duration
}

func simulate(t *testing.T, story func(*testing.T, *network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{t: t, machine: playlist.NewMachine()}
		n.elect()
		defer func() {
			for _, e := range n.encoders {
				e.end(io.ErrUnexpectedEOF)
			}
			time.Sleep(time.Minute)
		}()
		story(t, n)
	})
}

// elect makes a new leader, which has a snapshot and an empty roster.
func (n *network) elect() {
	n.mu.Lock()
	defer n.mu.Unlock()
	var snapshot bytes.Buffer
	assert.NoError(n.t, n.machine.Freeze()(&snapshot))
	assert.NoError(n.t, n.machine.Restore(snapshot.Bytes()))
	n.epoch, n.epochBegan, n.roster = n.epoch+1, time.Now(), playlist.Roster{}
	n.machine.Apply(&pb.Batch{Version: version.Newest, Epoch: n.epoch, Begins: true, Readings: []*pb.Reading{{Clock: 1}}})
}

// apply needs the lock.
func (n *network) apply(commands ...*pb.Command) []playlist.Result {
	for _, cmd := range commands {
		cmd.Channel, cmd.Clock = channel, 1
	}
	return n.machine.Apply(&pb.Batch{Version: version.Newest, Epoch: n.epoch, Elapsed: uint64(time.Since(n.epochBegan).Milliseconds()), Commands: commands}).Results
}

func (n *network) bar(suspended bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ends++
	n.apply(&pb.Command{Op: &pb.Command_Bar{Bar: &pb.Bar{Ends: n.ends, Suspended: suspended}}})
}

// requireStarts checks whose each broadcast so far was.
func (n *network) requireStarts(encoders ...string) {
	n.t.Helper()
	n.mu.Lock()
	starts := slices.Clone(n.starts)
	n.mu.Unlock()
	require.Equal(n.t, encoders, starts)
}

// watch lets time pass. It returns the longest wait for a segment, and by how much the video that was listed falls short of that time.
func (n *network) watch(d time.Duration) (longest, missing time.Duration) {
	n.mu.Lock()
	first := len(n.listed) - 1
	n.mu.Unlock()
	time.Sleep(d)
	n.mu.Lock()
	defer n.mu.Unlock()
	last := n.listed[first].at
	for _, l := range n.listed[first+1:] {
		longest, missing, last = max(longest, l.at.Sub(last)), missing+l.at.Sub(last)-l.length, l.at
	}
	return max(longest, time.Since(last)), missing
}

// An encoder has a process of its own, for which it is the Pipeline.
type encoder struct {
	ingesttest.Lenient
	*network
	name string
	// cutOff is its process's loss of every gateway. To the others, that is its death.
	silent, cutOff atomic.Bool
	end            context.CancelCauseFunc
	// cause is why it was disconnected, once done is closed.
	done  chan struct{}
	cause error
}

func (n *network) connect(name string, backup bool) *encoder {
	ctx, end := context.WithCancelCause(context.Background())
	e := &encoder{network: n, name: name, end: end, done: make(chan struct{})}
	n.encoders = append(n.encoders, e)
	server := ingest.NewServer(e)
	server.ReportEncoders = e.report
	b, err := server.Begin(context.Background(), ingest.Request{StreamKey: channel + ".key", Protocol: ingest.ProtocolSRT, Backup: backup, Ends: n.ends})
	require.NoError(n.t, err)
	pieces := make(chan []byte, 1<<12)
	var ended error
	go func() {
		e.send(ctx, pieces)
		ended = context.Cause(ctx)
		close(pieces)
	}()
	go func() {
		b.Feed(func() error { return b.ReadTS(nil, pieces, &ended) })
		end(nil)
		e.cause = b.Finish()
		close(e.done)
	}()
	return e
}

func (e *encoder) send(ctx context.Context, pieces chan<- []byte) {
	const perSegment = 20
	for position := uint64(0); ; position++ {
		data, _ := filler.Source(1, position, 16<<10, 2000)
		for i := range perSegment {
			for time.Sleep(2 * time.Second / perSegment); e.silent.Load() && ctx.Err() == nil; {
				time.Sleep(10 * time.Millisecond)
			}
			if ctx.Err() != nil {
				return
			}
			pieces <- data[i*len(data)/perSegment : (i+1)*len(data)/perSegment]
		}
	}
}

func (e *encoder) connected() bool {
	select {
	case <-e.done:
		return false
	default:
		return true
	}
}

func (e *encoder) reach() error {
	if time.Sleep(3 * time.Millisecond); e.down.Load() || e.cutOff.Load() {
		return ingest.ErrUnavailable
	}
	return nil
}

func (e *encoder) report(_ context.Context, all *pb.EncoderReports) (*pb.AirStatuses, error) {
	if err := e.reach(); err != nil {
		return nil, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.apply()
	return &pb.AirStatuses{Statuses: e.roster.Take(time.Now(), e.machine, all.Reports)}, nil
}

func (e *encoder) call(cmd *pb.Command) (playlist.Result, error) {
	// A gateway that has all of a segment lists it, whatever becomes of the encoder's process.
	if err := e.reach(); err != nil && (cmd.GetDecide() == nil || e.down.Load()) {
		return playlist.Result{}, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	result := e.apply(cmd)[0]
	switch {
	case result.Refusal != 0:
		return result, result.Refusal
	case cmd.GetStart() != nil:
		e.starts = append(e.starts, e.name)
	case cmd.GetDecide() != nil && !result.Entry.Gap():
		e.listed = append(e.listed, listing{e.name, time.Now(), time.Duration(result.Entry.DurationMs) * time.Millisecond})
	}
	return result, nil
}

func (e *encoder) Authorize(context.Context, ingest.Request) (string, error) {
	if e.rotated.Load() {
		return "", ingest.ErrUnauthorized
	}
	return channel, nil
}

func (e *encoder) Start(_ context.Context, s ingest.Start) (playlist.Broadcast, error) {
	sender := playlist.Sender{Follows: s.Follows, Gone: s.Gone, Ends: s.Ends, Switch: s.Switch}
	start := &pb.Start{Nonce: s.Nonce[:], Ladder: playlist.LadderProto(proof.DefaultLadder()), Sender: sender.Proto()}
	result, err := e.call(&pb.Command{Op: &pb.Command_Start{Start: start}})
	return result.Broadcast, err
}

func (e *encoder) End(_ context.Context, _ string, broadcast uint64, next proof.Position) error {
	_, err := e.call(&pb.Command{Op: &pb.Command_End{End: &pb.End{Broadcast: broadcast, Next: uint64(next)}}})
	return err
}

func (e *encoder) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	if e.broke.Load() {
		return ingest.Result{}, ingest.ErrNoFunds
	}
	digest := proof.Sum(fmt.Append(nil, s.Header))
	seg := &pb.Segment{Broadcast: s.Header.Broadcast, Position: uint64(s.Header.Position), Digest: digest[:], DurationMs: s.Header.NominalMs}
	if _, err := e.call(&pb.Command{Op: &pb.Command_Lease{Lease: &pb.Lease{Segment: seg}}}); err != nil {
		return ingest.Result{}, err
	}
	s.Opened()
	whole, err := s.Await(ctx)
	if err != nil {
		return ingest.Result{}, err
	}
	seg.DurationMs = whole.Source.DurationMs
	if _, err := e.call(&pb.Command{Op: &pb.Command_Open{Open: &pb.Open{Segment: seg}}}); err != nil {
		return ingest.Result{}, err
	}
	time.Sleep(transcoding)
	made := &pb.Listing{Proof: digest[:], Renditions: []*pb.Rendition{{Name: "720p"}}}
	_, err = e.call(&pb.Command{Op: &pb.Command_Decide{Decide: &pb.Decide{Segment: seg, Listing: made, Until: 1 << 40}}})
	return ingest.Result{}, err
}
