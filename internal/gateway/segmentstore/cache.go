package segmentstore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

const (
	sweepInterval = 500 * time.Millisecond
	longestFiling = 8 * time.Second
	// A removed segment must stay for the length of the playlist plus its own (RFC 8216, 6.2.2).
	// The first holder keeps it for another window and this much more.
	lingerMargin = 2500 * time.Millisecond
	// secondGrace covers a viewer who read the playlist just before the segment left it.
	secondGrace playlist.Time = 2000
	// blobOverhead is what the maps cost for a blob, so that tiny blobs are bounded too.
	blobOverhead = 192
)

type segmentID struct {
	origin incarnation
	serial uint64
}

// A segment is the blobs of one Hold. Only its custody changes, under the cache's lock.
type segment struct {
	id                 segmentID
	channel            string
	blobs              []Blob
	until, lingerUntil playlist.Time
	custody
}

type custody struct {
	// partner has the other copy, or is zero.
	partner incarnation
	// first is set on the holder that keeps the bytes until lingerUntil.
	first   bool
	copying bool
}

func (seg *segment) listable(now playlist.Time) bool { return now <= seg.until+secondGrace }

// expiry is the last moment at which this holder needs the bytes.
func (seg *segment) expiry() playlist.Time {
	if seg.first {
		return max(seg.until+secondGrace, seg.lingerUntil)
	}
	return seg.until + secondGrace
}

func (seg *segment) expired(now playlist.Time) bool { return now > seg.expiry() }

// distinct drops repeats: the renditions of a stream without video are all the same bytes.
func distinct(blobs []Blob) []Blob {
	kept := make([]Blob, 0, len(blobs))
	for _, b := range blobs {
		if !slices.ContainsFunc(kept, func(k Blob) bool { return k.Hash == b.Hash }) {
			kept = append(kept, b)
		}
	}
	return kept
}

func cost(blobs ...Blob) (bytes int64) {
	for _, b := range blobs {
		bytes += int64(len(b.Data)) + blobOverhead
	}
	return bytes
}

type counted struct {
	data []byte
	refs int
}

type cachedBlob struct {
	Blob
	channel string
	until   playlist.Time
}

// A cache has the held segments, which go only when they expire, and fetched blobs in the space that they leave.
type cache struct {
	limit     int64
	heldBytes atomic.Int64 // written under mu

	mu          sync.RWMutex
	blobs       map[proof.Hash]counted
	segments    map[segmentID]*segment
	cached      []cachedBlob // oldest first
	cachedBytes int64
	// expiries files each segment under the first sweep that could find it expired.
	expiries map[uint64][]*segment
	sweeps   uint64
}

func newCache(limit int64) *cache {
	return &cache{limit: limit, blobs: map[proof.Hash]counted{}, segments: map[segmentID]*segment{}, expiries: map[uint64][]*segment{}}
}

func (s *cache) get(hash proof.Hash) ([]byte, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	b, ok := s.blobs[hash]
	return b.data, ok
}

// put holds seg, unless memory is full. A segment that is already here only learns of its new custody.
func (s *cache) put(seg *segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if have := s.segments[seg.id]; have != nil {
		have.first = have.first || seg.first
		if seg.partner != 0 {
			have.partner = seg.partner
		}
		return true
	}
	bytes := cost(seg.blobs...)
	if s.heldBytes.Load()+bytes > s.limit {
		return false
	}
	s.segments[seg.id] = seg
	s.file(seg, 0)
	for i, b := range seg.blobs {
		seg.blobs[i].Data = s.retain(b)
	}
	s.account(bytes)
	s.trimCache()
	return true
}

func (s *cache) remove(seg *segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drop(seg)
}

func (s *cache) drop(seg *segment) {
	delete(s.segments, seg.id)
	for _, b := range seg.blobs {
		s.release(b.Hash)
	}
	s.account(-cost(seg.blobs...))
}

func (s *cache) account(bytes int64) {
	s.heldBytes.Add(bytes)
	heldBytes.Add(float64(bytes))
}

// retain returns the one slice that stands for b's hash.
func (s *cache) retain(b Blob) []byte {
	c, ok := s.blobs[b.Hash]
	if !ok {
		c.data = b.Data
	}
	c.refs++
	s.blobs[b.Hash] = c
	return c.data
}

func (s *cache) release(hash proof.Hash) {
	if c := s.blobs[hash]; c.refs > 1 {
		c.refs--
		s.blobs[hash] = c
	} else {
		delete(s.blobs, hash)
	}
}

// copied ends an attempt to copy seg. partner is zero if it failed.
func (s *cache) copied(seg *segment, partner incarnation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.copying = false
	if partner != 0 {
		seg.partner = partner
	}
}

// orphans returns the segments that may still be listed and whose partner is lost.
// This cache becomes their first holder, and the caller must call copied for each.
func (s *cache) orphans(clock func(string) playlist.Time, alive func(incarnation) bool) (found []*segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if !seg.copying && !alive(seg.partner) && seg.listable(clock(seg.channel)) {
			seg.first, seg.copying = true, true
			found = append(found, seg)
		}
	}
	return found
}

// inventory returns a copy of each held segment, as it is now.
func (s *cache) inventory() []*segment {
	s.mu.RLock()
	defer s.mu.RUnlock()
	all := make([]*segment, 0, len(s.segments))
	for _, seg := range s.segments {
		all = append(all, new(*seg))
	}
	return all
}

func (s *cache) putFetched(channel string, b Blob, until playlist.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b.Data = s.retain(b)
	s.cached = append(s.cached, cachedBlob{b, channel, until})
	s.cachedBytes += cost(b)
	cachedBytes.Add(float64(cost(b)))
	s.trimCache()
}

func (s *cache) trimCache() {
	for s.cachedBytes > min(s.limit/4, s.limit-s.heldBytes.Load()) {
		s.evict()
	}
}

func (s *cache) evict() {
	oldest := s.cached[0].Blob
	s.cached[0], s.cached = cachedBlob{}, s.cached[1:]
	s.release(oldest.Hash)
	s.cachedBytes -= cost(oldest)
	cachedBytes.Sub(float64(cost(oldest)))
}

// file halves the wait, which allows for a clock that was read late and catches up.
func (s *cache) file(seg *segment, left time.Duration) {
	sweep := s.sweeps + 1 + uint64(min(left/2, longestFiling)/sweepInterval)
	s.expiries[sweep] = append(s.expiries[sweep], seg)
}

// expire drops what the playlists no longer need. While a group's clock stands still, its bytes stay.
func (s *cache) expire(clock func(string) playlist.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweeps++
	for _, seg := range s.expiries[s.sweeps] {
		switch now := clock(seg.channel); {
		case s.segments[seg.id] != seg:
		case seg.expired(now) && !seg.copying:
			s.drop(seg)
		default:
			s.file(seg, time.Duration(seg.expiry()-min(now, seg.expiry()))*time.Millisecond)
		}
	}
	delete(s.expiries, s.sweeps)
	for len(s.cached) > 0 && clock(s.cached[0].channel) > s.cached[0].until {
		s.evict()
	}
}
