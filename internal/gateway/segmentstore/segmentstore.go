// Package segmentstore keeps the bytes of listed segments in the memory of two gateways,
// and lets any gateway fetch them.
//
// Nothing reaches a disk. A segment outlives one holder because the other copies it again.
package segmentstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// Errors of Hold, Get and Drain.
var (
	ErrFull        = errors.New("this gateway's memory for segments is full; raise its memory or add gateways")
	ErrNoCopy      = errors.New("no other gateway took a copy; check that they are up, reachable and not full")
	ErrNotFound    = errors.New("no gateway holds these bytes")
	ErrUnreachable = errors.New("a gateway that may hold these bytes cannot be reached")
)

// Defaults for a Config's zero values.
const (
	DefaultWindow     = 12 * time.Second
	DefaultLimitBytes = 256 << 20
)

// Config describes one gateway's store.
type Config struct {
	// Self is this gateway's name, as other gateways know it.
	Self     string
	Identity *identity.Identity
	Network  proof.Key
	// LimitBytes bounds held and cached bytes together.
	LimitBytes int64
	// Window is how long a segment stays in its playlist.
	Window time.Duration
	// Clock reads the clock of a channel's playlist group. It may lag, but must never be ahead.
	Clock func(channel string) playlist.Time
	// Receiving, if set, is told of each copy that begins to arrive, and end of its end.
	Receiving func(bytes int) (end func(ok bool))
}

// A Blob is one rendition or one proof. Its bytes must not change once it is held.
type Blob struct {
	Hash proof.Hash
	Data []byte
}

// An incarnation names one Store from New until its process ends: what it took, it still has.
type incarnation uint64

// A Store is one gateway's share of the bytes.
type Store struct {
	cfg         Config
	incarnation incarnation
	tls         *tls.Config
	cache       *cache
	serial      atomic.Uint64
	reserved    atomic.Int64
	draining    atomic.Bool
	fetches     singleflight.Group
	readers     readers

	peersMu sync.Mutex // orders writers of peers
	peers   atomic.Pointer[[]*peer]
	changed chan struct{}
}

// New makes a store. It talks to other gateways once Run and SetPeers have been called.
func New(cfg Config) *Store {
	if cfg.Window <= 0 {
		cfg.Window = DefaultWindow
	}
	if cfg.LimitBytes <= 0 {
		cfg.LimitBytes = DefaultLimitBytes
	}
	return &Store{
		cfg:         cfg,
		incarnation: incarnation(rand.Uint64() | 1),
		tls:         cfg.Identity.ClientTLS(cfg.Network, proof.RoleGateway, protocolName),
		cache:       newCache(cfg.LimitBytes),
		changed:     make(chan struct{}, 1),
	}
}

// CanHold reports whether Hold has a chance: whether this gateway is alone, or has a link to another.
func (s *Store) CanHold() bool {
	peers := s.peers.Load()
	return peers != nil && (len(*peers) == 0 || slices.ContainsFunc(*peers, func(p *peer) bool { return p.link.Load() != nil }))
}

// Hold keeps a segment's blobs here and on a second gateway, until the channel's clock has passed until.
// The second holder's name is empty only in a network of one gateway.
func (s *Store) Hold(ctx context.Context, channel string, blobs []Blob) (holders [2]string, until playlist.Time, err error) {
	if len(blobs) > maxBlobs {
		return holders, 0, fmt.Errorf("a segment has at most %d blobs, not %d", maxBlobs, len(blobs))
	}
	until = s.cfg.Clock(channel).Add(s.cfg.Window)
	seg := &segment{
		id: segmentID{s.incarnation, s.serial.Add(1)}, channel: channel, blobs: distinct(blobs),
		until: until, lingerUntil: until.Add(s.cfg.Window + lingerMargin),
		custody: custody{first: true, copying: true},
	}
	if !s.cache.put(seg) {
		return holders, 0, ErrFull
	}
	var second answer
	if peers := s.peers.Load(); peers == nil || len(*peers) > 0 {
		second, err = awaitingLinks(ctx, func() (answer, error) {
			return s.copyTo(ctx, s.takers(seg), seg, s.incarnation, false)
		})
		if err != nil {
			s.cache.remove(seg)
			copyFailures.Inc()
			return holders, 0, fmt.Errorf("%w (%w)", ErrNoCopy, err)
		}
	}
	s.cache.copied(seg, second.incarnation())
	return [2]string{s.cfg.Self, second.name()}, until, nil
}

// Get returns a blob, which the caller must not change. holders and until are what Hold returned for it.
func (s *Store) Get(ctx context.Context, channel string, hash proof.Hash, holders [2]string, until playlist.Time) ([]byte, error) {
	if data, ok := s.cache.get(hash); ok {
		return data, nil
	}
	// One viewer who hangs up must not fail the others who wait for the same bytes.
	shared := context.WithoutCancel(ctx)
	result := s.fetches.DoChan(string(hash[:]), func() (any, error) {
		if data, ok := s.cache.get(hash); ok {
			return data, nil
		}
		found, err := awaitingLinks(shared, func() (answer, error) { return s.fetch(shared, channel, hash, holders) })
		switch {
		case errors.Is(err, errRefused):
			fetchesMissed.Inc()
			return nil, ErrNotFound
		case err != nil:
			fetchesMissed.Inc()
			return nil, fmt.Errorf("%w (%w)", ErrUnreachable, err)
		}
		fetchedBytes.Add(float64(len(found.data)))
		s.cache.putFetched(channel, Blob{hash, found.data}, until)
		return found.data, nil
	})
	select {
	case r := <-result:
		data, _ := r.Val.([]byte)
		return data, r.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Run keeps the links to other gateways, drops expired bytes and replaces lost copies, until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	var wg sync.WaitGroup
	wg.Go(func() { s.keepLinks(ctx) })
	wg.Go(func() { pace.Repeat(ctx, sweepInterval, func() { s.cache.expire(s.cfg.Clock) }) })
	wg.Go(func() { s.keepCopies(ctx) })
	wg.Wait()
	return nil
}
