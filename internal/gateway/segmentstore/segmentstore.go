// Package segmentstore keeps the bytes of listed segments in the memory of two gateways, in different zones if it can,
// and lets any gateway fetch them.
//
// Nothing reaches a disk. A segment outlives one holder because the other copies it again.
package segmentstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof"
)

// Errors of Hold, LendEntry and Drain.
var (
	ErrFull        = errors.New("this gateway's memory for segments is full; raise its memory or add gateways")
	ErrNoCopy      = errors.New("no other gateway took a copy; check that they are up, reachable and not full")
	ErrNotFound    = errors.New("no gateway holds these bytes")
	ErrUnreachable = errors.New("a gateway that may hold these bytes cannot be reached")
)

// fetchLimit ends a fetch that its viewers have long given up on.
const fetchLimit = 6 * time.Second

// Config describes one gateway's store.
type Config struct {
	// Self is this gateway's name, as other gateways know it.
	Self     string
	Identity *identity.Identity
	Network  proof.Key
	// Location is where it runs. Copies go to other zones.
	Location zones.Location
	// LimitBytes bounds the held bytes. Those for viewers take what they leave, from a sixteenth to a quarter of it.
	LimitBytes int64
	// Window is how long a segment stays in its playlist.
	Window time.Duration
	// Clock reads the clock of a channel's playlist group. It may lag, but must never be ahead.
	Clock func(channel string) playview.Time
	// Awake is a clock that stands still while this process is paused.
	Awake func() time.Duration
	// Extra pays for requests that go to a second peer because the first is late.
	Extra *extra.Budget
	// Sending and Receiving, if set, are told of each new segment's copy that begins to leave, and each that begins to arrive. end is told of its end.
	Sending, Receiving func(bytes int) (end func(ok bool))
	// Recorded, if set, says which channels' segments are kept for recorders, and Unfetched up to what age those may need them.
	Recorded  func(channel string) bool
	Unfetched func(context.Context) time.Duration
}

// A Blob is one rendition, one part or one proof. Its bytes are its Slices, its Data and its Suffix. They must not change once it is held.
type Blob struct {
	Hash proof.Hash
	// Slices must be of earlier blobs.
	Slices       []Slice
	Data, Suffix []byte
}

// An incarnation names one Store from New until its process ends: what it took, it still has.
type incarnation uint64

// A Store is one gateway's share of the bytes.
type Store struct {
	// Playlist reads a channel's, and returns nil for one that has none. Without it, no segment is kept through a reconnect window. Set it before Run.
	Playlist func(ctx context.Context, channel string) (*playview.View, error)

	cfg         Config
	incarnation incarnation
	tls         *tls.Config
	cache       cache
	serial      atomic.Uint64
	reserved    atomic.Int64
	draining    atomic.Bool
	fetches     singleflight.Group
	bulk        *semaphore.Weighted
	// served has the *transport.Conn of each gateway that has dialled this one, with its *unfinished.
	served  sync.Map
	ownLink ownLink

	// life ends with Run, which then waits for tasks.
	life  context.Context
	end   context.CancelFunc
	tasks sync.WaitGroup

	peersMu sync.Mutex // orders writers of peers, and the end of life
	peers   atomic.Pointer[[]*peer]
	// linkChanges rises with each change of the peers or their links.
	linkChanges   atomic.Uint64
	neighbourhood atomic.Pointer[neighbourhood]
	// These belong to tendLinks.
	rollCalledAt time.Time
	pingTurn     int
}

// New makes a store. It talks to other gateways once Run and SetPeers have been called.
func New(cfg Config) *Store {
	if cfg.Sending == nil || cfg.Receiving == nil {
		untimed := func(int) func(bool) { return func(bool) {} }
		cfg.Sending, cfg.Receiving = untimed, untimed
	}
	s := &Store{
		cfg: cfg, incarnation: incarnation(rand.Uint64() | 1), tls: cfg.Identity.ClientTLS(cfg.Network, proof.RoleGateway, protocol.Names()...),
		cache: cache{limit: cfg.LimitBytes, recorded: cfg.Recorded, shelves: map[string]*shelf{}}, bulk: semaphore.NewWeighted(bulkBytes),
		pingTurn: int(rand.Int32N(1 << 16)),
	}
	s.life, s.end = context.WithCancel(context.Background())
	return s
}

// Hold keeps a segment's blobs here and on a second gateway, until the channel's clock has passed until.
// The last of a channel are kept for as long as they may overstay in its playlist.
// The second holder's name is empty only in a network of one gateway.
func (s *Store) Hold(ctx context.Context, channel string, position proof.Position, blobs []Blob) (holders [2]string, until playview.Time, err error) {
	return s.HoldRest(ctx, nil, channel, position, blobs)
}

// HoldRest is Hold for a segment whose copy may have begun early. It closes that.
func (s *Store) HoldRest(ctx context.Context, early *EarlyCopy, channel string, position proof.Position, blobs []Blob) (holders [2]string, until playview.Time, err error) {
	seg := s.newSegment(channel, position, blobs)
	headStart := early.finish(seg)
	defer headStart.dropUnused()
	if holders, err = s.holdTwice(ctx, seg, headStart); err != nil {
		return holders, 0, err
	}
	s.cache.absorbParts(seg)
	return holders, seg.until, nil
}

func (s *Store) newSegment(channel string, position proof.Position, blobs []Blob) *segment {
	until := s.cfg.Clock(channel).Add(s.cfg.Window)
	seg := &segment{
		id: segmentID{s.incarnation, s.serial.Add(1)}, channel: channel, position: position, blobs: make([]Blob, 0, len(blobs)),
		until: until, lingerUntil: until.Add(s.cfg.Window + lingerMargin), custody: custody{copying: true},
	}
	for _, b := range blobs {
		if seg.blob(b.Hash) < 0 { // The renditions of a stream without video are all the same bytes.
			b.Slices = slices.Clone(b.Slices)
			for i, slice := range b.Slices {
				b.Slices[i].Blob = uint16(seg.blob(blobs[slice.Blob].Hash))
			}
			seg.blobs = append(seg.blobs, b)
		}
	}
	return seg
}

func (s *Store) holdTwice(ctx context.Context, seg *segment, early *headStart) (holders [2]string, err error) {
	if len(seg.blobs) > maxBlobs {
		return holders, fmt.Errorf("a segment has at most %d blobs, not %d", maxBlobs, len(seg.blobs))
	}
	if !s.cache.hold(seg) {
		return holders, ErrFull
	}
	var second answer
	if !s.alone() {
		hadHeadStart := early.unused()
		if second, err = s.copyNew(ctx, seg, early); hadHeadStart && errors.Is(err, errRefused) {
			second, err = s.copyNew(ctx, seg, nil) // Its taker may only have lost the early bytes.
		}
		if err != nil {
			s.cache.forget(seg)
			if !seg.part { // Its segment's Hold has its bytes too.
				copyFailures.Inc()
			}
			return holders, fmt.Errorf("%w (%w)", ErrNoCopy, err)
		}
	}
	if s.cfg.Location.PlacementAt(second.from.location) == zones.SameZone && !seg.part {
		sameZoneCopies.Inc()
	}
	s.cache.copied(seg, second.from.incarnation)
	return [2]string{s.cfg.Self, second.from.name}, nil
}

// copyNew prefers the peer that has some of the segment already.
func (s *Store) copyNew(ctx context.Context, seg *segment, early *headStart) (answer, error) {
	partsAt, partner := s.cache.copiesOfParts(seg)
	sent := alreadySent{partsAt, early}
	if early.unused() {
		partner = early.to.incarnation
	}
	return awaitingLinks(ctx, func() (answer, error) {
		takers := s.takers(seg, partner)
		if len(takers) == 0 {
			return answer{}, cmp.Or(ctx.Err(), errNoLink)
		}
		end := s.cfg.Sending(copyRequestFor(takers[0], seg, s.incarnation, sent).bytes())
		a, err := copyTo(ctx, takers, seg, s.incarnation, sent)
		end(err == nil)
		return a, err
	})
}

// LendEntry returns the pieces of one of an entry's blobs, which the caller must not change. They count as in use until done is called.
// If their memory is needed before then, the store calls cut, which must end that use and must not block.
func (s *Store) LendEntry(ctx context.Context, channel string, entry *playview.Entry, hash proof.Hash, cut func()) (pieces [][]byte, done func(), err error) {
	return s.lend(ctx, channel, hash, entry.Holders, cut)
}

func (s *Store) lend(ctx context.Context, channel string, hash proof.Hash, holders [2]string, cut func()) ([][]byte, func(), error) {
	seg := s.cache.find(channel, hash, "")
	if seg == nil {
		select {
		case r := <-s.fetches.DoChan(channel+string(hash[:]), func() (any, error) { return s.fetchSegment(channel, hash, holders) }):
			if r.Err != nil {
				return nil, nil, r.Err
			}
			seg = r.Val.(*segment)
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
	return seg.pieces(hash), s.cache.lend(seg, cut), nil
}

// fetchSegment has a context of its own, so that one viewer who hangs up does not fail the others who wait for the same bytes.
func (s *Store) fetchSegment(channel string, hash proof.Hash, holders [2]string) (*segment, error) {
	if seg := s.cache.find(channel, hash, ""); seg != nil {
		return seg, nil
	}
	data, err := s.FetchFrom(s.life, channel, hash, holders)
	if err != nil {
		return nil, err
	}
	seg := &segment{channel: channel, blobs: []Blob{{Hash: hash, Data: data}}, lingerUntil: s.cfg.Clock(channel).Add(fetchedFor)}
	s.cache.lend(seg, func() {})()
	return seg, nil
}

// Fetch gets one of an entry's blobs from another gateway, and keeps no copy. It is all that a recorder uses of a store.
func (s *Store) Fetch(ctx context.Context, channel string, entry *playview.Entry, hash proof.Hash) ([]byte, error) {
	return s.FetchFrom(ctx, channel, hash, entry.Holders)
}

// FetchFrom is Fetch for any blob that those gateways first held. It looks here first.
func (s *Store) FetchFrom(ctx context.Context, channel string, hash proof.Hash, holders [2]string) ([]byte, error) {
	if seg := s.cache.find(channel, hash, ""); seg != nil {
		return slices.Concat(seg.pieces(hash)...), nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	found, err := awaitingLinks(ctx, func() (answer, error) { return s.fetch(ctx, channel, hash, holders) })
	if err != nil {
		if fetchesMissed.Inc(); errors.Is(err, errRefused) {
			return nil, ErrNotFound
		}
		return nil, fmt.Errorf("%w (%w)", ErrUnreachable, err)
	}
	fetchedBytes.Add(float64(len(found.data)))
	return found.data, nil
}

// Run keeps the links to other gateways, drops expired bytes and replaces lost copies, until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	s.tasks.Go(func() { pace.Repeat(ctx, releaseInterval, func() { s.releaseKept(ctx) }) })
	pace.Repeat(ctx, sweepInterval, s.sweep)
	s.peersMu.Lock()
	s.end()
	s.peersMu.Unlock()
	s.tasks.Wait()
	return nil
}
