// Package restreamer sends channels' sources on to other services, by RTMP, RTMPS or SRT.
//
// A gateway that lists a segment of a channel asks for the leases of its restreams. One that has a lease follows the playlist,
// as a viewer does, wherever the channel's segments go next. So a restream moves only when its gateway stops answering.
package restreamer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/restream"
	"github.com/tombola-live/tombola/proof"
)

const (
	renewEvery = playlist.RestreamLease / 10
	// askFor is how long a gateway asks for a lease after it has listed one of the channel's segments.
	askFor = 10 * time.Second
	// While no gateway reaches the playlist group, no other can get a lease. So a holder keeps its connection, and sends nothing.
	// It hangs up before the leader could forget a successor, if there was one after all.
	longestLapse = playlist.RestreamKeptFor
)

// Playlists are the playlist groups.
type Playlists interface {
	Read(ctx context.Context, channel string, wait *proof.Position) (*playview.View, error)
	LeaseRestreams(context.Context, []*pb.RestreamLease) []*pb.RestreamLease
}

// A Store lends the bytes of listed segments, until done is called. Before then it may call cut, to have them back.
type Store interface {
	LendEntry(ctx context.Context, channel string, entry *playview.Entry, hash proof.Hash, cut func()) (pieces [][]byte, done func(), err error)
}

// A Registry is the gateway's copy of the channels.
type Registry interface {
	// Restreams returns none for a channel that is suspended.
	Restreams(channel string) []*v1.Restream
	Creation(channel string) playview.Creation
	Want(channel string) (done func())
	Covers(channel string) bool
}

// Config is the rest of the gateway.
type Config struct {
	Gateway   string
	Playlists Playlists
	Store     Store
	Registry  Registry
	Guard     Guard
	Memory    *budget.Budget
	Draining  func() bool
	// CutOff reports whether other gateways reach a channel's playlist group while this one does not, or may well do.
	CutOff func(channel string) bool
	// Announce is told when a restream has gone live, has failed or has become idle. It must not block.
	Announce func(channel string, creation playview.Creation, id string, state restream.State, cause restream.Cause)
}

// A Restreamer is safe for concurrent use.
type Restreamer struct {
	Config
	// connect is replaced in tests.
	connect func(context.Context, restream.Target, tracks) (connection, error)
	askNow  chan struct{}
	senders sync.WaitGroup

	mu   sync.Mutex
	jobs map[jobName]*job
}

type jobName struct{ channel, id string }

// New returns one that does nothing until it runs.
func New(config Config) *Restreamer {
	return &Restreamer{Config: config, connect: config.Guard.connect, askNow: make(chan struct{}, 1), jobs: map[jobName]*job{}}
}

// Listed says that this gateway has listed a position, and holds its source.
func (r *Restreamer) Listed(channel string, position proof.Position) {
	for _, record := range r.Registry.Restreams(channel) {
		r.mu.Lock()
		name := jobName{channel, record.Id}
		if r.jobs[name] == nil {
			r.jobs[name] = &job{jobName: name, creation: r.Registry.Creation(channel), url: record.Url, holder: rand.Uint64() | 1}
			select {
			case r.askNow <- struct{}{}:
			default:
			}
		}
		r.jobs[name].noteListing(position)
		r.mu.Unlock()
	}
}

// Run asks for leases, and sends the restreams that it gets, until ctx ends.
func (r *Restreamer) Run(ctx context.Context) {
	defer r.senders.Wait()
	ticker := time.NewTicker(renewEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-r.askNow:
		}
		if asked, leases := time.Now(), r.leasesToAsk(); len(leases) > 0 {
			for _, answer := range r.Playlists.LeaseRestreams(ctx, leases) {
				r.takeAnswer(ctx, answer, asked)
			}
		}
	}
}

// leasesToAsk also stops the jobs that must end, and forgets those that have.
func (r *Restreamer) leasesToAsk() (leases []*pb.RestreamLease) {
	r.mu.Lock()
	defer r.mu.Unlock()
	draining := r.Draining()
	for name, j := range r.jobs {
		if !slices.ContainsFunc(r.Registry.Restreams(name.channel), func(record *v1.Restream) bool { return record.Id == name.id }) {
			j.stop(errRemoved)
		} else if draining {
			j.stop(errMoved)
		} else if left, sends := j.leaseLeft(); sends && (left < -longestLapse || left <= 0 && r.CutOff(name.channel)) {
			j.stop(errLapsed) // Most services refuse the next holder while this one is connected.
		}
		lease, over := j.lease(r.Gateway)
		if over {
			delete(r.jobs, name)
		}
		if lease != nil && (over || r.Registry.Covers(name.channel)) { // A gateway that may not send keeps no other from it.
			leases = append(leases, lease)
		}
	}
	return leases
}

func (r *Restreamer) takeAnswer(ctx context.Context, answer *pb.RestreamLease, asked time.Time) {
	r.mu.Lock()
	j := r.jobs[jobName{answer.Channel, answer.Id}]
	r.mu.Unlock()
	if j == nil {
		return
	}
	if ctx, first := j.takeAnswer(ctx, answer, asked); ctx != nil {
		r.senders.Go(func() { r.send(ctx, j, first) })
	}
}
