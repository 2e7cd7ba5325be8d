package segmentstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/version"
)

// chunkEnds are those of a usual segment, but for its last.
var chunkEnds = []uint32{250, 500, 750, 1000, 1250, 1500, 1750, 1875, 1937}

const usualBytes = 1_400_000

// A making is a segment whose blobs are being made at g0.
type making struct {
	held
	f     *fleet
	early *EarlyCopy
}

func (f *fleet) beginMaking(sizes ...int) *making {
	if sizes == nil {
		sizes = []int{700_000, 400_000, 200_000, 100_000}
	}
	return &making{held{channel: "news", blobs: randomBlobs(sizes...)}, f, f.nodes["g0"].BeginCopy("news", 0, 2000)}
}

// output gives the early copy a worker's chunks from the segment's start, in real time from fromMs on.
func (m *making) output(blobs []Blob, fromMs, untilMs uint32) {
	last := uint32(0)
	for _, ms := range chunkEnds {
		if ms > untilMs {
			return
		} else if ms > fromMs {
			time.Sleep(time.Duration(ms-last) * time.Millisecond)
		}
		for i, b := range blobs {
			from, to := len(b.Data)*int(last)/2000, len(b.Data)*int(ms)/2000
			piece := bytes.Clone(b.Data[from:to])
			m.early.Add(string(rune('a'+i)), from, piece, ms)
			clear(piece) // The fleet recycles it.
		}
		m.early.SendDue(false)
		last = ms
	}
}

// seal holds the segment, and checks that its second holder has every byte, and that nothing else is left anywhere.
func (m *making) seal() (took time.Duration) {
	m.f.t.Helper()
	time.Sleep(60 * time.Millisecond)
	start := time.Now()
	var err error
	m.holders, m.until, err = m.f.nodes["g0"].HoldRest(m.f.t.Context(), m.early, "news", 0, m.blobs)
	took = time.Since(start)
	require.NoError(m.f.t, err)
	second := m.f.nodes[m.holders[1]]
	for _, b := range m.blobs {
		require.True(m.f.t, bytes.Equal(b.Data, slices.Concat(second.cache.find("news", b.Hash, "").pieces(b.Hash)...)))
	}
	require.Equal(m.f.t, m.f.nodes["g0"].cache.heldBytes.Load(), second.cache.heldBytes.Load())
	return took
}

func (f *fleet) heldBytes() (total int64) {
	for _, n := range f.nodes {
		total += n.cache.heldBytes.Load()
	}
	return total
}

// timedSends records the size of each copy that g0 times.
func (f *fleet) timedSends() func() []int {
	var mu sync.Mutex
	var sizes []int
	f.nodes["g0"].cfg.Sending = func(bytes int) func(bool) {
		mu.Lock()
		defer mu.Unlock()
		sizes = append(sizes, bytes)
		return func(bool) {}
	}
	return func() []int {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(sizes)
	}
}

func TestOnlyTheLastChunkFollowsTheLastByte(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 4)
		sends, m := f.timedSends(), f.beginMaking()
		for _, n := range f.nodes {
			n.readDelay.Store(int64(time.Millisecond)) // A whole copy takes over 80 ms.
		}
		m.output(m.blobs, 0, 2000)
		require.Less(t, m.seal(), 15*time.Millisecond)
		require.Equal(t, []int{usualBytes / 2, usualBytes * 63 / 2000}, sends())
	})
}

func TestAnOutputThatComesAllAtOnceIsPassedOnAsItComes(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		const pieceBytes = 100_000
		f := newFleet(t, 2)
		sends, m := f.timedSends(), f.beginMaking(usualBytes)
		for from := 0; from < usualBytes-pieceBytes; from += pieceBytes {
			m.early.Add("a", from, m.blobs[0].Data[from:from+pieceBytes], 0) // Its worker tells of no progress until it has sent all.
			m.early.SendDue(true)
		}
		m.seal()
		require.Equal(t, []int{2 * pieceBytes, 2 * pieceBytes}, sends())
	})
}

func TestAChecksBytesAndAReplacementsAreNotSentAgain(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		m := f.beginMaking()
		m.output(m.blobs, 0, 1500)
		m.output(m.blobs, 1500, 2000)
		m.output(m.blobs, 2000, 2000)
		time.Sleep(time.Millisecond)
		require.EqualValues(t, usualBytes*1937/2000, f.heldBytes())
		m.seal()
	})
}

func TestEarlyBytesThatDifferFromTheSealedOnesAreNotHeld(t *testing.T) {
	for _, flawAt := range []int{0, 349_999, 350_000, 700_000*1937/2000 - 1} {
		simnet.Run(t, fmt.Sprint(flawAt), func(t *testing.T) {
			f := newFleet(t, 2)
			sends, m := f.timedSends(), f.beginMaking()
			wrong := slices.Clone(m.blobs)
			wrong[0].Data = bytes.Clone(wrong[0].Data)
			wrong[0].Data[flawAt] ^= 1
			m.output(wrong, 0, 2000)
			m.output(m.blobs, 2000, 2000)
			m.seal()
			require.Equal(t, 700_000+700_000*63/2000, sends()[1], "only that rendition is sent whole")
		})
	}
}

func TestRenditionsThatBeginAlikeEachGetTheirOwnBytes(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		m := f.beginMaking(400_000, 400_000, 400_000)
		m.blobs[1].Data, m.blobs[2] = append(bytes.Clone(m.blobs[0].Data[:399_999]), ^m.blobs[0].Data[399_999]), m.blobs[0]
		m.output(m.blobs, 0, 2000)
		m.seal()
	})
}

func TestEarlyBytesAreNotServedAndTakeRoomUntilTheyAreDropped(t *testing.T) {
	for name, end := range map[string]func(*making){
		"the segment is given up": func(m *making) { m.early.Close() },
		"the sender dies":         func(m *making) { m.f.kill("g0") },
		"the sender says no more": func(*making) { time.Sleep(earlyBytesLast + sweepInterval) },
	} {
		simnet.Run(t, name, func(t *testing.T) {
			f := newFleet(t, 2)
			m := f.beginMaking()
			for i, b := range m.blobs {
				m.early.Add(string(rune('a'+i)), 0, b.Data, 2000)
			}
			m.early.SendDue(false)
			time.Sleep(time.Millisecond)
			require.EqualValues(t, usualBytes, f.nodes["g1"].fill().used)
			m.holders = [2]string{"g0", "g1"}
			for name := range f.nodes {
				_, err := f.get(name, m.held, m.blobs[0].Hash)
				require.ErrorIs(t, err, ErrNotFound)
			}
			end(m)
			time.Sleep(time.Millisecond)
			require.Zero(t, f.nodes["g1"].fill().used)
		})
	}
}

func TestATakerThatHasLostTheEarlyBytesIsSentAll(t *testing.T) {
	for _, lostAtMs := range []uint32{1000, 1750, 2000} {
		simnet.Run(t, fmt.Sprint(lostAtMs), func(t *testing.T) {
			f := newFleet(t, 2)
			m := f.beginMaking()
			m.output(m.blobs, 0, lostAtMs)
			time.Sleep(earlyBytesLast + sweepInterval)
			m.output(m.blobs, lostAtMs, 2000)
			m.seal()
		})
	}
}

func TestEarlyBytesNeverOverfillTheirTaker(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 1)
		small := f.start("g1", 1_200_000)
		f.announce()
		m := f.beginMaking()
		m.output(m.blobs, 0, 1500)
		time.Sleep(time.Millisecond)
		require.EqualValues(t, usualBytes*3/4, small.fill().used)
		m.output(m.blobs, 1500, 2000)
		require.Zero(t, small.fill().used)

		f.start("g2", 0)
		f.announce()
		m.seal()
		require.Equal(t, "g2", m.holders[1])
	})
}

func TestATakerThatFailsIsReplacedBeforeTheLastByte(t *testing.T) {
	for _, fault := range []string{"freezes", "dies"} {
		simnet.Run(t, fault, func(t *testing.T) {
			f := newFleet(t, 3)
			first, m, resume := f.favourite("g0", "news").name, f.beginMaking(), func() {}
			m.output(m.blobs, 0, 1250)
			if fault == "dies" {
				f.kill(first)
			} else {
				resume = f.pause(first)
			}
			sends := f.timedSends()
			m.output(m.blobs, 1250, 2000)
			require.Less(t, m.seal(), 5*time.Millisecond, "it %s", fault)
			require.NotEqual(t, first, m.holders[1])
			require.Equal(t, usualBytes*63/2000, sends()[1])
			resume()
			time.Sleep(time.Second)
			require.Equal(t, 2*f.nodes["g0"].cache.heldBytes.Load(), f.heldBytes())
		})
	}
}

func TestBytesThatAFrozenTakersLinkHasYetToWriteAreNotRecycled(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		m := f.beginMaking()
		f.pause(f.favourite("g0", "news").name)
		m.output(m.blobs, 0, 2000)
		head := m.early.finish(&segment{blobs: m.blobs})
		require.Len(t, head.starts, len(m.blobs))
		require.Empty(t, head.streams)
	})
}

func TestAnEarlyCopyInItsOwnZoneGivesWayToAnother(t *testing.T) {
	inZones(t, "east.a.1 east.a.2", func(f *fleet) {
		blobs, early := randomBlobs(usualBytes), f.nodes["east.a.1"].BeginCopy("news", 0, 2000)
		early.Add("a", 0, blobs[0].Data[:usualBytes/2], 1000)
		early.SendDue(false)
		f.start("east.b.1", 0)
		f.announce()
		require.NotZero(t, f.nodes["east.a.2"].fill().used)
		holders, _, err := f.nodes["east.a.1"].HoldRest(f.t.Context(), early, "news", 0, blobs)
		require.NoError(t, err)
		require.Equal(t, "east.b.1", holders[1])
		time.Sleep(time.Millisecond)
		require.Zero(t, f.nodes["east.a.2"].fill().used)
	})
}

func TestALowLatencySegmentsSourceGoesWhereItsPartsAre(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f, parts := newFleet(t, 4), inParts().blobs
		m := f.beginMaking(usualBytes)
		partsAt := f.holdParts(parts[:testParts])
		other := slices.DeleteFunc(f.nodes["g0"].links(), func(l *link) bool { return l.name == partsAt })[0]
		f.nodes["g0"].cache.shelves["news"].reader = other.name // It would be the next taker.
		sends := f.timedSends()
		m.output(m.blobs, 0, 2000)
		holders, _, err := f.nodes["g0"].HoldRest(t.Context(), m.early, "news", 0, append(parts, m.blobs...))
		require.NoError(t, err)
		require.Equal(t, partsAt, holders[1])
		require.Equal(t, []int{usualBytes / 2, usualBytes * 63 / 2000}, sends())
	})
}

func TestASmallSegmentIsStillOneMessage(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		sends, m := f.timedSends(), f.beginMaking(16_000, 8000, 4000, 2000)
		m.output(m.blobs, 0, 2000)
		require.Zero(t, f.heldBytes())
		m.seal()
		require.Equal(t, []int{30_000}, sends())
	})
}

func TestAGatewayOfVersion8IsSentTheWholeCopyOnce(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 1)
		f.nodes["g0"].tls.NextProtos = []string{version.Name(string(protocol), 8)}
		f.start("g1", 0)
		f.announce()
		sends, m := f.timedSends(), f.beginMaking()
		m.output(m.blobs, 0, 2000)
		m.seal()
		require.Equal(t, []int{usualBytes}, sends())
	})
}

// BenchmarkEarlyCopy is BenchmarkHold's 1.4MB, in the chunks of a usual segment.
func BenchmarkEarlyCopy(b *testing.B) {
	f, blobs := newFleet(b, 2), randomBlobs(760_000, 360_000, 180_000, 100_000, 1_800)
	store, names := f.nodes["g0"], []string{"a", "b", "c", "d"}
	b.ReportAllocs()
	for n := uint64(0); b.Loop(); n++ {
		early, last := store.BeginCopy("news", 0, 2000), 0
		for _, ms := range chunkEnds {
			for i, name := range names {
				data := blobs[i].Data
				early.Add(name, len(data)*last/2000, data[len(data)*last/2000:len(data)*int(ms)/2000], ms)
			}
			early.SendDue(false)
			last = int(ms)
		}
		for i := range blobs {
			binary.BigEndian.PutUint64(blobs[i].Hash[:], n)
		}
		_, _, err := store.HoldRest(b.Context(), early, "news", 0, blobs)
		require.NoError(b, err)
		if n%64 == 0 {
			f.clock.Add(1 << 30)
			for _, node := range f.nodes {
				node.sweep()
			}
		}
	}
}
