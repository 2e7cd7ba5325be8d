// Package recorder is the process that copies what is listed into recordings.
//
// A ledger node gives each recorded channel an owner and a backup, and feeds its entries to both. The owner fetches each
// segment from the gateways, and stores a pack every ten seconds. A segment that is not stored in time is overdue: both
// recorders then put it on their disks, before the gateways drop it. Whichever has the next segment may store it.
// One that loses its disk, or takes another's place, copies what it lacks from the others.
// None deletes a segment until it has seen that the store has it, or that its recording is deleted.
package recorder

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

const (
	tickInterval = 100 * time.Millisecond
	// fetchesAtOnce keeps a link's queue short, since a fetch that waits long is sent to a second gateway too.
	fetchesAtOnce = 32
	// writesAtOnce bounds the requests that wait for a store that hangs.
	writesAtOnce = 1024
)

// Gateways hold the bytes of what is listed.
type Gateways interface {
	// Fetch fails with segmentstore.ErrNotFound if none has them any more.
	Fetch(ctx context.Context, channel string, entry *playview.Entry, hash proof.Hash) ([]byte, error)
}

// Events is told what becomes of recordings. A call that fails is made again, and so may one that did not.
type Events interface {
	Ready(ctx context.Context, of recording.Channel, id string) error
	// Gap is for consecutive lost entries. A recording's entries count from 0.
	Gap(ctx context.Context, of recording.Channel, id string, first, count uint32) error
	// Withdrawn says that no recording or clip of the channel has a wrong output any more.
	Withdrawn(ctx context.Context, channel string, done playview.WrongOutput) error
	// TakenDown has the ledger keep deletions and withdrawals that the store has.
	TakenDown(context.Context, *v1.CommitTakedownsRequest) error
}

// Parts are what a recorder works with.
type Parts struct {
	Network  proof.Key
	Identity *identity.Identity
	Store    *recording.Store
	Gateways Gateways
	Events   Events
	Ledger   library.Ledger
	// IsElsewhere asks the ledger whether a channel is another cell's.
	IsElsewhere func(context.Context, recording.Channel) (bool, error)
	// Peer returns a client of another recorder.
	Peer func(*v1.Recorder) Peer
	// Spool is the folder for overdue segments, and Index that for the indexes of live recordings.
	Spool, Index string
	MemoryBytes  int64
}

// A Recorder may be called by any goroutine.
type Recorder struct {
	Parts
	Library *library.Library
	// memory bounds the segments that have been fetched, and catchUpMemory those that are read back from the spool.
	memory, catchUpMemory *semaphore.Weighted
	fetches, copies       *semaphore.Weighted
	index                 indexFolder
	reopening             singleflight.Group

	// life ends with Run, which then waits for tasks.
	life  context.Context
	end   context.CancelFunc
	tasks sync.WaitGroup

	// mu also guards every channel, and the state of every segment.
	mu       sync.Mutex
	channels map[recording.Channel]*channel
	nodes    majority
	// These are from the last feed.
	recorders     []*v1.Recorder
	date          uint64
	activeVersion uint32
	// The last feed was asked for at feedAsked, and came at fed.
	feedAsked, fed time.Time
	writes         int
	health         health
}

// New returns a recorder that goes on with what its spool holds.
func New(parts Parts) (*Recorder, error) {
	r := &Recorder{
		Parts: parts, channels: map[recording.Channel]*channel{}, fetches: semaphore.NewWeighted(fetchesAtOnce),
		copies: semaphore.NewWeighted(copiesAtOnce), index: indexFolder(parts.Index),
		memory: semaphore.NewWeighted(parts.MemoryBytes / 2), catchUpMemory: semaphore.NewWeighted(parts.MemoryBytes / 4),
	}
	r.nodes.views = map[string]nodeView{}
	r.life, r.end = context.WithCancel(context.Background())
	r.Library = library.New(r.Store, r, r.Ledger, r.Network, r.Identity)
	r.Store.EndOf, r.Store.OnDelete = r.listedEnd, r.learnTip
	r.Store.Commit = func(ctx context.Context, taken *v1.CommitTakedownsRequest) error {
		return r.Events.TakenDown(ctx, taken)
	}
	r.Store.Sign = func(m *proof.Manifest) {
		m.Recorder = *r.Identity.Certificate
		r.Identity.Sign(r.Network, m)
	}
	spooled, err := readSpool(parts.Spool)
	for _, seg := range spooled {
		r.channel(seg.channel).insert(seg)
	}
	r.loadIndexes()
	return r, err
}

// channel begins to follow one, if need be. It needs r.mu.
func (r *Recorder) channel(name recording.Channel) *channel {
	if r.channels[name] == nil {
		r.channels[name] = &channel{
			Channel: name, othersAdvanced: time.Now(), packSegments: firstPackSegments, withdrawals: withdrawals{known: map[recording.Withdrawal]bool{}},
		}
	}
	return r.channels[name]
}

// Apply takes a ledger node's answer with a feed, which the recorder asked for at that time.
func (r *Recorder) Apply(reply *v1.FollowResponse, asked time.Time) error {
	feed := reply.Feed
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.life.Err() != nil {
		return nil
	}
	r.recorders, r.date, r.feedAsked, r.fed = feed.Recorders, uint64(feed.UnixMs), asked, time.Now()
	r.activeVersion = feed.ActiveVersion
	r.nodes.noteFeed(r.Identity.Certificate.Name, reply)
	for _, one := range feed.Channels {
		c := r.channel(recording.ChannelFromProto(one.Channel))
		added, err := c.apply(feed, one)
		if err != nil {
			return err
		}
		c.renewLease(&r.nodes, asked)
		for _, seg := range added {
			if c.storeIsBehind() {
				seg.overdue = time.Now() // It will not be stored in time either, so it need not wait in memory, which a whole site can lose at once.
			}
			if seg.place == atGateways {
				r.takeCustody(seg)
			}
		}
		if c.owned {
			for _, seg := range c.queue {
				seg.fetchNow()
			}
			if c.failures == 0 && c.nextIsDue() {
				c.nextWrite = time.Time{}
			}
		}
	}
	return nil
}

// Progress says how far the recorder has come with each channel that it follows.
func (r *Recorder) Progress() []*v1.Progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := make([]*v1.Progress, 0, len(r.channels))
	for _, c := range r.channels {
		all = append(all, c.progress())
	}
	return all
}

// StoredWhole returns the channels that wait to leave this cell, and now may.
func (r *Recorder) StoredWhole() (all []*v1.Progress) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.channels {
		if c.leaving && c.isStoredWhole() {
			all = append(all, &v1.Progress{Channel: c.Proto(), Next: c.next.Proto()})
		}
	}
	return all
}

// Owns reports whether a channel is this recorder's, as of the last feed. For a moment, two may both think so.
func (r *Recorder) Owns(channel string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	order := recording.Order(r.recorders, channel)
	leased, _ := r.nodes.grants(channel, r.feedAsked)
	return !leased.IsZero() || len(order) > 0 && order[0].Name == r.Identity.Certificate.Name
}

// Run stores packs until ctx ends. It then leaves what is not stored in the spool.
func (r *Recorder) Run(ctx context.Context) {
	r.tasks.Go(r.sweepForever)
	pace.Repeat(ctx, tickInterval, r.tick)
	r.mu.Lock()
	r.end()
	r.mu.Unlock()
	r.tasks.Wait()
}

func (r *Recorder) tick() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.channels {
		if c.shouldRepair() {
			r.beginRepair(c)
		}
		if r.writes < writesAtOnce && c.shouldSettle() {
			c.settling, r.writes = true, r.writes+1
			go r.settle(c)
		}
		switch {
		case c.writing:
		case c.finished():
			delete(r.channels, c.Channel)
			go r.index.remove(c.Channel)
		case r.writes < writesAtOnce && c.shouldWrite():
			c.writing, r.writes = true, r.writes+1
			go r.write(c)
		}
	}
}
