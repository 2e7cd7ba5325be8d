package recorder_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	recordingv1 "github.com/tombola-live/tombola/api/tombola/recording/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/ledger/takedowns"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recorder"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A world has real recorders and rosters, on a simulated clock. Its playlists, gateways and store are stand-ins, which forget
// a segment when the real ones would.
type world struct {
	t       *testing.T
	network *proof.Signer
	store   *flakyStore
	nodes   []*node

	mu sync.Mutex
	// The groups' clock is the time since born. It stands at stopped while the ledger is down.
	born          time.Time
	stopped       playview.Time
	epoch         uint64
	earlierEpochs []uint64
	channels      map[string]*channel
	// runs has each recorder's newest process, which may have ended.
	runs map[string]*run
	// rosters has nil for a ledger node that is down.
	rosters      [3]*roster.Roster
	leader       int
	gatewaysDown bool
	// elsewhere says that every channel is another cell's.
	elsewhere atomic.Bool
	// moving says that every channel is to leave, and deleted that every one is deleted.
	moving, deleted atomic.Bool
	// beforeFinalize keeps the version of the release before active.
	beforeFinalize atomic.Bool
	// noRecordingLog is as before version 7.
	noRecordingLog bool
	takedowns      takedowns.Log
	// keptSince, if set, is the listing time from which playlists and gateways keep segments for recorders. Otherwise they have no room to.
	keptSince     playview.Time
	fetches       int
	leaderEntries int
	ready         map[string]int
	gaps          map[string][]int
	deletions     map[recording.Ref]deletion
}

const (
	window    = 13_500
	keptMs    = 2*window + 2500
	segmentMs = 2000
	// memoryBytes lets a recorder hold about a hundred segments.
	memoryBytes = 12_000
)

var ladder = []proof.Profile{{Name: "720p", Height: 720}, {Name: "360p", Height: 360}}

type channel struct {
	settings *v1.RecordingSettings
	log      *playlistv1.RecordingLog
	private  bool
	// ladder and codecs are the broadcast's. late names a rung that is left out of its listings.
	ladder       []proof.Profile
	codecs, late string
	// These are for the next broadcast.
	nextLadder []proof.Profile
	nextCodecs string
	// playlist has this epoch's entries, and history those of all epochs that should be recorded.
	playlist       []playview.Entry
	history        []listing
	withdrawals    []*playlistv1.Withdrawal
	broadcast      uint64
	broadcastStart proof.Position
	blobs          map[proof.Hash][]byte
	// lateWithdrawals are fed though their entries are forgotten.
	lateWithdrawals []*playlistv1.Withdrawal
}

type listing struct {
	recording.Cursor
	entry playview.Entry
}

func newWorld(t *testing.T, recorders int) *world {
	network := proof.NewSigner()
	w := &world{
		t: t, network: network, store: newFlakyStore(network.Key()), born: time.Now().Add(-time.Hour),
		channels: map[string]*channel{}, runs: map[string]*run{}, ready: map[string]int{}, gaps: map[string][]int{},
		deletions: map[recording.Ref]deletion{},
	}
	w.startLedger()
	for i := range recorders {
		w.addRecorder(fmt.Sprint("recorder-", i+1))
	}
	t.Cleanup(func() {
		for _, n := range w.nodes {
			n.kill()
		}
		time.Sleep(2 * time.Minute)
	})
	time.Sleep(3 * time.Second)
	return w
}

func (w *world) addRecorder(name string) {
	n := &node{w: w, id: identity.Issue(w.network, proof.RoleRecorder, name), disk: filepath.Join(w.t.TempDir(), "disk")}
	w.nodes = append(w.nodes, n)
	n.start()
}

func (w *world) with(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) clock() playview.Time {
	if w.stopped != 0 {
		return w.stopped
	}
	return playview.Time(time.Since(w.born).Milliseconds())
}

func (w *world) stopLedger() {
	w.with(func() { w.stopped, w.rosters = w.clock(), [3]*roster.Roster{} })
}

func (w *world) startLedger() {
	w.with(func() {
		w.born, w.stopped = time.Now().Add(-time.Duration(w.clock())*time.Millisecond), 0
		w.rosters = [3]*roster.Roster{roster.New(), roster.New(), roster.New()}
	})
}

// restore takes a stopped ledger back by that long. The gateways start afresh.
func (w *world) restore(back time.Duration) {
	w.with(func() {
		w.earlierEpochs = append(w.earlierEpochs, w.epoch)
		w.epoch, w.stopped = uint64(time.Now().UnixMilli()), w.stopped-playview.Time(back.Milliseconds())
		for _, c := range w.channels {
			for len(c.playlist) > 0 && c.playlist[len(c.playlist)-1].Until-window > w.stopped {
				c.playlist = c.playlist[:len(c.playlist)-1]
			}
			clear(c.blobs)
			c.log = nil
		}
	})
}

// channel needs w.mu.
func (w *world) channel(name string) *channel {
	if w.channels[name] == nil {
		w.channels[name] = &channel{
			settings: &v1.RecordingSettings{Automatic: new(true), SinceUnixMs: 1}, blobs: map[proof.Hash][]byte{},
			ladder: ladder, nextLadder: ladder, codecs: withSound, nextCodecs: withSound,
		}
		w.logSettings(w.channels[name])
	}
	return w.channels[name]
}

func (w *world) setRecording(name string, on bool) {
	w.with(func() {
		s := proto.CloneOf(w.channel(name).settings)
		if s.Automatic = &on; on {
			s.SinceUnixMs = w.Date()
		} else {
			s.EarlierSinceUnixMs, s.EarlierUntilUnixMs = s.SinceUnixMs, w.Date()
		}
		w.channel(name).settings = s
		w.logSettings(w.channel(name))
	})
}

func (w *world) logSettings(c *channel) {
	order := playlist.RecordingOrder{On: c.settings.GetAutomatic(), Renditions: strings.Join(c.settings.Renditions.GetNames(), " ")}
	c.log = order.AddTo(c.log, proof.Position(len(c.playlist)), w.clock())
}

// broadcast lists a segment every two seconds for that long, while the ledger is up. Every seventeenth is a gap.
func (w *world) broadcast(name string, length time.Duration) {
	w.with(func() {
		c := w.channel(name)
		c.broadcast, c.broadcastStart = max(c.broadcast+1, w.epoch), proof.Position(len(c.playlist))
		c.ladder, c.codecs = c.nextLadder, c.nextCodecs
	})
	for range length / (segmentMs * time.Millisecond) {
		time.Sleep(segmentMs * time.Millisecond)
		w.with(func() {
			if w.stopped == 0 {
				w.list(name)
			}
		})
	}
}

func (w *world) list(name string) {
	c := w.channel(name)
	e := playview.Entry{Position: proof.Position(len(c.playlist)), DurationMs: segmentMs, Until: w.clock() + window, Private: c.private}
	e.Time, e.Discontinuity = uint64(w.Date()), e.Position == c.broadcastStart && e.Position > 0
	blob := func(kind string) (proof.Hash, uint32) {
		data := fmt.Appendf(nil, "%s of %s at %d in epoch %d", kind, name, e.Position, w.epoch)
		c.blobs[proof.Sum(data)] = data
		return proof.Sum(data), uint32(len(data))
	}
	if e.Position%17 != 16 {
		e.Proof, _ = blob("proof")
		for _, rung := range c.ladder {
			if rung.Name == c.late {
				continue
			}
			hash, size := blob(rung.Name)
			id := playview.ResultIDOf(&proof.Receipt{Output: hash})
			e.Renditions = append(e.Renditions, playview.Rendition{
				Name: rung.Name, Hash: hash, Bytes: size, Width: rung.Height, Height: rung.Height, Codecs: c.codecs, ResultID: id, PartResultIDs: string(partOf(id)),
			})
		}
	}
	if c.playlist = append(c.playlist, e); c.settings.GetAutomatic() {
		c.history = append(c.history, listing{recording.Cursor{RestoreEpoch: w.epoch, Position: e.Position}, e})
	}
}

// kept returns the entries that a playlist still knows.
func (w *world) kept(c *channel) []playview.Entry {
	now := w.clock()
	return c.playlist[sort.Search(len(c.playlist), func(i int) bool {
		return c.playlist[i].Until.Add(playview.Afterlife) > now || w.keeps(&c.playlist[i])
	}):]
}

func (w *world) keeps(e *playview.Entry) bool {
	return w.keptSince != 0 && e.Until-window >= w.keptSince
}

func (w *world) Active() (names []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name, c := range w.channels {
		if len(w.kept(c)) > 0 || len(c.lateWithdrawals) > 0 {
			names = append(names, name)
		}
	}
	return names
}

func (c *channel) heard() playview.Time {
	if len(c.playlist) == 0 {
		return 0
	}
	return c.playlist[len(c.playlist)-1].Until - window
}

func (w *world) Heard(within time.Duration) (names []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name, c := range w.channels {
		if len(w.kept(c)) == 0 && c.heard().Add(within) > w.clock() {
			names = append(names, name)
		}
	}
	return names
}

func (w *world) Feed(name string, next proof.Position) playlist.Feed {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.channel(name)
	change := &playlistv1.Change{Ladder: playview.LadderProto(c.ladder), Broadcast: c.broadcast}
	for _, e := range w.kept(c) {
		if e.Position >= next {
			change.Entries = append(change.Entries, e.Proto())
		}
		for _, withdrawal := range c.withdrawals {
			if withdrawal.Position == uint64(e.Position) {
				change.Withdrawals = append(change.Withdrawals, withdrawal)
			}
		}
	}
	change.Oldest, change.Withdrawals = uint64(len(c.playlist)-len(w.kept(c))), append(change.Withdrawals, c.lateWithdrawals...)
	change.From = uint64(len(c.playlist) - len(change.Entries))
	if !w.noRecordingLog {
		change.RecordingLog = c.log
	}
	encoded, _ := proto.Marshal(change)
	return playlist.Feed{
		Now: w.clock(), Change: encoded, Lifetime: window, BroadcastStart: c.broadcastStart, Heard: c.heard(), HasWithdrawals: len(change.Withdrawals) > 0,
		Recorded: change.RecordingLog != nil && len(c.history) > 0,
	}
}

func (w *world) Date() int64 { return time.Now().UnixMilli() }

func (w *world) RecorderFeed(copied *v1.TakedownCursor) (*v1.Feed, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &v1.Feed{RestoreEpoch: w.epoch, EarlierEpochs: w.earlierEpochs, Takedowns: w.takedowns.Feed(w.epoch, copied)}, nil
}

func (w *world) RecordedChannel(name string) *v1.Channel {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &v1.Channel{Name: name, Account: "kestrel", Settings: &v1.ChannelSettings{Recording: w.channel(name).settings}}
}

func (w *world) MovingChannels() (moving []*v1.Channel) {
	if w.moving.Load() {
		moving = append(moving, w.RecordedChannel("a"))
		moving[0].Move = &v1.ChannelMove{To: new(uint32(1))}
	}
	return moving
}

func (w *world) RestoreEpoch() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.epoch
}

func (w *world) ActiveVersion() uint32 {
	if w.beforeFinalize.Load() {
		return version.V8
	}
	return version.V9
}

func (w *world) GetRetention(context.Context, *v1.GetRetentionRequest) (*v1.GetRetentionResponse, error) {
	if w.deleted.Load() {
		return &v1.GetRetentionResponse{State: v1.GetRetentionResponse_STATE_DELETED}, nil
	}
	return &v1.GetRetentionResponse{State: v1.GetRetentionResponse_STATE_CURRENT, NowUnixMs: w.Date()}, nil
}

func (w *world) AnnounceRecording(context.Context, *v1.AnnounceRecordingRequest) (*v1.AnnounceRecordingResponse, error) {
	return nil, errors.ErrUnsupported // Only clips are announced this way.
}

var errDown = errors.New("it is down")

// A node is one recorder's machine.
type node struct {
	w    *world
	id   *identity.Identity
	disk string
	// run is its process, or nil.
	*run
}

// A run is one process. Everything that it does to the world goes through it, so that it can be paused or killed.
type run struct {
	*recorder.Recorder
	w     *world
	alive context.Context
	stop  func()
	// These need w.mu.
	pausedUntil                       time.Time
	cutOffFromStore, cutOffFromLedger bool
	cutOffFromPeers                   bool
	// onlyNode, if set, has the digits of the only ledger nodes that it reaches.
	onlyNode string
}

func (n *node) start() {
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	r := &run{w: n.w, alive: ctx, stop: func() { cancel(); tasks.Wait() }}
	var err error
	r.Recorder, err = recorder.New(recorder.Parts{
		Network: n.w.network.Key(), Identity: n.id, Store: n.w.store.reachedBy(r.reachStore), Gateways: r, Events: r, Peer: r.peer, IsElsewhere: n.w.isElsewhere, Ledger: n.w,
		Spool: filepath.Join(n.disk, "spool"), Index: filepath.Join(n.disk, "index"), MemoryBytes: memoryBytes,
	})
	require.NoError(n.w.t, err)
	claim := &recorder.StoreClaim{Store: r.Store, Network: r.Network, Location: "the store", File: filepath.Join(n.disk, "store.json")}
	follower := &recorder.Follower{Recorder: r.Recorder, Store: claim, Nodes: func() []string { return []string{"0", "1", "2"} }, Call: r.call, Fed: func(*v1.Feed) {}}
	tasks.Go(func() { r.Run(ctx) })
	tasks.Go(func() { assert.NoError(n.w.t, follower.Run(ctx)) })
	n.run = r
	n.w.with(func() { n.w.runs[n.id.Certificate.Name] = r })
}

// kill leaves the disk as it is, without what a recorder writes when it is stopped.
func (n *node) kill() {
	if n.run == nil {
		return
	}
	_ = os.Rename(n.disk, n.disk+".kept")
	n.shutDown()
	n.wipe()
	_ = os.Rename(n.disk+".kept", n.disk)
}

func (n *node) shutDown() {
	n.stop()
	n.run = nil
}

func (n *node) wipe() { _ = os.RemoveAll(n.disk) }

func (r *run) pause(d time.Duration) {
	r.w.with(func() { r.pausedUntil = time.Now().Add(d) })
	time.Sleep(d)
}

// awake waits out a pause, and fails if the process has been killed.
func (r *run) awake() error {
	var left time.Duration
	if r.w.with(func() { left = time.Until(r.pausedUntil) }); left > 0 {
		pace.Sleep(r.alive, left)
	}
	return r.alive.Err()
}

func (r *run) reachStore() (err error) {
	if r.w.with(func() {
		if r.cutOffFromStore {
			err = errDown
		}
	}); err != nil {
		return err
	}
	return r.awake()
}

func (r *run) call(_ context.Context, address string, request *v1.FollowRequest) (*v1.FollowResponse, error) {
	w, index := r.w, int(address[0]-'0')
	if err := r.awake(); err != nil {
		return nil, err
	}
	var node *roster.Roster
	reply := new(v1.FollowResponse)
	w.with(func() {
		if node, reply.Clock, reply.Leading = w.rosters[index], uint64(w.clock()), index == w.leader; reply.Leading {
			w.leaderEntries += len(request.Progress)
		}
		if r.cutOffFromLedger || r.onlyNode != "" && !strings.Contains(r.onlyNode, address) {
			node = nil
		}
	})
	if node == nil {
		return nil, errDown
	}
	name := r.Identity.Certificate.Name
	err := node.Hear(name, request, &moneyv1.RecordingStore{Id: w.store.label.ID, Locations: []string{"the store"}})
	reply.Silent = roster.Silent(node.Recorders())
	reply.Node, reply.Members = address, []*v1.Member{{Name: "0", Address: "0"}, {Name: "1", Address: "1"}, {Name: "2", Address: "2"}}
	if err == nil {
		node.TellPresent(name, reply)
	}
	if err == nil && request.WantsFeed {
		reply.Feed, err = node.Feed(name, request.Takedowns, w, w)
	}
	time.Sleep(5 * time.Millisecond)
	return reply, errors.Join(err, r.awake())
}

func (r *run) Fetch(_ context.Context, name string, entry *playview.Entry, hash proof.Hash) ([]byte, error) {
	time.Sleep(5 * time.Millisecond)
	if err := r.awake(); err != nil {
		return nil, err
	}
	w := r.w
	w.mu.Lock()
	defer w.mu.Unlock()
	switch data := w.channel(name).blobs[hash]; {
	case w.gatewaysDown:
		return nil, segmentstore.ErrUnreachable
	case data == nil || w.clock() > entry.Until-window+keptMs && !w.keeps(entry):
		return nil, segmentstore.ErrNotFound
	default:
		w.fetches++
		return data, nil
	}
}

// A link carries one recorder's calls to another.
type link struct{ from, to *run }

func (r *run) peer(other *v1.Recorder) recorder.Peer {
	r.w.mu.Lock()
	defer r.w.mu.Unlock()
	return link{r, r.w.runs[other.Name]}
}

// answers reports whether the process runs, and is not paused.
func (r *run) answers() bool {
	r.w.mu.Lock()
	defer r.w.mu.Unlock()
	return r.alive.Err() == nil && time.Now().After(r.pausedUntil)
}

func over[Request any](ctx context.Context, l link, method func(context.Context, Request) (*recordingv1.Copy, error), request Request) (*recordingv1.Copy, error) {
	var cut bool
	l.to.w.with(func() { cut = l.to.cutOffFromPeers })
	if time.Sleep(5 * time.Millisecond); cut || !l.to.answers() {
		pace.Sleep(ctx, 5*time.Second)
		return nil, errDown
	}
	reply, err := method(ctx, request)
	return reply, errors.Join(err, l.from.awake())
}

func (l link) GetTip(ctx context.Context, r *recordingv1.GetTipRequest) (*recordingv1.Copy, error) {
	return over(ctx, l, l.to.GetTip, r)
}

func (l link) GetPage(ctx context.Context, r *recordingv1.GetPageRequest) (*recordingv1.Copy, error) {
	return over(ctx, l, l.to.GetPage, r)
}

func (l link) GetSegment(ctx context.Context, r *recordingv1.GetSegmentRequest) (*recordingv1.Copy, error) {
	return over(ctx, l, l.to.GetSegment, r)
}

func (r *run) checkChannel(of recording.Channel, id string) {
	if name, _, _ := recording.ParseID(id); of.Name != name || of.Account == "" {
		r.w.t.Errorf("an event of recording %s names %v", id, of)
	}
}

func (r *run) Ready(_ context.Context, of recording.Channel, id string) error {
	r.checkChannel(of, id)
	return r.announce(func() { r.w.ready[id]++ })
}

func (r *run) Gap(_ context.Context, of recording.Channel, id string, first, count uint32) error {
	r.checkChannel(of, id)
	return r.announce(func() {
		for i := range count {
			r.w.gaps[id] = append(r.w.gaps[id], int(first+i))
		}
	})
}

func (r *run) TakenDown(_ context.Context, taken *v1.CommitTakedownsRequest) error {
	return r.announce(func() { r.w.takedowns.Add(taken) })
}

func (r *run) announce(note func()) error {
	err := r.awake()
	r.w.with(func() {
		if r.w.stopped != 0 {
			err = errDown
		} else if err == nil {
			note()
		}
	})
	return err
}

// owner returns the running recorder that owns channel "a", and the others.
func (w *world) owner() (owner *node, others []*node) {
	for _, n := range w.nodes {
		if n.run != nil && n.Owns("a") {
			owner = n
		} else {
			others = append(others, n)
		}
	}
	require.NotNil(w.t, owner)
	return owner, others
}
