package segmentstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

func at(now playlist.Time) func(string) playlist.Time {
	return func(string) playlist.Time { return now }
}

func has(s *cache, b Blob) bool {
	_, ok := s.get(b.Hash)
	return ok
}

func TestBytesGoOnlyAfterTheirGrace(t *testing.T) {
	s, blobs := newCache(1<<20), randomBlobs(10, 20, 30, 40)
	first, second, shared, cached := blobs[0], blobs[1], blobs[2], blobs[3]
	s.put(&segment{id: segmentID{1, 1}, blobs: []Blob{first, shared}, until: 12_000, lingerUntil: 28_000, custody: custody{first: true}})
	s.put(&segment{id: segmentID{2, 1}, blobs: []Blob{second, shared}, until: 12_000, lingerUntil: 28_000})
	s.putFetched("news", cached, 12_000)

	for _, step := range []struct {
		now                   playlist.Time
		first, second, cached bool
	}{{12_000, true, true, true}, {14_000, true, true, false}, {14_001, true, false, false}, {28_000, true, false, false}, {28_001, false, false, false}} {
		for range longestFiling/sweepInterval + 1 {
			s.expire(at(step.now))
		}
		require.Equal(t, []bool{step.first, step.first, step.second, step.cached},
			[]bool{has(s, first), has(s, shared), has(s, second), has(s, cached)}, "at %d", step.now)
	}
	require.Zero(t, s.heldBytes.Load()+s.cachedBytes)
	require.Empty(t, s.blobs)
}

func TestASurvivorLingersInPlaceOfTheFirstHolder(t *testing.T) {
	s, blobs := newCache(1<<20), randomBlobs(10)
	s.put(&segment{blobs: blobs, until: 12_000, lingerUntil: 28_000, custody: custody{partner: 5}})
	require.Empty(t, s.orphans(at(0), func(l incarnation) bool { return l == 5 }))
	orphans := s.orphans(at(0), func(incarnation) bool { return false })
	require.Len(t, orphans, 1)
	s.copied(orphans[0], 7)
	s.expire(at(28_000))
	require.True(t, has(s, blobs[0]))
}

func TestTheCacheYieldsToHeldBytes(t *testing.T) {
	s, blobs := newCache(100_000), randomBlobs(10_000, 10_000, 10_000, 85_000)
	for _, b := range blobs[:3] {
		s.putFetched("news", b, 12_000)
	}
	require.Equal(t, []bool{false, true, true}, []bool{has(s, blobs[0]), has(s, blobs[1]), has(s, blobs[2])})
	require.True(t, s.put(&segment{blobs: blobs[3:]}))
	require.Equal(t, []bool{false, true, true}, []bool{has(s, blobs[1]), has(s, blobs[2]), has(s, blobs[3])})
}
