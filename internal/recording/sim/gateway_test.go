package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing/iotest"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/gateway/pipeline"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ingest/upload"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording/keptsources"
	recordinglibrary "github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file has a gateway's process, its faults and its links.

// A gateway that is cut off sends its uploaders away after sentAwayAfter. One that is silent for forwardSilence is given up.
const sentAwayAfter, forwardSilence = 3 * time.Second, time.Second

const syncEvery = time.Second / 2

// A host is a gateway's machine.
type host struct {
	*cell
	name string
	// signedURL takes a publisher's requests, and delegatedURL those of an ingest process.
	signedURL, delegatedURL string
	// The world's lock guards it. It may be dead.
	process *gateway
}

// A period is a fault's. It is zero if there has been none.
type period struct{ from, until time.Time }

func (p period) has(t time.Time) bool { return !t.Before(p.from) && t.Before(p.until) }

// A gateway is one start of one. It is its intake's pipeline, peers and other cells.
type gateway struct {
	ingesttest.Lenient
	*host
	clock             uint64
	alive             context.Context
	die               context.CancelFunc
	registry          *registry.Registry
	keeper            *pipeline.SourceKeeper
	intake            *ingest.Server
	uploads           *upload.Server
	gapReports        *gapreports.Table
	signed, delegated http.Handler

	// The world's lock guards the rest. slept is from before the last pause.
	paused, cutOff period
	slept          time.Duration
	nextInCell     int
}

func (c *cell) addGateway() {
	h := &host{cell: c, name: fmt.Sprintf("gateway-%d-%d", c.number, len(c.gateways))}
	c.gateways = append(c.gateways, h)
	h.start()
	serve := func(handler func(*gateway) http.Handler) string {
		return "http://" + simnet.Serve(c.t, func(w http.ResponseWriter, r *http.Request) {
			g := h.gateway()
			if g.run() && g.hearsSenders() {
				handler(g).ServeHTTP(gatedWriter{w, g}, r)
			}
			if !g.run() || !g.hearsSenders() {
				panic(http.ErrAbortHandler)
			}
		})
	}
	h.signedURL, h.delegatedURL = serve(func(g *gateway) http.Handler { return g.signed }), serve(func(g *gateway) http.Handler { return g.delegated })
}

func (h *host) gateway() *gateway { return read(h.world, &h.process) }

func (h *host) start() {
	g := &gateway{host: h}
	g.alive, g.die = context.WithCancel(h.ctx)
	h.with(func() { g.clock = uint64(len(h.clocks) + 1); h.clocks = append(h.clocks, g.clock) })
	g.registry = registry.New(g, 1<<20)
	g.registry.SetCell(h.number, h.Date)
	g.registry.Keep(channelName)
	readLedger := func() { _, _ = g.registry.Sync(g.alive) } // It fails in an outage.
	readLedger()
	transport := new(http.Transport)
	transport.RegisterProtocol("https", toRecorders{h.world, func() bool { return g.run() && !g.isCutOff() }})
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	recorders := &keptsources.Client{Library: &recordinglibrary.Client{Transport: transport, Recorders: g.listRecorders}}
	g.keeper = pipeline.NewSourceKeeper(&pipeline.Pipeline{
		Network: &identity.Network{Key: network, Engine: "builtin"}, Incarnation: identity.Issue(signers.Network, proof.RoleRun, h.name),
		Registry: g.registry, Store: new(segmentstore.Store),
	}, ledgerView{}, recorders)
	g.intake = ingest.NewServer(g)
	g.intake.Slept, g.intake.Keeper = g.sleptFor, g
	g.uploads, g.gapReports = upload.New(g.intake, g, h.name, g), gapreports.NewTable(groups{g})
	g.uploads.Cells = g
	g.signed, g.delegated = httppush.New(g.intake, g), httppush.NewDelegated(g.intake, g, g)
	context.AfterFunc(g.alive, func() { _ = g.uploads.Drain(g.alive) }) // It only ends its goroutines.
	h.tasks.Go(func() { recorders.Run(g.alive) })
	h.tasks.Go(func() {
		pace.Repeat(g.alive, syncEvery, func() {
			readLedger()
			g.intake.StopBroadcasts(func(string) error { return g.sentAway() })
		})
	})
	set(h.world, &h.process, g)
}

// ledgerView has the true date. A gateway's calendar has tests of its own.
type ledgerView struct{}

func (ledgerView) Date() time.Time { return time.Now() }

func (ledgerView) ActiveVersion() uint32 { return version.Newest }

func (g *gateway) Sync(_ context.Context, r *v1.SyncRequest) (*v1.SyncResponse, error) {
	if !g.run() || g.isCutOff() || read(g.world, &g.moneyDown) {
		return nil, errDown
	}
	return g.money.Sync(r)
}

func (g *gateway) listRecorders(context.Context) ([]*v1.Recorder, error) {
	if node := read(g.world, &g.roster); node != nil && g.run() && !g.isCutOff() && len(node.Recorders()) >= len(g.recorders) {
		return node.Recorders(), nil
	}
	return nil, errDown
}

func (g *gateway) KeepTerms(channel string) string { return g.keeper.KeepTerms(channel) }

func (g *gateway) WasSender(s *ingest.KeptSource) bool { return g.keeper.WasSender(s) }

// KeepSource sends those of another cell's channel there.
func (g *gateway) KeepSource(ctx context.Context, s ingest.KeptSource) (err error) {
	taker := g
	if number, elsewhere := g.registry.Elsewhere(channelName); elsewhere {
		taker = pick(g.world, g.cells[number].gateways...).gateway()
	}
	switch {
	case !g.run() || g.isCutOff() || g.isPartedFrom(taker) || !taker.run():
		err = errDown
	case taker.cell == g.cell:
		err = taker.keeper.KeepSource(ctx, s)
	case taker.IsElsewhere(ctx, channelName):
		err = errDown
	default:
		err = taker.intake.KeepForAnother(ctx, s)
	}
	if !errors.Is(err, ingest.ErrUnavailable) && !errors.Is(err, errDown) {
		g.trace("%s keeps %s at %d of broadcast %d, allowed at %.1f: %v",
			g.name, g.describe(s.Data, s.Source.Frames), s.Source.Position, s.Source.Broadcast, g.seconds(s.Allowed), err)
	}
	return err
}

func (g *gateway) sleptFor() (total, lately time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	last := min(time.Since(g.paused.from), g.paused.until.Sub(g.paused.from))
	if time.Since(g.paused.until) < time.Second {
		lately = last
	}
	return g.slept + last, lately
}

func (g *gateway) pause(length time.Duration) {
	g.with(func() {
		g.slept, g.paused = g.slept+g.paused.until.Sub(g.paused.from), period{time.Now(), time.Now().Add(length)}
	})
	time.Sleep(length)
}

func (g *gateway) isPaused() bool { return read(g.world, &g.paused).has(time.Now()) }

func (g *gateway) isCutOff() bool { return read(g.world, &g.cutOff).has(time.Now()) }

func (g *gateway) isPartedFrom(other *gateway) bool {
	return g.cell != other.cell && read(g.world, &g.cellsParted)
}

func (g *gateway) hearsSenders() bool { return !read(g.world, &g.sendersCutOff) }

// run stands before all that enters or leaves the gateway. It waits out a pause, and reports false for one that is dead.
func (g *gateway) run() bool {
	for g.isPaused() {
		time.Sleep(time.Until(read(g.world, &g.paused).until))
		g.hop()
	}
	return g.alive.Err() == nil
}

func (g *gateway) sentAway() error {
	if cut := read(g.world, &g.cutOff); cut.has(time.Now()) && time.Since(cut.from) >= sentAwayAfter || g.alive.Err() != nil {
		return fmt.Errorf("%w; %w", ingest.ErrUnavailable, ingest.ErrSentAway)
	}
	return nil
}

// serve reports whether a request was answered.
func (g *gateway) serve(handler http.Handler, w http.ResponseWriter, r *http.Request) bool {
	if !g.run() {
		return false
	}
	r.Body = io.NopCloser(gatedReader{r.Body, g})
	done := make(chan struct{})
	g.tasks.Go(func() { handler.ServeHTTP(w, r); close(done) })
	select {
	case <-done:
	case <-g.alive.Done():
	}
	return g.run()
}

type gatedReader struct {
	io.Reader
	gateway *gateway
}

func (r gatedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if !r.gateway.run() {
		return 0, io.ErrUnexpectedEOF
	}
	return n, err
}

// A gatedWriter gives no sign of life while its gateway is paused or dead.
type gatedWriter struct {
	http.ResponseWriter
	gateway *gateway
}

func (w gatedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w gatedWriter) WriteHeader(status int) {
	if status >= http.StatusOK || !w.gateway.isPaused() && w.gateway.alive.Err() == nil {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (g *gateway) Heir(context.Context, string) (name, url string) {
	for _, h := range g.gateways {
		if other := h.gateway(); other != g && !g.isCutOff() && !other.isCutOff() && !other.isPaused() && other.alive.Err() == nil {
			return h.name, "http://" + h.name
		}
	}
	return "", ""
}

func (g *gateway) Forward(name string, r *http.Request) (*http.Response, error) {
	i := slices.IndexFunc(g.gateways, func(h *host) bool { return h.name == name })
	if i < 0 {
		return nil, errDown
	}
	return g.forward(g.gateways[i].gateway(), r)
}

func (g *gateway) forward(to *gateway, r *http.Request) (*http.Response, error) {
	if g.hop(); !g.run() {
		return nil, errDown
	}
	if g.isCutOff() || to.isCutOff() || g.isPartedFrom(to) {
		_, _ = io.Copy(io.Discard, r.Body)
		time.Sleep(forwardSilence)
		return nil, errDown
	}
	w, answered := httptest.NewRecorder(), make(chan bool, 1)
	g.tasks.Go(func() {
		// As a socket does, this takes the body though the other gateway is paused. That may read it long after it was given up.
		if r.Body = io.NopCloser(gatedReader{r.Body, g}); to.isPaused() {
			content, err := io.ReadAll(r.Body)
			r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(content), iotest.ErrReader(cmp.Or(err, io.EOF))))
		}
		answered <- to.serve(to.uploads.Forwarded, w, r)
	})
	for silent := time.Duration(0); silent < forwardSilence; {
		select {
		case ok := <-answered:
			if !ok || !g.run() || g.isCutOff() || to.isCutOff() {
				return nil, errDown
			}
			return w.Result(), nil
		case <-r.Context().Done():
			return nil, r.Context().Err()
		case <-time.After(forwardSilence / 4):
			if silent += forwardSilence / 4; !to.isPaused() && !to.isCutOff() && !g.isCutOff() {
				silent = 0
			}
		}
	}
	return nil, errDown
}

func (g *gateway) FindUploads(ctx context.Context, key string) (string, error) {
	switch {
	case !g.IsElsewhere(ctx, channelName):
		return "", nil
	case !g.opens(key):
		return "", ingest.ErrUnauthorized
	}
	return channelName, nil
}

func (g *gateway) IsElsewhere(context.Context, string) bool {
	_, elsewhere := g.registry.Elsewhere(channelName)
	return elsewhere
}

func (g *gateway) ForwardUpload(_ string, r *http.Request) (*http.Response, error) {
	number, _ := g.registry.Elsewhere(channelName)
	hosts := g.cells[number].gateways
	answer, err := g.forward(hosts[read(g.world, &g.nextInCell)%len(hosts)].gateway(), r)
	if err != nil || answer.StatusCode == http.StatusMisdirectedRequest {
		g.with(func() { g.nextInCell++ })
	}
	return answer, err
}
