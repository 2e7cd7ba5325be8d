package restreamer

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/slate"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/restream"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	channel                        = "news"
	framesPerSegment, framesPerGOP = 50, 75
	frameTicks                     = 40 * mpegts.TicksPerMs
	tickEvery                      = 100 * time.Millisecond
)

// A world is one channel, its playlist group with real leases, and the services that it is sent to. It runs on a simulated clock.
type world struct {
	t *testing.T

	mu        sync.Mutex
	view      playview.View
	changed   chan struct{}
	blobs     map[proof.Hash][]byte
	restreams []*v1.Restream
	roster    playlist.Roster
	machine   *playlist.Machine
	services  map[string]*service
	events    []string
	// frame is the number of the encoder's next, and zero that of the one whose timestamp is 0.
	frame, zero int
	listedAt    []time.Time
	// lent counts the loans of each blob. One that has none goes keptFor after it was listed.
	lent     map[proof.Hash]int
	heldFrom map[proof.Hash]time.Time
	keptFor  time.Duration
	// ledgerDown stops the group's clock, and all of its answers.
	ledgerDown bool
	epoch      uint64
	elapsed    time.Duration
}

func newWorld(t *testing.T, hosts ...string) *world {
	w := &world{t: t, changed: make(chan struct{}), blobs: map[proof.Hash][]byte{}, services: map[string]*service{}, machine: playlist.NewMachine()}
	w.lent, w.heldFrom, w.keptFor = map[proof.Hash]int{}, map[proof.Hash]time.Time{}, time.Minute
	w.beginEpoch()
	w.elapsed = time.Minute
	w.tick()
	go pace.Repeat(t.Context(), tickEvery, func() { w.with(w.tick) })
	for _, host := range hosts {
		w.add(host)
	}
	return w
}

func (w *world) beginEpoch() {
	w.epoch, w.elapsed = w.epoch+1, 0
	w.machine.Apply(&pb.Batch{Begins: true, Epoch: w.epoch})
}

func (w *world) tick() {
	if !w.ledgerDown {
		w.elapsed += tickEvery
		w.machine.Apply(&pb.Batch{Epoch: w.epoch, Elapsed: uint64(w.elapsed.Milliseconds())})
	}
}

func (w *world) with(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *world) add(host string) {
	w.with(func() {
		w.services[host] = new(service)
		w.restreams = append(w.restreams, &v1.Restream{Id: host, Url: "rtmp://" + host + "/live/key"})
	})
}

// broadcast has a gateway list so many segments, in real time.
func (w *world) broadcast(at *gateway, segments int) {
	for range segments {
		time.Sleep(2 * time.Second)
		w.burst(at, 1)
	}
}

// burst has it list them all at once.
func (w *world) burst(at *gateway, segments int) {
	for range segments {
		var position proof.Position
		w.with(func() { position = w.view.Next(); w.list() })
		at.Listed(channel, position)
	}
}

// list adds a source that begins at its keyframe, as the segmenter's do. Each picture ends with its number.
func (w *world) list() {
	var video, audio []mpegts.Frame
	stamp := func(n int) mpegts.Time { return mpegts.Time((n - w.zero) * frameTicks) }
	key := w.frame - (w.frame-w.zero)%framesPerGOP
	for n := key; n < w.frame+framesPerSegment; n++ {
		data := binary.BigEndian.AppendUint32(h26x.BlackKeyframe(), uint32(n))
		video = append(video, mpegts.Frame{PTS: stamp(n), DTS: stamp(n), Key: (n-w.zero)%framesPerGOP == 0, Data: data})
		if n >= w.frame && n%2 == 0 {
			audio = append(audio, mpegts.Frame{PTS: stamp(n), DTS: stamp(n), Data: slices.Repeat(aac.SilenceLike(slate.UsualSound), 2)})
		}
	}
	data := mpegts.Write(mpegts.H264, video, audio)
	source := proof.Source{Channel: channel, Hash: proof.Sum(data), DurationMs: 2000, Broadcast: uint64(w.zero + 1), FrameRate: 25000, LeadIn: uint32(w.frame - key), Frames: framesPerSegment}
	sealed := canon.Marshal(&proof.Proof{Source: source})
	w.blobs[source.Hash], w.blobs[proof.Sum(sealed)] = data, sealed
	w.heldFrom[source.Hash], w.heldFrom[proof.Sum(sealed)] = time.Now(), time.Now()
	entry := playview.Entry{Position: w.view.Next(), DurationMs: 2000}
	entry.Proof, entry.Renditions = proof.Sum(sealed), make([]playview.Rendition, 1)
	w.view.Entries, w.view.Ended = append(w.view.Entries, entry), false
	w.frame, w.listedAt = w.frame+framesPerSegment, append(w.listedAt, time.Now())
}

func (w *world) end() {
	w.with(func() { w.view.Ended = true })
	time.Sleep(10 * time.Second)
}

func (w *world) told(host string) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	var all []string
	for _, event := range w.events {
		if rest, ok := strings.CutPrefix(event, host+" "); ok {
			all = append(all, rest)
		}
	}
	return strings.Join(all, ", ")
}

// A gateway is a Restreamer, and its view of the world.
type gateway struct {
	*world
	Listed func(string, proof.Position)
	kill   func()
	// These are guarded by the world's lock.
	cutOff, draining bool
}

var creation = playview.Creation{Account: "acme", ID: 7}

func (*gateway) Creation(string) playview.Creation { return creation }

func (w *world) startGateway() *gateway {
	g := &gateway{world: w}
	r := New(Config{
		Playlists: g, Store: g, Registry: g,
		Draining: func() bool { w.mu.Lock(); defer w.mu.Unlock(); return g.draining },
		CutOff:   func(string) bool { w.mu.Lock(); defer w.mu.Unlock(); return g.cutOff },
		Announce: func(_ string, of playview.Creation, id string, state restream.State, cause restream.Cause) {
			if of != creation {
				w.t.Errorf("an event of %v", of)
			}
			w.with(func() { w.events = append(w.events, strings.TrimSpace(id+" "+string(state)+" "+string(cause))) })
		},
	})
	r.connect = func(_ context.Context, target restream.Target, _ tracks) (connection, error) {
		return w.service(target.Host).accept()
	}
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	running.Go(func() { r.Run(ctx) })
	g.Listed, g.kill = r.Listed, func() { cancel(); running.Wait() }
	w.t.Cleanup(g.kill)
	return g
}

func (w *world) service(host string) *service {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.services[host]
}

func (g *gateway) Read(ctx context.Context, _ string, wait *proof.Position) (*playview.View, error) {
	for ctx.Err() == nil {
		g.mu.Lock()
		view, changed, cutOff := g.view, g.changed, g.cutOff || g.ledgerDown
		g.mu.Unlock()
		if !cutOff && (wait == nil || view.Ended || view.Next() > *wait) {
			return &view, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (g *gateway) LeaseRestreams(_ context.Context, leases []*pb.RestreamLease) []*pb.RestreamLease {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.cutOff || g.ledgerDown {
		return nil
	}
	return g.roster.LeaseRestreams(time.Now(), g.machine, leases)
}

func (g *gateway) LendEntry(_ context.Context, _ string, _ *playview.Entry, hash proof.Hash, _ func()) ([][]byte, func(), error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.blobs[hash] == nil || g.lent[hash] == 0 && time.Since(g.heldFrom[hash]) > g.keptFor {
		return nil, nil, segmentstore.ErrNotFound
	}
	g.lent[hash]++
	return [][]byte{g.blobs[hash]}, func() { g.with(func() { g.lent[hash]-- }) }, nil
}

func (g *gateway) Restreams(string) []*v1.Restream {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.restreams
}

func (*gateway) Want(string) func() { return func() {} }
func (*gateway) Covers(string) bool { return true }

// A service takes connections, and notes what they bring.
type service struct {
	mu sync.Mutex
	// refusal, if set, fails each connection. Each picture takes perPicture to write.
	refusal    error
	perPicture time.Duration
	sessions   []*session
}

type session struct {
	service          *service
	pictures         []int
	came             []time.Time
	stamps           []mpegts.Ticks
	sounds           int
	closed, finished bool
}

func (s *service) with(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *service) accept() (connection, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refusal != nil {
		return nil, s.refusal
	} else if slices.ContainsFunc(s.sessions, func(c *session) bool { return !c.closed }) {
		return nil, restream.Refused // As most services refuse a second encoder.
	}
	s.sessions = append(s.sessions, &session{service: s})
	return s.sessions[len(s.sessions)-1], nil
}

// seen returns copies of its sessions.
func (s *service) seen() (all []session) {
	s.with(func() {
		for _, one := range s.sessions {
			all = append(all, *one)
		}
	})
	return all
}

func (c *session) write(f frame) error {
	var takes time.Duration
	c.service.with(func() {
		if c.closed {
			return
		} else if !f.video {
			c.sounds++
			return
		}
		c.pictures = append(c.pictures, int(binary.BigEndian.Uint32(f.data[len(f.data)-4:])))
		c.came, c.stamps, takes = append(c.came, time.Now()), append(c.stamps, f.dts), c.service.perPicture
	})
	time.Sleep(takes)
	return nil
}

func (c *session) flush() error { return nil }
func (c *session) finish()      { c.service.with(func() { c.finished = true }) }
func (c *session) abort()       { c.service.with(func() { c.closed = true }) }

func (c *session) lost() (closed bool) {
	c.service.with(func() { closed = c.closed })
	return closed
}

func numbers(from, to int) (all []int) {
	for n := from; n < to; n++ {
		all = append(all, n)
	}
	return all
}
