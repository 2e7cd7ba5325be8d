package ingest_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

func TestAStallEndsItsSegmentAndTheBacklogIsDatedByItsCapture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, leads := watched()
		stream, feed := io.Pipe()
		began := time.Now()
		go func() {
			defer feed.Close()
			for i, packet := range slices.Collect(slices.Chunk(piece(0, 24_000), mpegts.PacketBytes)) {
				if time.Sleep(time.Until(began.Add(time.Duration(i-2) * frameTime))); i == 152 {
					time.Sleep(9 * time.Second)
				}
				_, _ = feed.Write(packet)
			}
		}()
		require.NoError(t, publisher.ServePipe(t.Context(), ingest.NewServer(p), key, stream))
		assert.Equal(t, 720, p.frames())
		assert.LessOrEqual(t, slices.Max(leads()), 3500*time.Millisecond, "the longest that a segment was open")
		captured := began.UnixMilli()
		for _, s := range p.listed() {
			assert.InDelta(t, captured, s.Header.Time, 500, "the date of position %d", s.Source.Position)
			assert.False(t, s.Source.Discontinuity)
			captured += int64(s.Source.DurationMs)
		}
	})
}

func TestAnUploaderThatHasCaughtUpIsNoLongerAhead(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.submit = func(submitted) error { time.Sleep(5500 * time.Millisecond); return nil }
		var requests sync.WaitGroup
		sent := make([]time.Time, 10)
		for seq := range sent {
			// The first four come together, as after a retry.
			if time.Sleep(time.Millisecond); seq > 3 {
				time.Sleep(2 * time.Second)
			}
			sent[seq] = time.Now()
			requests.Go(func() { assert.Equal(u.t, http.StatusOK, u.put(seq, piece(seq, 2000)).Code) })
		}
		requests.Wait()
		for seq, s := range u.listed()[4:] {
			assert.WithinDuration(u.t, sent[4+seq], s.Ingested, 0, "when the 6 s of upload %d began", 4+seq)
		}
	})
}

func TestANewcomerTakesOverOnlyOnceItCanBePlayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := watched()
		server := ingest.NewServer(p)
		var encoders sync.WaitGroup
		encoders.Go(func() {
			assert.NoError(t, publisher.ServePipe(t.Context(), server, key, captured(piece(0, 10_000), nil)))
		})
		time.Sleep(3 * time.Second)
		info, _ := mpegts.Scan(piece(0, 3000))
		keyless := mpegts.Write(mpegts.H264, info.Video.Frames()[1:], nil)
		require.ErrorContains(t, publisher.ServePipe(t.Context(), server, key, captured(keyless, nil)), "before its first keyframe")
		huge := filler.Fill(1, 8192, 4320, []mpegts.Time{0, 3000}, 0)
		require.ErrorContains(t, publisher.ServePipe(t.Context(), server, key, bytes.NewReader(nil)), "before any video")
		require.ErrorContains(t, publisher.ServePipe(t.Context(), server, key, bytes.NewReader(keyless[:2*188])), "before any video")
		require.ErrorContains(t, publisher.ServePipe(t.Context(), server, key, bytes.NewReader(huge)), "8192x4320")
		encoders.Wait()
		assert.Equal(t, 300, p.frames())
		assert.Len(t, p.ends, 1)
	})
}

// Each comes back a second after it is dropped.
func TestEncodersThatKeepReplacingEachOtherLoseNoneOfTheShow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := watched()
		server, end := ingest.NewServer(p), time.Now().Add(30*time.Second)
		var encoders sync.WaitGroup
		for range 2 {
			encoders.Go(func() {
				for ; time.Until(end) > 0; time.Sleep(time.Second) {
					stream := captured(piece(0, int(time.Until(end).Milliseconds())+100), nil)
					_ = publisher.ServePipe(t.Context(), server, key, stream)
					stream.Close()
				}
			})
			time.Sleep(3 * time.Second)
		}
		encoders.Wait()
		assert.Greater(t, p.current.Number, uint64(5))
		assert.InDelta(t, 900, p.frames(), 320)
	})
}

func TestASecondSenderWithTheSameNamesIsRefusedUnlessItBeginsAt0(t *testing.T) {
	withUploads(t, func(u *uploads) {
		var requests sync.WaitGroup
		for seq := range 9 {
			u.ok(seq, piece(seq, 2000))
			if time.Sleep(time.Second); seq >= 3 && seq < 8 {
				requests.Go(func() {
					w := u.put(seq-2, piece(100+seq, 2000))
					assert.Equal(u.t, http.StatusConflict, w.Code)
					assert.Contains(u.t, w.Body.String(), "from another")
				})
			}
			time.Sleep(time.Second)
		}
		requests.Wait()
		assert.Equal(u.t, slices.Repeat([]int{2000}, 9), u.shape())

		for seq := range 5 {
			u.ok(seq, piece(200+seq, 2000))
			time.Sleep(time.Second)
			u.refused(9+seq, http.StatusConflict)
			time.Sleep(time.Second)
		}
		assert.Equal(u.t, []int{200, 201, 202, 203, 204}, u.order()[9:])
	})
}

func TestAnUploadThatCannotBePlayedLeavesTheEncoderOnAir(t *testing.T) {
	withUploads(t, func(u *uploads) {
		var encoder sync.WaitGroup
		encoder.Go(func() {
			assert.NoError(u.t, publisher.ServePipe(u.t.Context(), u.server.Server, key, captured(piece(0, 8000), nil)))
		})
		time.Sleep(3 * time.Second)
		info, _ := mpegts.Scan(piece(0, 2000))
		assert.Contains(u.t, u.put(0, mpegts.Write(mpegts.H264, info.Video.Frames()[1:], nil)).Body.String(), "no keyframe")
		encoder.Wait()
		assert.Equal(u.t, 240, u.frames())
	})
}

func TestAnEncoderThatReconnectsDoesNotWaitForItsSilentConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := watched()
		var ended []uint32
		p.submit = func(s submitted) error {
			p.mu.Lock()
			defer p.mu.Unlock()
			if s.Source.Broadcast == 1 {
				ended = append(ended, s.Source.Frames)
			}
			return nil
		}
		server := ingest.NewServer(p)
		silent, hangUp := io.Pipe()
		defer hangUp.Close()
		var encoders sync.WaitGroup
		encoders.Go(func() {
			assert.ErrorIs(t, publisher.ServePipe(t.Context(), server, key, io.MultiReader(captured(piece(0, 3000), nil), silent)), playview.ErrFenced)
		})
		time.Sleep(3100 * time.Millisecond)
		encoders.Go(func() {
			assert.NoError(t, publisher.ServePipe(t.Context(), server, key, captured(piece(0, 4000), nil)))
		})
		time.Sleep(1700 * time.Millisecond) // A stream without audio shows that after 1.5 s.
		assert.EqualValues(t, 2, p.number())
		encoders.Wait()
		assert.Equal(t, []uint32{60, 29}, ended, "the segment that was open is ended, and not abandoned")
	})
}

func TestAStreamsSegmentsAfterAShortStallKeepTheirOwnSixSeconds(t *testing.T) {
	requireOwnSixSecondsAfter(t, 4300*time.Millisecond, 0)
}

func requireOwnSixSecondsAfter(t *testing.T, stall time.Duration, room int) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := watched()
		p.submit = func(submitted) error { time.Sleep(3 * time.Second); return nil }
		stream, feed := io.Pipe()
		began := time.Now()
		stallEnds := began.Add(5800*time.Millisecond + stall)
		go func() {
			defer feed.Close()
			for i, packet := range slices.Collect(slices.Chunk(piece(0, 24_000), mpegts.PacketBytes)) {
				if time.Sleep(time.Until(began.Add(time.Duration(i-2) * frameTime))); time.Until(stallEnds) <= stall {
					time.Sleep(time.Until(stallEnds))
				}
				_, _ = feed.Write(packet)
			}
		}()
		require.NoError(t, publisher.ServePipe(t.Context(), ingest.NewServer(&lender{Gateway: p, room: room}), key, stream))
		captured := began
		for _, s := range p.listed() {
			captured = captured.Add(time.Duration(s.Source.DurationMs) * time.Millisecond)
			came := slices.MaxFunc([]time.Time{captured, stallEnds}, time.Time.Compare)
			assert.Less(t, s.Ingested.Sub(came), 100*time.Millisecond, "the 6 s of position %d began late", s.Source.Position)
		}
	})
}

func TestAStreamsSegmentsAfterALongStallKeepTheirOwnSixSeconds(t *testing.T) {
	requireOwnSixSecondsAfter(t, 12*time.Second, ingest.MaxBacklog)
}
