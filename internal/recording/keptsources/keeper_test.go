package keptsources

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// A simulation is one channel's life, with two recorders, on a simulated clock.
type simulation struct {
	*world
	random  *rand.Rand
	dirs    [2]string
	keepers [2]*Keeper
	stops   [2]func()
	began   time.Time

	// The playlist goes on with this broadcast at next.
	broadcast uint64
	next      proof.Position
	// wanted has the recording that each source must end up in.
	wanted map[segment]uint32
}

func (s *simulation) start(i int) {
	ctx, cancel := context.WithCancel(s.t.Context())
	k, done := s.openKeeper(s.dirs[i], 1<<30), make(chan struct{})
	go func() { k.Run(ctx); close(done) }()
	s.keepers[i], s.stops[i] = k, func() { cancel(); <-done }
}

// cut waits for the sender's segment at a position. Meanwhile a recorder may restart, and the first may lose its disk.
func (s *simulation) cut(position proof.Position) segment {
	if time.Sleep(2 * time.Second); s.random.IntN(15) == 0 {
		i := s.random.IntN(2)
		if s.stops[i](); i == 0 {
			require.NoError(s.t, os.RemoveAll(s.dirs[i]))
		}
		s.start(i)
	}
	synctest.Wait()
	return segment{s.broadcast, position, uint64(time.Since(s.began).Seconds())}
}

func (s *simulation) offer(source segment, terms proof.Hash) {
	for _, k := range s.keepers {
		s.give(k, source, terms)
	}
}

func (s *simulation) lose(position proof.Position) {
	source := s.cut(position)
	s.offer(source, s.terms)
	s.wanted[source] = s.nextRef().Number
}

func (s *simulation) listNext() segment {
	source := s.cut(s.next)
	s.list(source)
	if s.next++; s.random.IntN(4) == 0 {
		s.writePack(false)
	}
	return source
}

func (s *simulation) gapNext() {
	s.gap(s.next)
	s.next++
}

func (s *simulation) outage(segments proof.Position) {
	s.change(func() { s.out = true })
	for i := range segments {
		s.lose(s.next + i)
	}
	s.change(func() { s.out = false })
	time.Sleep(2 * checkEvery)
}

func (s *simulation) beginBroadcast() {
	for s.broadcast++; s.random.IntN(3) == 0; s.gapNext() {
		s.lose(s.next)
	}
	s.listNext()
}

func (s *simulation) endRecording() {
	s.writePack(false)
	time.Sleep(time.Minute)
	s.writePack(true)
	time.Sleep(time.Duration(s.random.IntN(60)) * time.Second)
}

func (s *simulation) step() {
	some := proof.Position(1 + s.random.IntN(5))
	switch s.random.IntN(10) {
	case 0: // The workers are out.
		s.lose(s.next)
		s.gapNext()
	case 1: // It is refused, and its position is used again.
		s.lose(s.next)
	case 2: // Its sender never hears that it was listed.
		s.offer(s.listNext(), s.terms)
	case 3:
		for s.outage(some); some > 0; some-- {
			s.gapNext()
		}
	case 4: // The outage leaves the sender too far ahead.
		s.outage(some)
		s.broadcast++
	case 5: // The encoder leaves meanwhile.
		s.outage(some)
		s.endRecording()
		s.beginBroadcast()
	case 6: // An order comes, and a sender that is cut off goes on.
		time.Sleep(2 * checkEvery)
		old := s.terms
		s.change(func() { s.terms = proof.Sum(old[:]) })
		for i := range some {
			s.offer(s.cut(s.next+i), old)
		}
		s.beginBroadcast()
	case 7:
		if s.random.IntN(3) == 0 {
			s.deleteNewest()
		}
	case 8: // The broadcast is cut off for so long that it goes on in another recording.
		s.writePack(true)
		s.lose(s.next)
		time.Sleep(endPatience / 2)
		s.gapNext()
		s.writePack(false)
	}
	s.listNext()
}

func TestEverySourceEndsUpBesideItsRecordingAndNoOtherDoes(t *testing.T) {
	// The last few each found a source in the wrong recording.
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 42, 62, 288, 294} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := &simulation{world: newWorld(t), random: rand.New(rand.NewPCG(seed, 0)), dirs: [2]string{t.TempDir(), t.TempDir()}, began: time.Now(), wanted: map[segment]uint32{}}
				s.start(0)
				s.start(1)
				s.beginBroadcast()
				for range 30 {
					s.step()
				}
				s.endRecording()
				time.Sleep(homelessPatience + time.Minute)
				for source, number := range s.wanted {
					head, err := s.store.Head(t.Context(), recording.Ref{Channel: news, Number: number})
					if require.NoError(t, err); head.Deleted {
						delete(s.wanted, source)
					}
				}
				stored := s.stored()
				for source, number := range s.wanted {
					assert.Equal(t, number, stored[source], "the recording of %+v", source)
					delete(stored, source)
				}
				require.Empty(t, stored)
				for i, stop := range s.stops {
					stop()
					require.Empty(t, filesIn(s.dirs[i]))
				}
			})
		})
	}
}

func TestADeletedChannelsSourcesLeaveTheDiskAndALostOnesAreStored(t *testing.T) {
	for state, want := range map[v1.GetRetentionResponse_State]int{v1.GetRetentionResponse_STATE_DELETED: 0, v1.GetRetentionResponse_STATE_UNSPECIFIED: 1} {
		w, dir := newWorld(t), t.TempDir()
		k := w.openKeeper(dir, 1<<20)
		w.record("1g")
		w.give(k, segment{1, 1, 2}, w.terms)
		w.state, w.terms = state, proof.Hash{}
		_, err := k.settle(t.Context(), news)
		require.NoError(t, err)
		require.Len(t, w.stored(), want)
		require.Empty(t, filesIn(dir))
	}
}

func TestNoSourceIsDiscardedOnTheWordOfALedgerThatMayLackOrders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, dir := newWorld(t), t.TempDir()
		k := w.openKeeper(dir, 1<<20)
		w.orders = &v1.ChannelOrders{InDoubt: true}
		w.giveDated(w.dated(segment{broadcast: 1, position: 1}), k)
		for range 3 {
			w.settle(k)
			time.Sleep(time.Hour)
		}
		require.NotEmpty(t, filesIn(dir))
		require.Empty(t, w.stored())
		w.orders.InDoubt = false
		w.settle(k)
		require.Empty(t, filesIn(dir))
		require.Empty(t, w.stored())
	})
}

func TestASourceIsReportedAsDroppedOnlyIfEveryRecorderDroppedIt(t *testing.T) {
	w := newWorld(t)
	w.record("1gg1")
	both, one := segment{1, 1, 2}, segment{1, 2, 4}
	full, nearlyFull := w.openKeeper(t.TempDir(), 1), w.openKeeper(t.TempDir(), int64(len(one.data())))
	w.give(nearlyFull, one, w.terms)
	for _, s := range []segment{both, one} {
		require.ErrorIs(t, full.disk.add(s.header(news, w.terms, s.data()), s.data()), ErrNoRoom)
	}
	for _, k := range []*Keeper{full, nearlyFull} {
		_, err := k.settle(t.Context(), news)
		require.NoError(t, err)
	}
	kept, dropped, err := w.store.Sources(t.Context(), w.tip.Ref)
	require.NoError(t, err)
	require.Equal(t, []int{1, 1}, []int{len(kept), len(dropped)})
	require.Equal(t, []segment{one, both}, []segment{segmentOf(kept[0]), segmentOf(dropped[0])})
}

// hookedObjects calls a function before each write of a kept source.
type hookedObjects struct {
	recording.Objects
	before func() error
}

func (o hookedObjects) Create(ctx context.Context, key string, parts [][]byte) error {
	if strings.Contains(key, "source-kept") {
		if err := o.before(); err != nil {
			return err
		}
	}
	return o.Objects.Create(ctx, key, parts)
}

func TestASourceOutlastsTheStoresFailureButNotItsRecordingsDeletion(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	k, objects := w.openKeeper(dir, 1<<20), w.store.Objects
	w.record("1g1")
	w.give(k, segment{1, 1, 2}, w.terms)

	w.store.Objects = hookedObjects{objects, func() error { return io.ErrClosedPipe }}
	_, err := k.settle(t.Context(), news)
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.NotEmpty(t, filesIn(dir))

	w.store.Objects = hookedObjects{objects, func() error { w.deleteNewest(); return nil }}
	_, err = k.settle(t.Context(), news)
	require.NoError(t, err)
	require.Empty(t, filesIn(dir))
	require.Len(t, filesIn(filepath.Join(w.store.Folder, news.Prefix(), "*")), 1, "only its tombstone is left")
}
