package sim

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	recordingv1 "github.com/tombola-live/tombola/api/tombola/recording/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/recorder"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/keptsources"
	"github.com/tombola-live/tombola/proof"
)

const storeLocation = "the store"

// A recorderHost is a machine with a disk.
type recorderHost struct {
	*world
	id   *identity.Identity
	disk string
	// The world's lock guards these. process is nil while none runs.
	cell    *cell
	process *recorderProcess
}

func (c *cell) addRecorder() {
	name := fmt.Sprintf("recorder-%d-%d", c.number, len(c.recorders))
	h := &recorderHost{world: c.world, cell: c, id: identity.Issue(signers.Network, proof.RoleRecorder, name), disk: filepath.Join(c.t.TempDir(), "disk")}
	c.recorders = append(c.recorders, h)
	h.start()
}

func (h *recorderHost) name() string { return h.id.Certificate.Name }

// A recorderProcess reaches the world only while it is alive.
type recorderProcess struct {
	*recorder.Recorder
	host    *recorderHost
	cell    *cell
	alive   context.Context
	stop    func()
	keeper  *keptsources.Keeper
	sources http.Handler
	// peers is from the last feed. The world's lock guards it.
	peers []*v1.Recorder
}

func (h *recorderHost) start() {
	if read(h.world, &h.process) != nil {
		return
	}
	ctx, cancel := context.WithCancel(h.ctx)
	var tasks sync.WaitGroup
	p := &recorderProcess{host: h, cell: read(h.world, &h.cell), alive: ctx, stop: func() { cancel(); tasks.Wait() }}
	store := h.openStore(ctx)
	claim := &recorder.StoreClaim{Store: store, Network: network, Location: storeLocation, File: filepath.Join(h.disk, "store.json")}
	var err error
	p.Recorder, err = recorder.New(recorder.Parts{
		Network: network, Identity: h.id, Store: store, Gateways: p, Events: p, Peer: p.peer, IsElsewhere: p.isElsewhere, Ledger: library{h.world},
		Spool: filepath.Join(h.disk, "spool"), Index: filepath.Join(h.disk, "index"), MemoryBytes: 64 << 20,
	})
	must(err)
	store.Date = p.LedgerDate
	p.keeper, err = keptsources.Open(keptsources.Config{
		Network: network, Identity: h.id, Store: store, Ledger: library{h.world}, Recorder: p.Recorder, Dir: h.sourcesDir(), DiskBytes: 1 << 30, MemoryBytes: 8 << 20,
	})
	must(err)
	p.sources = p.keeper.Handler(func(*http.Request) proof.Role { return proof.RoleRecorder })
	follower := &recorder.Follower{
		Recorder: p.Recorder, LinkAddress: h.name(), Store: claim, Nodes: func() []string { return []string{"node"} }, Call: p.follow,
		Fed: func(feed *v1.Feed) { set(h.world, &p.peers, feed.Recorders) },
	}
	copier := &keptsources.Copier{
		Keeper: p.keeper, Transport: toRecorders{h.world, func() bool { return ctx.Err() == nil }}, Name: h.name(), File: filepath.Join(h.disk, "recorders"),
		Recorders: func() []*v1.Recorder { return read(h.world, &p.peers) },
	}
	for _, loop := range []func(context.Context){p.Run, p.keeper.Run, copier.Run, func(ctx context.Context) { _ = follower.Run(ctx) }} {
		tasks.Go(func() { loop(ctx) })
	}
	set(h.world, &h.process, p)
}

func (h *recorderHost) sourcesDir() string { return filepath.Join(h.disk, "kept-sources") }

// kill leaves the disk as it is, without what a recorder writes when it is stopped.
func (h *recorderHost) kill() {
	p := read(h.world, &h.process)
	if p == nil {
		return
	}
	set(h.world, &h.process, nil)
	_ = os.Rename(h.disk, h.disk+".kept")
	p.stop()
	must(os.RemoveAll(h.disk))
	_ = os.Rename(h.disk+".kept", h.disk)
}

func (h *recorderHost) loseDisk() {
	h.kill()
	must(os.RemoveAll(h.disk))
}

// video returns the files that wait on its disk.
func (h *recorderHost) video() []string {
	sources, _ := filepath.Glob(filepath.Join(h.sourcesDir(), "*"))
	segments, _ := filepath.Glob(filepath.Join(h.disk, "spool", "*"))
	return append(sources, segments...)
}

func (w *world) videoOnDisks() (files []string) {
	for _, h := range w.allRecorders() {
		for _, file := range h.video() {
			files = append(files, h.name()+": "+filepath.Base(file))
		}
	}
	return files
}

func (w *world) allRecorders() (all []*recorderHost) {
	for _, c := range w.cells {
		all = append(all, c.recorders...)
	}
	return all
}

// recorderNamed returns nil unless it runs.
func (w *world) recorderNamed(name string) *recorderProcess {
	all := w.allRecorders()
	return read(w, &all[slices.IndexFunc(all, func(h *recorderHost) bool { return h.name() == name })].process)
}

func (p *recorderProcess) follow(_ context.Context, _ string, request *v1.FollowRequest) (*v1.FollowResponse, error) {
	w, c, name := p.host.world, p.cell, p.host.name()
	p.keeper.Describe(request.Recorder)
	w.hop()
	node := read(w, &c.roster)
	if node == nil || p.alive.Err() != nil {
		return nil, errDown
	}
	reply := &v1.FollowResponse{Node: "node", Leading: true, Members: []*v1.Member{{Name: "node", Address: "node"}}}
	w.with(func() { reply.Clock = uint64(c.machine.Now()) })
	err := node.Hear(name, request, &moneyv1.RecordingStore{Id: w.store.label.ID, Locations: []string{storeLocation}})
	if reply.Silent = roster.Silent(node.Recorders()); err == nil {
		node.TellPresent(name, reply)
	}
	if err == nil && request.WantsFeed {
		reply.Feed, err = node.Feed(name, request.Takedowns, w.money, c)
	}
	return reply, err
}

func (p *recorderProcess) isElsewhere(context.Context, recording.Channel) (bool, error) {
	if w := p.host.world; !read(w, &w.moneyDown) {
		return w.home() != p.cell, nil
	}
	return false, errDown
}

func (p *recorderProcess) Fetch(_ context.Context, _ string, _ *playview.Entry, hash proof.Hash) (data []byte, err error) {
	w := p.host.world
	w.hop()
	if w.with(func() { data = w.blobs[hash] }); data == nil {
		return nil, segmentstore.ErrNotFound
	}
	return data, p.alive.Err()
}

func (p *recorderProcess) Ready(context.Context, recording.Channel, string) error { return nil }

func (p *recorderProcess) Gap(context.Context, recording.Channel, string, uint32, uint32) error {
	return nil
}

func (p *recorderProcess) Withdrawn(context.Context, string, playview.WrongOutput) error { return nil }

func (p *recorderProcess) TakenDown(_ context.Context, r *v1.CommitTakedownsRequest) error {
	w := p.host.world
	if read(w, &w.moneyDown) {
		return errDown
	}
	w.commit(nil, &moneyv1.Command{Change: &moneyv1.Command_CommitTakedowns{CommitTakedowns: r}})
	return nil
}

// A peerLink implements recorder.Peer.
type peerLink struct {
	from *recorderProcess
	to   string
}

func (p *recorderProcess) peer(other *v1.Recorder) recorder.Peer { return peerLink{p, other.Name} }

func over[Request any](
	ctx context.Context, l peerLink, method func(*recorder.Recorder, context.Context, Request) (*recordingv1.Copy, error), request Request,
) (*recordingv1.Copy, error) {
	l.from.host.hop()
	if to := l.from.host.recorderNamed(l.to); to != nil && l.from.alive.Err() == nil {
		return method(to.Recorder, ctx, request)
	}
	return nil, errDown
}

func (l peerLink) GetTip(ctx context.Context, r *recordingv1.GetTipRequest) (*recordingv1.Copy, error) {
	return over(ctx, l, (*recorder.Recorder).GetTip, r)
}

func (l peerLink) GetPage(ctx context.Context, r *recordingv1.GetPageRequest) (*recordingv1.Copy, error) {
	return over(ctx, l, (*recorder.Recorder).GetPage, r)
}

func (l peerLink) GetSegment(ctx context.Context, r *recordingv1.GetSegmentRequest) (*recordingv1.Copy, error) {
	return over(ctx, l, (*recorder.Recorder).GetSegment, r)
}

// toRecorders takes a process's requests to the keepers, for as long as it may send.
type toRecorders struct {
	*world
	maySend func() bool
}

func (l toRecorders) RoundTrip(r *http.Request) (*http.Response, error) {
	l.hop()
	to := l.recorderNamed(r.URL.Host)
	if !l.maySend() || to == nil {
		time.Sleep(10 * time.Millisecond)
		return nil, errDown
	}
	answer := httptest.NewRecorder()
	to.sources.ServeHTTP(answer, r)
	return answer.Result(), cmp.Or(to.alive.Err(), r.Context().Err())
}
