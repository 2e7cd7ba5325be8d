package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

const frameTime = time.Second / 30

// captured returns a reader of pieces, whose frames are one packet each, and come at their capture times. It ends with err.
func captured(data []byte, err error) io.ReadCloser {
	stream, feed := io.Pipe()
	go func() {
		for packet := range slices.Chunk(data, mpegts.PacketBytes) {
			if packet[1]&0x1f == 1 {
				time.Sleep(frameTime)
			}
			if _, err := feed.Write(packet); err != nil {
				return
			}
		}
		feed.CloseWithError(err)
	}()
	return stream
}

// watched returns a pipeline that opens each position at its header, and a function that says how long before its trailer each came.
func watched() (*pipeline, func() []time.Duration) {
	var headers sync.Map
	p := &pipeline{header: func(s ingest.Segment) error {
		headers.LoadOrStore(s.Stream, time.Now())
		s.Opened()
		return nil
	}}
	return p, func() (leads []time.Duration) {
		for _, s := range p.listed() {
			at, _ := headers.Load(s.Stream)
			leads = append(leads, s.Ingested.Sub(at.(time.Time)).Round(100*time.Millisecond))
		}
		return leads
	}
}

func TestASegmentInRealTimeIsSubmittedAtItsFirstFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, leads := watched()
		p.submit = func(submitted) error { time.Sleep(5 * time.Second); return nil }
		require.NoError(t, publisher.ServePipe(t.Context(), ingest.NewServer(p), key, captured(piece(0, 20_000), nil)))
		assert.Equal(t, 600, p.frames())
		for i, s := range p.listed()[1:] {
			assert.InDelta(t, 2*time.Second, leads()[i+1], float64(100*time.Millisecond))
			assert.EqualValues(t, [3]uint32{uint32(60 * (i + 1)), 30_000, 2000}, [3]uint32{s.Header.LeadIn, s.Header.FrameRate, s.Header.NominalMs})
			assert.InDelta(t, s.Ingested.UnixMilli()-2000, s.Header.Time, 70)
		}
	})
}

func TestARefusalAtTheHeaderIsRetriedUntilTheTrailer(t *testing.T) {
	for _, refusal := range []error{ingest.ErrNoFunds, ingest.ErrOverloaded} {
		for until, want := range map[time.Duration][]int{5900 * time.Millisecond: {2000, 2000, 2000, 2000, 2000, 2000}, 9 * time.Second: {2000, 2000, -2000, 2000}} {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				p := &pipeline{header: func(s ingest.Segment) error {
					time.Sleep(300 * time.Millisecond)
					if age := time.Since(began); age > 4*time.Second && age < until {
						return refusal
					}
					s.Opened()
					return nil
				}}
				err := publisher.ServePipe(t.Context(), ingest.NewServer(p), key, captured(piece(0, 12_000), nil))
				assert.Equal(t, len(want) < 6, errors.Is(err, refusal))
				assert.Equal(t, want, (&uploads{pipeline: p}).shape())
				assert.EqualValues(t, len(want), p.current.Next, "no position is left for a gap")
			})
		}
	}
}

func TestTheSixSecondsCountFromTheTrailer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		p := &pipeline{header: func(ingest.Segment) error {
			if age := time.Since(began); age > 4*time.Second && age < 11800*time.Millisecond {
				return ingest.ErrUnavailable
			}
			return nil
		}}
		require.NoError(t, publisher.ServePipe(t.Context(), ingest.NewServer(p), key, captured(piece(0, 16_000), nil)))
		assert.Equal(t, 480, p.frames())
	})
}

func TestAStreamThatBreaksOffEndsItsSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := watched()
		require.ErrorIs(t, publisher.ServePipe(t.Context(), ingest.NewServer(p), key, captured(piece(0, 5000), io.ErrClosedPipe)), io.ErrClosedPipe)
		assert.Equal(t, []int{2000, 2000, 1000}, (&uploads{pipeline: p}).shape())
	})
}

func TestAKeyThatIsRotatedInTheMiddleOfASegmentGetsNoneOfItListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := watched()
		time.AfterFunc(5*time.Second, func() { p.mu.Lock(); p.revoked = true; p.mu.Unlock() })
		stream := captured(piece(0, 8000), nil)
		require.ErrorIs(t, publisher.ServePipe(t.Context(), ingest.NewServer(p), key, stream), ingest.ErrUnauthorized)
		stream.Close()
		assert.Equal(t, 120, p.frames())
		time.Sleep(time.Second)
	})
}

func TestASegmentThatOutgrowsTheMemoryIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, ends := budget.New(16<<20), make(chan error, 1)
		p := &pipeline{header: func(s ingest.Segment) error {
			s.Memory.Share()
			go func() {
				defer s.Memory.Release()
				_, err := s.Await(context.Background())
				time.Sleep(time.Second)
				assert.GreaterOrEqual(t, memory.Used(), len(s.Stream.Snapshot().Data), "what a pipeline keeps is still counted")
				ends <- err
			}()
			return nil
		}}
		info, _ := mpegts.Scan(piece(0, 1800))
		frames := info.Video.Frames()
		stream, feed := io.Pipe()
		go func() {
			w := mpegts.NewWriter(mpegts.H264, 0, "", 0)
			for i, f := range frames {
				if time.Sleep(frameTime); i > 47 {
					f.Data = append(f.Data, slices.Repeat([]byte{1}, 800<<10)...)
				}
				w.Video(f)
				_, _ = feed.Write(w.Take())
			}
			feed.Close()
		}()
		require.ErrorIs(t, publisher.ServePipe(t.Context(), ingest.NewServerWithin(p, memory), key, stream), budget.ErrFull)
		stream.Close()
		require.ErrorContains(t, <-ends, "broke off")
		time.Sleep(time.Second)
		assert.Zero(t, memory.Used())
	})
}

func (u *uploads) putLive(seq int, data []byte, err error) int {
	return u.request(http.MethodPut, fmt.Sprintf("/live/%s/%d.ts", key, seq), captured(data, err)).Code
}

func withWatchedUploads(t *testing.T, test func(*uploads, func() []time.Duration)) {
	withUploads(t, func(u *uploads) {
		p, leads := watched()
		u.pipeline, u.server = p, serve(member{newGroup(p), 1})
		test(u, leads)
	})
}

func TestAnUploadAtItsCapturePaceIsSubmittedWhileItArrives(t *testing.T) {
	withWatchedUploads(t, func(u *uploads, leads func() []time.Duration) {
		for _, seq := range []int{0, 1, 2, 2, 4, 5} {
			require.Equal(u.t, http.StatusOK, u.putLive(seq, piece(seq, 2000), nil))
		}
		assert.Equal(u.t, []int{0, 1, 2, 4, 5}, u.order())
		assert.Equal(u.t, []int{2000, 2000, 2000, -2000, 2000}, u.shape())
		for i, streamed := range []bool{false, true, true, false, true} {
			assert.Equal(u.t, streamed, leads()[i] >= 1500*time.Millisecond, "segment %d came %s early", i, leads()[i])
		}
	})
}

func TestAnUploadThatBreaksOffIsNotListedTwice(t *testing.T) {
	cutShort := piece(1, 2000)[:(2+31)*mpegts.PacketBytes]
	for name, test := range map[string]func(*uploads) (want []int){
		"it is sent again": func(u *uploads) []int {
			assert.Equal(u.t, http.StatusBadRequest, u.putLive(1, cutShort, io.ErrUnexpectedEOF))
			u.send(0, 2)
			u.send(1, 1)
			return []int{2000, 1000, 1000, 2000}
		},
		"it is sent again while the first hangs": func(u *uploads) []int {
			var first sync.WaitGroup
			first.Go(func() { assert.Equal(u.t, http.StatusOK, u.putLive(1, piece(1, 2000), nil)) })
			time.Sleep(time.Second)
			u.send(1, 1)
			first.Wait()
			return []int{2000, 2000}
		},
		"the next comes first": func(u *uploads) []int {
			assert.Equal(u.t, http.StatusBadRequest, u.putLive(1, cutShort, io.ErrUnexpectedEOF))
			u.send(3, 3)
			u.refused(1, http.StatusGone)
			return []int{2000, 1000, -2000}
		},
		"the gateway stops": func(u *uploads) []int {
			time.AfterFunc(time.Second+3*frameTime/2, func() { _ = u.server.Drain(context.Background()) })
			assert.Equal(u.t, http.StatusOK, u.putLive(1, piece(1, 2000), nil))
			return []int{2000, 2000}
		},
		"the gateway stops long before its end": func(u *uploads) []int {
			time.AfterFunc(3*frameTime/2+time.Second, func() { _ = u.server.Drain(context.Background()) })
			assert.Equal(u.t, http.StatusServiceUnavailable, u.putLive(1, piece(1, 20_000), nil))
			return []int{2000, -2000, 2000, 2000}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withWatchedUploads(t, func(u *uploads, _ func() []time.Duration) {
				u.send(0, 0)
				want := test(u)
				require.NoError(u.t, u.server.Drain(u.t.Context()))
				assert.Equal(u.t, want, u.shape())
			})
		})
	}
}

func TestAllOfAStreamedUploadIsListedBeforeItsAnswer(t *testing.T) {
	withWatchedUploads(t, func(u *uploads, _ func() []time.Duration) {
		for seq := range 3 {
			require.Equal(u.t, http.StatusOK, u.putLive(seq, piece(seq, 3000), nil))
			assert.Equal(u.t, 90*(seq+1), u.frames())
		}
	})
}

// ffmpeg's HLS muxer sends each file at once when it is done. Its segment muxer sends as it goes.
func TestFFmpegUploadsAtItsCapturePace(t *testing.T) {
	t.Parallel()
	sample := samples.Named("b-frames.flv")
	path, parts := sample.Make(t)
	p, leads := watched()
	w := newWorld(t, p)
	base := w.http + "/live/" + key
	samples.FFmpeg(t, "-re", "-i", path, "-c", "copy", "-f", "stream_segment", "-segment_list", base+"/index.m3u8", base+"/%d.ts")
	await(t, "the end", w.ended)
	requireWhole(t, sample, parts, w.listed())
	assert.Positive(t, slices.Max(leads()))
}
