package standby_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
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
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/version"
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
	builtinEngine        atomic.Bool

	mu         sync.Mutex
	machine    *playlist.Machine
	roster     playlist.Roster
	epoch      uint64
	epochBegan time.Time
	ends       uint64
	// starts has the encoder of each broadcast.
	starts []string
	listed []listing
	// closings counts the Ends that took effect.
	closings int
}

type listing struct {
	encoder string
	at      time.Time
	length  time.Duration
	// Its first frame is so far into the stream of its sender, and was given this date.
	sender   *encoder
	from     time.Duration
	date     time.Time
	position proof.Position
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

func (n *network) control(suspended bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ends++
	n.apply(&pb.Command{Op: &pb.Command_ChannelControl{ChannelControl: &pb.ChannelControl{Ends: n.ends, Suspended: suspended}}})
}

func (n *network) endsSoFar() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ends
}

// history returns what has been listed, and how often the playlist has been closed.
func (n *network) history() (_ []listing, closings int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.listed), n.closings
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

func (e *encoder) reach() error {
	if time.Sleep(3*time.Millisecond + e.pauses.left()); e.down.Load() || e.cutOff.Load() {
		return ingest.ErrUnavailable
	}
	return nil
}

func (e *encoder) report(_ context.Context, all *pb.EncoderReports) (*pb.AirStatuses, error) {
	if e.congested.Load() || e.pauses.left() > 0 { // A paused process would have made none.
		return nil, ingest.ErrUnavailable
	}
	if err := e.reach(); err != nil {
		return nil, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.apply()
	if statuses := e.roster.Take(time.Now(), e.machine, all.Reports); !e.losesAnswers.Load() {
		for _, status := range statuses {
			status.NeedsKeyframe = e.builtinEngine.Load()
		}
		return &pb.AirStatuses{Statuses: statuses}, nil
	}
	return nil, ingest.ErrUnavailable
}

// gateway returns the server that speaks for a bare publisher.
func (e *encoder) gateway() *ingest.Server {
	server := ingest.NewServer(e)
	server.ReportEncoders = e.report
	return server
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
	case cmd.GetStart() != nil && int(result.Broadcast.Number) > len(e.starts):
		e.starts = append(e.starts, e.name)
	case cmd.GetEnd() != nil:
		e.closings++
	}
	if e.losesAnswers.Load() && (cmd.GetStart() != nil || cmd.GetEnd() != nil) {
		return playlist.Result{}, ingest.ErrUnavailable
	}
	return result, nil
}

func (e *encoder) Authorize(context.Context, ingest.Request) (string, error) {
	if e.rotated.Load() {
		return "", ingest.ErrUnauthorized
	}
	return channel, nil
}

func (e *encoder) Start(_ context.Context, s ingest.Start) (playview.Broadcast, error) {
	if run := e.beforeStart.Swap(nil); run != nil {
		(*run)()
	}
	sender := playlist.Sender{Follows: s.Follows, Gone: s.Gone, Ends: s.Ends, Switch: s.Switch}
	if e.publisher { // It is admitted only now.
		sender.Ends = *cmp.Or(s.ControlEnds, new(e.endsSoFar()))
	}
	start := &pb.Start{Nonce: s.Nonce[:], Ladder: playview.LadderProto(proof.DefaultLadder()), Sender: sender.Proto(), UploadEpoch: s.UploadEpoch}
	result, err := e.call(&pb.Command{Op: &pb.Command_Start{Start: start}})
	if err == nil && e.losesNextAnswer.Swap(false) {
		e.cutOff.Store(true)
		return playview.Broadcast{}, ingest.ErrUnavailable
	}
	return result.Broadcast, err
}

func (e *encoder) End(ctx context.Context, _ string, broadcast uint64, next proof.Position) error {
	if e.bare {
		if relieved, err := e.gateway().AwaitRelief(ctx, channel, broadcast); relieved || err != nil {
			return err
		}
	}
	_, err := e.call(&pb.Command{Op: &pb.Command_End{End: &pb.End{Broadcast: broadcast, Next: uint64(next)}}})
	return err
}

func (e *encoder) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	if e.broke.Load() {
		if e.bare {
			e.gateway().ReportRefused(channel, s.Header.Broadcast, ingest.ErrNoFunds)
		}
		return ingest.Result{}, ingest.ErrNoFunds
	}
	digest := proof.Sum(fmt.Append(nil, s.Header))
	seg := &pb.Segment{Broadcast: s.Header.Broadcast, Position: uint64(s.Header.Position), Digest: digest[:], DurationMs: s.Header.NominalMs, Part: s.UploadPart().Proto()}
	if _, err := e.call(&pb.Command{Op: &pb.Command_Lease{Lease: &pb.Lease{Segment: seg}}}); err != nil {
		return ingest.Result{}, err
	}
	s.Opened()
	whole, err := s.Await(ctx)
	if err != nil {
		return ingest.Result{}, err
	}
	seg.DurationMs, seg.Part = whole.Source.DurationMs, s.UploadPart().Proto()
	if _, err := e.call(&pb.Command{AgeMs: uint32(time.Since(whole.Ingested).Milliseconds()), Op: &pb.Command_Open{Open: &pb.Open{Segment: seg}}}); err != nil {
		return ingest.Result{}, err
	}
	time.Sleep(transcoding)
	made := &pb.Listing{Proof: digest[:], Renditions: []*pb.Rendition{{Name: "720p"}}}
	decided, err := e.call(&pb.Command{Op: &pb.Command_Decide{Decide: &pb.Decide{Segment: seg, Listing: made, Until: 1 << 40}}})
	if err != nil || decided.Entry.Gap() {
		return ingest.Result{Gap: err == nil}, err
	}
	info, err := mpegts.Scan(whole.Data)
	assert.NoError(e.t, err)
	first := info.Video.Units[len(info.Video.Units)-int(whole.Source.Frames)].PTS.Sub(0) / mpegts.TicksPerMs
	e.mu.Lock()
	defer e.mu.Unlock()
	e.listed = append(e.listed, listing{
		e.name, time.Now(), time.Duration(seg.DurationMs) * time.Millisecond, e, time.Duration(first) * time.Millisecond, time.UnixMilli(int64(s.Header.Time)), s.Header.Position,
	})
	return ingest.Result{}, nil
}

func (e *encoder) Preview(context.Context, *proof.Header, []byte, *proof.Source) error {
	if err := e.reach(); err != nil || !e.overLimit.Load() {
		return err
	}
	return ingest.ErrOverLimit
}

func (e *encoder) ClaimUploads(_ context.Context, _ string, claim playlist.UploadClaim) (*playlist.Uploads, error) {
	result, err := e.call(&pb.Command{Op: &pb.Command_UploadClaim{UploadClaim: claim.Proto()}})
	return result.Uploads, err
}

func (*encoder) Heir(context.Context, string) (name, url string) { return "", "" }

func (*encoder) Forward(string, *http.Request) (*http.Response, error) { return nil, io.ErrClosedPipe }
