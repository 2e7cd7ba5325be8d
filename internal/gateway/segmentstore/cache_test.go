package segmentstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func at(now playview.Time) func(string) playview.Time {
	return func(string) playview.Time { return now }
}

func newCache(limit int64) *cache { return &cache{limit: limit, shelves: map[string]*shelf{}} }

func has(c *cache, b Blob) bool { return c.find("news", b.Hash, "") != nil }

// fetched adds a blob as a fetch does, with a viewer.
func fetched(c *cache, b Blob, cut func()) (done func()) {
	return c.lend(&segment{channel: "news", blobs: []Blob{b}, lingerUntil: playview.Time(10_000).Add(fetchedFor)}, cut)
}

func TestBytesGoOnlyAfterTheirGrace(t *testing.T) {
	c, blobs := newCache(1<<20), randomBlobs(10, 20, 30, 40)
	first, second, shared, cached := blobs[0], blobs[1], blobs[2], blobs[3]
	c.hold(&segment{id: segmentID{1, 1}, channel: "news", blobs: []Blob{first, shared}, until: 12_000, lingerUntil: 28_000, custody: custody{partner: 5}})
	c.hold(&segment{id: segmentID{2, 1}, channel: "news", blobs: []Blob{second, shared}, until: 12_000, lingerUntil: 28_000, custody: custody{partner: 5}})
	c.hold(&segment{id: segmentID{1, 2}, channel: "news", position: playview.MinEntries, until: 18_000, lingerUntil: 34_000, custody: custody{partner: 5}})
	fetched(c, cached, nil)()

	for _, step := range []struct {
		now           playview.Time
		held, fetched bool
	}{{12_000, true, true}, {14_000, true, true}, {14_001, true, false}, {28_000, true, false}, {28_001, false, false}} {
		require.Empty(t, c.sweep(at(step.now), only(5)))
		require.Equal(t, []bool{step.held, step.held, step.held, step.fetched},
			[]bool{has(c, first), has(c, shared), has(c, second), has(c, cached)}, "at %d", step.now)
		kept := c.find("news", second.Hash, "")
		require.Equal(t, step.held, kept != nil && kept.held, "no copy depends on spare room")
	}
	c.sweep(at(81_000), only())
	c.sweep(at(81_000), only())
	require.Zero(t, c.heldBytes.Load()+c.spareBytes.Load())
	require.Empty(t, c.shelves)
}

func TestAChannelsLastSegmentsAreKeptAndRepairedWhileTheyMayOverstay(t *testing.T) {
	c, blobs := newCache(1<<20), randomBlobs(10, 10, 10, 10, 10)
	hold := func(position proof.Position, now playview.Time) {
		c.hold(&segment{
			id: segmentID{1, uint64(position)}, channel: "news", position: position, blobs: blobs[position : position+1],
			until: now + 12_000, lingerUntil: now + 26_500, custody: custody{partner: 5},
		})
	}
	keptAt := func(now playview.Time) (kept []int) {
		c.sweep(at(now), only(5))
		for i, b := range blobs {
			if has(c, b) {
				kept = append(kept, i)
			}
		}
		return kept
	}
	for _, position := range []proof.Position{3, 2, 1, 0} { // Positions say which are last, and not the order of coming.
		hold(position, 0)
	}
	require.Equal(t, []int{1, 2, 3}, keptAt(40_000))
	orphans := c.sweep(at(40_000), only())
	require.Len(t, orphans, 3)
	for _, seg := range orphans {
		c.copied(seg, 5)
	}

	hold(4, 50_000)
	require.Equal(t, []int{1, 2, 3, 4}, keptAt(62_000), "a segment lingers after it has been replaced")
	require.Equal(t, []int{2, 3, 4}, keptAt(62_001))
	require.Equal(t, []int{2, 3, 4}, keptAt(72_000))
	require.Equal(t, []int{4}, keptAt(75_000))
	require.Empty(t, keptAt(125_000))
}

func TestASecondHolderThatIsShortOfMemoryKeepsARemovedSegment(t *testing.T) {
	c, blobs := newCache(100_000), randomBlobs(30_000, 30_000, 30_000)
	for i, b := range blobs {
		c.hold(&segment{id: segmentID{1, uint64(i)}, channel: "news", blobs: []Blob{b}, until: 12_000, lingerUntil: 28_000, custody: custody{partner: 5}})
	}
	c.sweep(at(15_000), only(5))
	require.True(t, has(c, blobs[0]), "the removed segment was dropped")
}

func TestASurvivorLingersInPlaceOfTheFirstHolder(t *testing.T) {
	c, blobs := newCache(1<<20), randomBlobs(10)
	c.hold(&segment{channel: "news", blobs: blobs, until: 12_000, lingerUntil: 28_000, custody: custody{partner: 5}})
	require.Empty(t, c.sweep(at(0), only(5)))
	orphans := c.sweep(at(0), only())
	require.Len(t, orphans, 1)
	require.Empty(t, c.sweep(at(0), only()), "it is being copied")
	c.copied(orphans[0], 7)
	c.sweep(at(28_000), only())
	require.True(t, has(c, blobs[0]))
}

func TestTheCacheYieldsToHeldBytes(t *testing.T) {
	c, blobs := newCache(100_000), randomBlobs(10_000, 10_000, 10_000, 85_000)
	for _, b := range blobs[:3] {
		fetched(c, b, nil)()
	}
	require.Equal(t, []bool{false, true, true}, []bool{has(c, blobs[0]), has(c, blobs[1]), has(c, blobs[2])})
	require.True(t, c.hold(&segment{channel: "news", blobs: blobs[3:]}))
	require.Equal(t, []bool{false, true, true}, []bool{has(c, blobs[1]), has(c, blobs[2]), has(c, blobs[3])})
}

func TestViewersWhoNeverReadLoseTheirSegmentsToNewOnes(t *testing.T) {
	const size = 10_000
	c := newCache(40 * (size + blobOverhead))
	var cut []int
	for i, b := range randomBlobs(slices.Repeat([]int{size}, 100)...) {
		done := fetched(c, b, func() { cut = append(cut, i) })
		if i >= 5 && i < 80 {
			done()
		}
		if i < 80 {
			require.Empty(t, cut, "what nobody downloads goes first")
		}
	}
	require.EqualValues(t, 10*(size+blobOverhead), c.spareBytes.Load())
	require.Equal(t, []int{0, 1, 2, 3, 4, 80, 81, 82, 83, 84, 85, 86, 87, 88, 89}, cut)
}

func TestADownloadThatOutlastsItsSegmentGoesOnAndIsCounted(t *testing.T) {
	c, seg := newCache(1<<20), &segment{channel: "news", blobs: randomBlobs(10_000)}
	c.hold(seg)
	done := c.lend(seg, func() { t.Error("it was cut off") })
	require.Zero(t, c.spareBytes.Load(), "held bytes count once")
	for range 2 {
		c.sweep(at(75_000), only())
		require.Equal(t, [2]int64{0, seg.cost()}, [2]int64{c.heldBytes.Load(), c.spareBytes.Load()})
	}
	done()
	c.sweep(at(75_000), only())
	require.Zero(t, c.spareBytes.Load())
}
