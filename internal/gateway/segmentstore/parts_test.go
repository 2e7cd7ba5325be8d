package segmentstore

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

const partBytes, testParts = 100_000, 6

// inParts returns the blobs of a segment's parts, and then that of its whole rendition.
func inParts() held {
	h, whole, joined := held{channel: "news", blobs: randomBlobs(slices.Repeat([]int{partBytes}, testParts)...)}, Blob{}, []byte{}
	for i := range h.blobs {
		part, from := &h.blobs[i], min(i, 1)*376
		part.Suffix = []byte("its proof")
		part.Hash = proof.Sum(slices.Concat(part.Data, part.Suffix))
		whole.Slices, joined = append(whole.Slices, Slice{uint16(i), uint32(from)}), append(joined, part.Data[from:]...)
	}
	whole.Hash = proof.Sum(joined)
	h.blobs = append(h.blobs, whole)
	return h
}

// holdParts returns the second holder of the last.
func (f *fleet) holdParts(parts []Blob) (second string) {
	for part := range slices.Chunk(parts, 1) {
		holders, err := f.nodes["g0"].HoldPart(f.t.Context(), "news", 0, part)
		require.NoError(f.t, err)
		for name := range f.nodes { // The last to fetch would be the next taker, but for the earlier parts.
			f.requireGets(name, held{channel: "news", blobs: part, holders: holders})
		}
		second = holders[1]
	}
	return second
}

func (f *fleet) requireHeldTwiceAndNoMore(h held) {
	time.Sleep(3 * time.Second)
	var all int64
	for name, n := range f.nodes {
		f.requireGets(name, h)
		all += n.cache.heldBytes.Load()
	}
	require.InEpsilon(f.t, 2*testParts*partBytes, all, 0.01)
}

func TestASegmentInPartsIsSentAndKeptOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, h := newFleet(t, 4), inParts()
		var sent atomic.Int64
		for _, n := range f.nodes {
			n.cfg.Receiving = func(bytes int) func(bool) { sent.Add(int64(bytes)); return func(bool) {} }
		}
		f.holdParts(h.blobs[:testParts-1])
		var err error
		h.holders, h.until, err = f.nodes["g0"].Hold(t.Context(), "news", 0, h.blobs)
		require.NoError(t, err)
		require.InEpsilon(t, testParts*partBytes, sent.Load(), 0.01)
		f.requireHeldTwiceAndNoMore(h)

		for _, holder := range h.holders {
			f.kill(holder)
			f.requireHeldTwiceAndNoMore(h)
		}
	})
}

func TestASegmentOutlivesTheHolderOfItsFirstParts(t *testing.T) {
	for name, repairTime := range map[string]time.Duration{"before their repair": 0, "after their repair": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, h := newFleet(t, 4), inParts()
				f.kill(f.holdParts(h.blobs[:3]))
				time.Sleep(repairTime)
				f.holdParts(h.blobs[3 : testParts-1])
				var err error
				h.holders, h.until, err = f.nodes["g0"].Hold(t.Context(), "news", 0, h.blobs)
				require.NoError(t, err)
				f.kill("g0")
				f.requireHeldTwiceAndNoMore(h)
			})
		})
	}
}

func TestAStoreWithRoomForASegmentsPartsHasRoomForTheSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, h := newFleet(t, 0), inParts()
		f.start("g0", (testParts+1)*partBytes)
		f.start("g1", (testParts+1)*partBytes)
		f.announce()
		f.holdParts(h.blobs[:testParts-1])
		_, _, err := f.nodes["g0"].Hold(t.Context(), "news", 0, h.blobs)
		require.NoError(t, err)
		_, err = f.nodes["g0"].HoldPart(t.Context(), "news", 1, randomBlobs(partBytes))
		require.ErrorIs(t, err, ErrFull)
	})
}

func TestPartsThatShareTheirMediaKeepTheirOwnProofs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, h := newFleet(t, 2), inParts()
		twinOf := func(index uint16) Blob {
			suffix := []byte("another proof")
			return Blob{Hash: proof.Sum(slices.Concat(h.blobs[3].Data, suffix)), Slices: []Slice{{Blob: index}}, Suffix: suffix}
		}
		_, err := f.nodes["g0"].HoldPart(t.Context(), "news", 0, []Blob{h.blobs[3], twinOf(0)})
		require.NoError(t, err)
		h.blobs = append(h.blobs, twinOf(3))
		h.holders, h.until, err = f.nodes["g0"].Hold(t.Context(), "news", 0, h.blobs)
		require.NoError(t, err)
		f.requireHeldTwiceAndNoMore(h)
	})
}
