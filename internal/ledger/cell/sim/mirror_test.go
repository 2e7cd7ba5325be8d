package sim

import (
	"context"
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/version"
)

// This file has what a cell on nodes of its own adds: the real mirror of the catalog, and models of the handlers that use it.

// controls wait for a playlist group.
type controls struct {
	mu      sync.Mutex
	pending map[string]playlist.ChannelControl
	// ending is the channel whose next one is fresh.
	ending  string
	counted []playlist.CountedEnd
}

// follow returns a new catalog, whose orders for a cell's channels these are.
func (c *controls) follow(cell uint32) *money.Machine {
	catalog := money.New()
	c.pending = map[string]playlist.ChannelControl{}
	catalog.Hook(money.Hooks{
		Cell:    cell,
		Ending:  func(channel string) { c.ending = channel },
		Counted: func(ends []*pb.CountedEnd) { c.counted = playlist.CountedEndsOf(ends) },
		Order: func(channel string, ends uint32, suspended bool) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.pending[channel] = playlist.ChannelControl{Ends: uint64(ends), Suspended: suspended, Counted: c.counted, Fresh: c.pending[channel].Fresh || c.ending == channel}
			if c.ending = ""; ends == 0 {
				delete(c.pending, channel)
			}
		},
	})
	return catalog
}

// push reports whether the group, which may be nil, has them all.
func (c *controls) push(to *playlistGroup) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if to != nil {
		maps.DeleteFunc(c.pending, to.control)
	}
	return len(c.pending) == 0
}

func (l *cellLeader) isOwn() bool { return l.group.number != 0 }

func (l *cellLeader) leads() bool {
	return l.group.current() == l && l.net.passes(l.group.end, l.group.end)
}

// catalog is the mirror, or on the ledger's nodes their replica of the money group.
func (l *cellLeader) catalog() *money.Machine {
	if l.isOwn() {
		return l.mirror
	}
	return l.money.leading.Load().machine
}

func (l *cellLeader) catalogHas(life int64, version uint64) bool {
	if l.isOwn() {
		return l.mirror.MirrorHas(life, version)
	}
	return l.catalog().Stats().Life == life && l.catalog().SyncVersion() >= version
}

func (l *cellLeader) catalogLife() int64 {
	if l.isOwn() {
		return l.mirror.Stats().Life
	}
	return 0
}

func (l *cellLeader) commitCatalog(news *pb.Catalog) {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	if l.group.leader == l && l.net.passes(l.group.end, l.group.end) {
		cmd := &moneyv1.Command{Version: version.Newest, UnixMs: time.Now().UnixMilli(), Leadership: l.term, Change: &moneyv1.Command_Mirror{Mirror: news}}
		l.group.mirrorLog.commit(l.mirror, money.Encode(cmd))
	}
}

func (l *cellLeader) mirrorOnce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	number := l.group.number
	read := func(r *pb.ReadCatalogRequest) (*pb.Catalog, error) {
		return callMoney(ctx, l.world, l.group.end, r, func(m *moneyLeader, _ context.Context, r *pb.ReadCatalogRequest) (*pb.Catalog, error) {
			return m.machine.Catalog(number, r)
		})
	}
	request := l.mirror.MirrorRequest(number)
	request.History = uint64(number)
	news, err := read(request)
	if client.Restored(err) {
		news, err = read(&pb.ReadCatalogRequest{History: request.History})
	}
	if err == nil && l.mirror.MirrorLacks(news) {
		l.commitCatalog(news)
	}
}

// enforceCatalog has the playlist group leap past the last restore, and take its controls. It reports whether that has all.
func (l *cellLeader) enforceCatalog() bool {
	catalog, playlists := l.catalog(), l.group.playlists
	dates := catalog.Dates()
	if !l.leads() || !dates.Settled || l.isOwn() && !catalog.MirrorHas(l.catalogLife(), 0) {
		return false
	}
	if l.isOwn() {
		playlists.hearRestore(&playlist.Restored{Epoch: dates.Restored, Founded: dates.Founded, Outlived: true})
	}
	return playlists.resetControls(l.server.ControlOf) && l.controls.push(playlists)
}

func await(ctx context.Context, done func() bool) error {
	for !done() {
		if !pace.Sleep(ctx, poll) {
			return errUnavailable
		}
	}
	return nil
}

func (l *cellLeader) awaitMirror(ctx context.Context, life int64, version uint64) error {
	return await(ctx, func() bool { return !l.isOwn() || l.mirror.MirrorHas(life, version) })
}

func (l *cellLeader) awaitControls(ctx context.Context, r *pb.AwaitControlsRequest) (proto.Message, error) {
	if err := l.awaitMirror(ctx, r.LifeUnixMs, r.Version); err != nil {
		return nil, err
	}
	return nil, await(ctx, l.enforceCatalog)
}

func (l *cellLeader) releaseChannel(_ context.Context, r *pb.ReleaseChannelRequest) ([]byte, error) {
	return l.group.playlists.release(r.Channel, r.Epoch)
}

func (l *cellLeader) adoptChannel(_ context.Context, r *pb.AdoptChannelRequest) (proto.Message, error) {
	lost := playlist.Restored{Epoch: r.LostUnixMs, Founded: r.FoundedUnixMs}
	return nil, l.group.playlists.adopt(r.Channel, &playlistv1.Adopt{Epoch: r.Epoch, Handover: r.Handover, Lost: lost.Proto()})
}

// knownChannel returns nil for one that is not in this cell.
func (l *cellLeader) knownChannel(name string) *pb.Channel {
	c := l.channels[name]
	if l.isOwn() {
		c = l.mirror.TermsOf(name).Channel
	}
	if epoch, released := l.group.playlists.hasReleased(name); c == nil || released || c.Cell != l.group.number && (epoch == 0 || epoch < c.Move.GetEpoch()) {
		return nil
	}
	return c
}
