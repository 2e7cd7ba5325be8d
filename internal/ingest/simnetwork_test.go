package ingest_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ingest/upload"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file is a network of three gateways on a simulated clock. Each runs the real upload and push servers, broadcast, segmenter and gap reports, and
// they share a real playlist machine. The links, the workers and the pipeline between those are modelled.

const (
	simGateways = 3
	// A gateway that is cut off from the ledger sends its encoders away after sentAwayAfter. One that is silent for forwardSilence is given up.
	sentAwayAfter, forwardSilence = 3 * time.Second, time.Second
)

type faultKind string

const (
	outage        faultKind = "the ledger is down"
	pause         faultKind = "is paused"
	kill          faultKind = "is killed"
	cutFromLedger faultKind = "is cut off from the ledger"
	drain         faultKind = "is drained"
	cutFromPeers  faultKind = "is cut off from the other gateways"
)

type fault struct {
	kind        faultKind
	gateway     int
	from, until time.Time
}

// A simPosition is one that viewers can see. A gap has no frames.
type simPosition struct {
	frames  []int64
	decided time.Time
}

// A firstPosition is the first that the group gave to a segment, which ended then.
type firstPosition struct {
	position proof.Position
	ended    time.Time
}

type simNetwork struct {
	// hasHeirs says that gateways know which others have room.
	hasHeirs bool
	// lacksWorkers has gateways wait for some, and then refuse to begin a broadcast or to go on with one.
	lacksWorkers atomic.Bool
	// losesGapReport says which gap reports no other gateway passes on.
	losesGapReport func(*gapreports.Report) bool

	t         *testing.T
	born      time.Time
	resetFilm resetFilm
	// life ends all that runs in the background.
	life       context.Context
	end        context.CancelFunc
	background sync.WaitGroup
	// A call waits for the ledger for up to callPatience. A segment takes the workers at least leastWork.
	callPatience, leastWork time.Duration

	mu       sync.Mutex
	delays   *rand.Rand
	events   []string
	late     []string
	faults   []*fault
	gateways [simGateways]*simGateway
	started  []*simGateway

	machine *playlist.Machine
	// The group's clock counts from epochBegan. down counts the outages that are under way.
	epoch      uint64
	epochBegan time.Time
	down       int
	view       *playview.View
	shown      []simPosition
	// offers has the segments by their proofs, and firstPositions is by their first frames.
	offers         map[proof.Hash]*simPosition
	firstPositions map[int64]firstPosition
}

func newSimNetwork(t *testing.T, seed uint64) *simNetwork {
	n := &simNetwork{
		t: t, born: time.Now().Add(-time.Hour), delays: rand.New(rand.NewPCG(seed, 2)), machine: playlist.NewMachine(), view: new(playview.View),
		offers: map[proof.Hash]*simPosition{}, firstPositions: map[int64]firstPosition{}, callPatience: 2500 * time.Millisecond,
		losesGapReport: func(*gapreports.Report) bool { return false },
	}
	n.life, n.end = context.WithCancel(context.Background())
	for i := range n.gateways {
		n.startGateway(i)
	}
	n.beginEpoch()
	n.epochBegan = n.born
	n.background.Go(func() {
		for n.sleep(100 * time.Millisecond) {
			n.mu.Lock()
			if n.down == 0 {
				n.apply(nil)
			}
			n.mu.Unlock()
		}
	})
	return n
}

func (n *simNetwork) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-n.life.Done():
		return false
	}
}

func (n *simNetwork) close() {
	for _, g := range n.started {
		assert.NoError(n.t, g.uploads.Drain(context.Background()))
	}
	n.end()
	time.Sleep(time.Minute) // No sender waits for a leftover, so one may still be on its way.
	n.background.Wait()
}

func (n *simNetwork) log(format string, a ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.logLocked(format, a...)
}

func (n *simNetwork) logLocked(format string, a ...any) {
	n.events = append(n.events, fmt.Sprintf("%7.3f ", (time.Since(n.born)-time.Hour).Seconds())+fmt.Sprintf(format, a...))
}

// delay returns a time of up to most, and seldom ten times that.
func (n *simNetwork) delay(most time.Duration) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.delays.IntN(50) == 0 {
		most *= 10
	}
	return time.Duration(1 + n.delays.Int64N(int64(most)))
}

func (n *simNetwork) ms(t time.Time) int64 { return t.Sub(n.born).Milliseconds() }

// beginEpoch does as a new leader, which has restored a snapshot. It needs the lock.
func (n *simNetwork) beginEpoch() {
	var snapshot bytes.Buffer
	assert.NoError(n.t, n.machine.Freeze()(&snapshot))
	assert.NoError(n.t, n.machine.Restore(snapshot.Bytes()))
	n.epoch, n.epochBegan = n.epoch+1, time.Now()
	batch := &pb.Batch{Version: version.Newest, Epoch: n.epoch, Begins: true, UnixMs: uint64(time.Now().UnixMilli())}
	for _, g := range n.started {
		batch.Readings = append(batch.Readings, &pb.Reading{Clock: g.clock, Ms: n.ms(time.Now())})
	}
	if len(n.machine.Apply(batch).Changed) > 0 {
		n.follow()
	}
}

// apply runs a command, or only the clock, and follows the playlist. It needs the lock.
func (n *simNetwork) apply(cmd *pb.Command) (result playlist.Result) {
	batch := &pb.Batch{Version: version.Newest, Epoch: n.epoch, Elapsed: uint64(time.Since(n.epochBegan).Milliseconds()), UnixMs: uint64(time.Now().UnixMilli())}
	if cmd != nil {
		cmd.Channel, cmd.AgeMs = ingest.ChannelOf(key), uint32(max(n.ms(time.Now())-cmd.ClockMs, 0))
		if decide := cmd.GetDecide(); decide != nil {
			decide.Until = uint64(n.machine.Now()) + 600_000
		}
		batch.Commands = []*pb.Command{cmd}
	}
	outcome := n.machine.Apply(batch)
	if cmd != nil {
		var err error
		result, err = playlist.DecodeResult(outcome.Results[0].Encode())
		assert.NoError(n.t, err)
		if holder := outcome.Results[0].Behind; holder != 0 {
			assert.Nil(n.t, playlist.SegmentOf(cmd).Part, "an upload waits for no other gateway")
			cmd.Displaces = holder
			result = n.apply(cmd)
		}
	}
	if result.Entry != nil && !result.Entry.Gap() && n.offers[result.Entry.Proof].decided.IsZero() {
		n.offers[result.Entry.Proof].decided = time.Now()
	}
	if len(outcome.Changed) > 0 {
		n.follow()
	}
	return result
}

func (n *simNetwork) follow() {
	encoded, _ := n.machine.Since(ingest.ChannelOf(key), playview.Cursor{})
	change, err := playview.DecodeChange(encoded)
	assert.NoError(n.t, err)
	n.view, _ = change.Merge(nil)
	for _, e := range slices.Concat(n.view.Removed, n.view.Entries) {
		if int(e.Position) != len(n.shown) {
			continue
		}
		var shown simPosition
		if !e.Gap() {
			shown = *n.offers[e.Proof]
		}
		n.shown = append(n.shown, shown)
		n.logLocked("position %d shows %v", e.Position, shown.frames)
	}
}

func (n *simNetwork) gateway(index int) *simGateway {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.gateways[index]
}

// owner returns the gateway that has the uploads, or else this one.
func (n *simNetwork) owner(otherwise int) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.down == 0 {
		_, _ = fmt.Sscanf(n.apply(&pb.Command{Op: &pb.Command_UploadClaim{UploadClaim: new(pb.UploadClaim)}}).Uploads.Owner, "g%d", &otherwise)
	}
	return otherwise
}

// inflict returns once the fault is over. A gateway has one at a time.
func (n *simNetwork) inflict(kind faultKind, index int, lasting time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	g, f := n.gateways[index], &fault{kind, index, time.Now(), time.Now().Add(lasting)}
	if kind != outage && g.fault != nil {
		return
	}
	n.faults = append(n.faults, f)
	n.logLocked("FAULT for %s: g%d %s", lasting, index, kind)
	if kind == outage {
		n.down++
	} else {
		g.fault = f
	}
	if kind == kill {
		g.die()
	}
	n.mu.Unlock()
	if kind == drain {
		ctx, cancel := context.WithTimeout(context.Background(), 12*time.Second)
		_ = g.uploads.Drain(ctx) // As a real one, it stops in any case.
		time.Sleep(lasting)      // It hands on what it holds.
		g.uploads.AwaitAnswers(ctx)
		cancel()
		g.die()
		n.log("g%d has stopped", index)
	}
	exited := time.Now()
	time.Sleep(lasting)
	n.mu.Lock()
	switch f.until = time.Now(); kind {
	case outage:
		if n.down--; n.down == 0 {
			n.beginEpoch()
		}
	case pause:
		g.slept, g.lastSleep, g.fault = g.slept+lasting, f, nil
	case cutFromLedger, cutFromPeers:
		g.fault = nil
	case drain:
		n.faults = append(n.faults, &fault{kill, index, exited, time.Now()})
		n.startGateway(index)
	case kill:
		n.startGateway(index)
	}
}

func (f *fault) overlaps(from, until time.Time) bool {
	return f.from.Before(until) && f.until.After(from)
}

func (n *simNetwork) wasCalm(from, until time.Time) bool {
	return !slices.ContainsFunc(n.faults, func(f *fault) bool { return f.overlaps(from, until) })
}

// A simGateway is one start of a gateway. It is its server's pipeline, playlist groups and peers.
type simGateway struct {
	ingesttest.Lenient
	*simNetwork
	name       string
	clock      uint64
	intake     *ingest.Server
	uploads    *upload.Server
	gapReports *gapreports.Table
	// pushes takes signed segments, and delegated those of ingest processes.
	pushes, delegated http.Handler
	alive             context.Context
	die               context.CancelFunc

	// The network's lock guards the rest.
	fault, lastSleep *fault
	slept            time.Duration
}

func (n *simNetwork) startGateway(index int) {
	g := &simGateway{simNetwork: n, name: fmt.Sprint("g", index), clock: uint64(len(n.started) + 1)}
	g.alive, g.die = context.WithCancel(n.life)
	g.intake = ingest.NewServer(g)
	g.intake.Slept = g.sleptFor
	g.uploads, g.gapReports = upload.New(g.intake, g, g.name, g), gapreports.NewTable(simGroups{g})
	g.pushes, g.delegated = httppush.New(g.intake, g), httppush.NewDelegated(g.intake, g, g)
	n.background.Go(g.relayGapReports)
	n.gateways[index], n.started = g, append(n.started, g)
}

// suffering returns for how long the gateway has had a fault of this kind, and how long that has to go.
func (g *simGateway) suffering(kind faultKind) (since, left time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f := g.fault; f != nil && f.kind == kind {
		return time.Since(f.from), max(time.Until(f.until), time.Millisecond)
	}
	return 0, 0
}

func (g *simGateway) sleptFor() (total, lately time.Duration) {
	asleep, _ := g.suffering(pause)
	g.mu.Lock()
	defer g.mu.Unlock()
	if f := g.lastSleep; f != nil && time.Since(f.until) < time.Second {
		lately = f.until.Sub(f.from)
	}
	return g.slept + asleep, lately + asleep
}

// run stands before all that enters or leaves the gateway. It waits out a pause, and reports false for one that is dead.
func (g *simGateway) run() bool {
	for _, left := g.suffering(pause); left > 0; _, left = g.suffering(pause) {
		time.Sleep(left + g.delay(20*time.Millisecond))
	}
	return g.alive.Err() == nil
}

// serve reports whether a request was answered.
func (g *simGateway) serve(handler http.Handler, w http.ResponseWriter, r *http.Request) bool {
	if !g.run() {
		return false
	}
	r.Body = io.NopCloser(gatedReader{r.Body, g})
	done := make(chan struct{})
	g.background.Go(func() { handler.ServeHTTP(w, r); close(done) })
	select {
	case <-done:
	case <-g.alive.Done():
	}
	return g.run()
}

type gatedReader struct {
	io.Reader
	gateway *simGateway
}

func (r gatedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if !r.gateway.run() {
		return 0, io.ErrUnexpectedEOF
	}
	return n, err
}

func (g *simGateway) Heir(context.Context, string) (name, url string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, other := range g.gateways {
		if other.fault == nil && g.hasHeirs && (g.fault == nil || g.fault.kind != cutFromPeers) {
			return other.name, "http://" + other.name
		}
	}
	return "", ""
}

func (g *simGateway) Forward(name string, r *http.Request) (*http.Response, error) {
	time.Sleep(g.delay(2 * time.Millisecond))
	if !g.run() {
		return nil, io.ErrClosedPipe
	}
	to, w, answered := g.gateway(int(name[1]-'0')), httptest.NewRecorder(), make(chan bool, 1)
	if g.isAlone() || to.isAlone() {
		_, _ = io.Copy(io.Discard, r.Body)
		time.Sleep(forwardSilence)
		return nil, io.ErrNoProgress
	}
	r = r.WithContext(connlimit.WithHandshake(r.Context(), to.connectedSince()))
	g.background.Go(func() {
		// As a socket does, this takes the body though the other gateway is paused. That may read it long after it was given up.
		r.Body = io.NopCloser(gatedReader{r.Body, g})
		if _, paused := to.suffering(pause); paused > 0 {
			content, err := io.ReadAll(r.Body)
			r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(content), iotest.ErrReader(cmp.Or(err, io.EOF))))
		}
		answered <- to.serve(to.uploads.Forwarded, w, r)
	})
	for {
		select {
		case ok := <-answered:
			if !ok || !g.run() {
				return nil, io.ErrUnexpectedEOF
			}
			return w.Result(), nil
		case <-r.Context().Done():
			return nil, r.Context().Err()
		case <-time.After(100 * time.Millisecond):
			if silent, _ := to.suffering(pause); silent >= forwardSilence {
				return nil, io.ErrNoProgress
			}
		}
	}
}

// connectedSince returns the earliest that another gateway's connection to this one can have been made. None outlasts forwardSilence.
func (g *simGateway) connectedSince() time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f := g.lastSleep; f != nil && f.until.Sub(f.from) > forwardSilence {
		return f.until
	}
	return time.Time{}
}

func (g *simGateway) isAlone() bool {
	_, left := g.suffering(cutFromPeers)
	return left > 0
}

func (g *simGateway) reachesLedger() bool {
	_, cut := g.suffering(cutFromLedger)
	g.mu.Lock()
	defer g.mu.Unlock()
	return cut == 0 && g.down == 0
}

// call is playlink's: it outlasts a short outage, and a command whose answer is lost may have taken effect.
func (g *simGateway) call(cmd *pb.Command, about time.Time, applied func(playlist.Result)) (playlist.Result, error) {
	cmd.Clock, cmd.ClockMs = g.clock, g.ms(about)
	for began := time.Now(); g.run() && time.Since(began) < g.callPatience; time.Sleep(50 * time.Millisecond) {
		time.Sleep(g.delay(4 * time.Millisecond))
		if !g.reachesLedger() {
			continue
		}
		g.mu.Lock()
		result := g.apply(cmd)
		if applied != nil && result.Refusal == 0 {
			applied(result)
		}
		g.mu.Unlock()
		time.Sleep(g.delay(4 * time.Millisecond))
		switch {
		case !g.run() || !g.reachesLedger():
		case result.Refusal != 0:
			return result, result.Refusal
		default:
			return result, nil
		}
	}
	return playlist.Result{}, ingest.ErrUnavailable
}

func (g *simGateway) ClaimUploads(_ context.Context, _ string, claim playlist.UploadClaim) (*playlist.Uploads, error) {
	result, err := g.call(&pb.Command{Op: &pb.Command_UploadClaim{UploadClaim: claim.Proto()}}, time.Now(), func(r playlist.Result) {
		if claim.Renew || claim.Displaces != "" {
			g.logLocked("%s claims %+v: %s has epoch %d", g.name, claim, r.Uploads.Owner, r.Uploads.Epoch)
		}
	})
	return result.Uploads, err
}

func (g *simGateway) sentAway() error {
	alone, _ := g.suffering(cutFromPeers)
	if since, _ := g.suffering(cutFromLedger); max(since, alone) >= sentAwayAfter || g.alive.Err() != nil {
		return fmt.Errorf("%w; %w", ingest.ErrUnavailable, ingest.ErrSentAway)
	}
	return nil
}

func (g *simGateway) Authorize(_ context.Context, r ingest.Request) (string, error) {
	g.run()
	return ingest.ChannelOf(r.StreamKey), g.sentAway()
}

func (g *simGateway) Start(_ context.Context, s ingest.Start) (playview.Broadcast, error) {
	result, err := g.call(startCommand(s), s.Came.At, func(r playlist.Result) { g.logLocked("%s starts %+v", g.name, r.Broadcast) })
	return result.Broadcast, err
}

func (g *simGateway) End(_ context.Context, _ string, broadcast uint64, next proof.Position) error {
	_, err := g.call(&pb.Command{Op: &pb.Command_End{End: &pb.End{Broadcast: broadcast, Next: uint64(next)}}}, time.Now(), nil)
	return err
}

func (g *simGateway) AwaitListed(ctx context.Context, _ string, position proof.Position) (*playview.View, error) {
	for ; ctx.Err() == nil && g.run(); time.Sleep(20 * time.Millisecond) {
		reached := g.reachesLedger()
		g.mu.Lock()
		view := g.view
		g.mu.Unlock()
		if reached && (view.Next() > position || view.Ended) {
			return view, nil
		}
	}
	return nil, ingest.ErrUnavailable
}
