package ingest_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/publisher"
)

// A heldUp stream is sent in real time, and none of it can be read between two moments.
type heldUp struct {
	*bytes.Reader
	began, from, until time.Time
	frames             time.Duration
}

func holdUp(data []byte, from, until time.Duration) *heldUp {
	return &heldUp{Reader: bytes.NewReader(data), began: time.Now(), from: time.Now().Add(from), until: time.Now().Add(until)}
}

func (h *heldUp) Read(p []byte) (int, error) {
	n, err := h.Reader.Read(p[:mpegts.PacketBytes])
	if n > 0 && p[1]&0x1f == 1 {
		h.frames++
		time.Sleep(time.Until(h.began.Add(h.frames * frameTime)))
	}
	if time.Now().After(h.from) {
		time.Sleep(time.Until(h.until))
	}
	return n, err
}

// slept stands for a process that was the cause of that.
func (h *heldUp) slept() (total, lately time.Duration) {
	return min(max(time.Since(h.from), 0), h.until.Sub(h.from)), 0
}

func TestASegmentIsDatedByItsArrivalThoughTheProcessWasAsleep(t *testing.T) {
	for _, asleep := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p, _ := watched()
			server, stream := ingest.NewServer(p), holdUp(piece(0, 30_000), 5*time.Second, 17*time.Second)
			if asleep {
				server.Slept = stream.slept
			}
			require.NoError(t, publisher.ServePipe(t.Context(), server, key, stream))
			assert.Equal(t, 900, p.frames())
			var ms time.Duration
			for _, s := range p.listed() {
				ms += time.Duration(s.Source.DurationMs) * time.Millisecond
				if sent := stream.began.Add(ms); !asleep && ms > 5500*time.Millisecond && sent.Before(stream.until) {
					assert.False(t, s.Ingested.Before(stream.until), "what the sender held up is new when it comes")
				} else if asleep {
					assert.WithinDuration(t, sent, s.Ingested, 200*time.Millisecond, "the segment that ends at %s", ms)
				}
			}
		})
	}
}

func TestAStreamThatLayUnreadStartsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(pipeline)
		server, stream := ingest.NewServer(p), holdUp(piece(0, 4000), 100*time.Millisecond, 14*time.Second)
		server.Slept = stream.slept
		require.ErrorContains(t, publisher.ServePipe(t.Context(), server, key, stream), "lay unread")
		assert.Zero(t, p.current.Number)
	})
}

func TestASegmentIsDatedByItsArrivalThoughItsBroadcastWasSlowToStart(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Second, 3 * time.Second, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p, _ := watched()
			p.startTakes = wait
			b, err := ingest.NewServer(p).Begin(t.Context(), ingest.Request{StreamKey: key, Protocol: ingest.ProtocolSRT})
			require.NoError(t, err)
			time.Sleep(time.Second)
			stream, pieces, end := holdUp(piece(0, 30_000), 0, 0), make(chan []byte), ingest.ErrFinished
			go func() {
				defer close(pieces)
				for stream.Len() > 0 {
					packet := make([]byte, mpegts.PacketBytes)
					_, _ = stream.Read(packet)
					pieces <- packet
				}
			}()
			b.Feed(func() error { return b.ReadTS(nil, pieces, &end) })
			require.NoError(t, b.Finish())
			assert.Equal(t, 900, p.frames())
			sent := stream.began
			for _, s := range p.listed() {
				sent = sent.Add(time.Duration(s.Source.DurationMs) * time.Millisecond)
				assert.WithinDuration(t, sent, s.Ingested, 200*time.Millisecond, "after a wait of %s", wait)
			}
		})
	}
}

func TestAPipesWaitForItsStartCountsUnlessItBringsAFile(t *testing.T) {
	const wait = 9 * time.Second
	synctest.Test(t, func(t *testing.T) {
		p, _ := watched()
		p.startTakes = wait
		stream := holdUp(piece(0, 30_000), 0, 0)
		require.NoError(t, publisher.ServePipe(t.Context(), ingest.NewServer(p), key, stream))
		sent := stream.began
		for _, s := range p.listed() {
			sent = sent.Add(time.Duration(s.Source.DurationMs) * time.Millisecond)
			assert.WithinDuration(t, sent, s.Ingested, 200*time.Millisecond)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		p, _ := watched()
		p.startTakes = wait
		stream, feed := io.Pipe()
		began := time.Now()
		go func() {
			defer feed.Close()
			time.Sleep(time.Second) // Its program starts.
			for packet := range slices.Chunk(piece(0, 30_000), mpegts.PacketBytes) {
				time.Sleep(time.Millisecond)
				_, _ = feed.Write(packet)
			}
		}()
		require.NoError(t, publisher.ServePipe(t.Context(), ingest.NewServer(p), key, stream))
		require.Equal(t, 900, p.frames())
		for _, s := range p.listed() {
			assert.Greater(t, s.Ingested.Sub(began), wait)
		}
	})
}

// A staleRefuser is a playlist group whose channel was on air until a moment ago, or still is.
type staleRefuser struct {
	*pipeline
	lastListed func() time.Time
}

func (r staleRefuser) Start(ctx context.Context, s ingest.Start) (playview.Broadcast, error) {
	if s.Unread > playlist.UnreadLimit {
		return playview.Broadcast{}, playview.ErrStale
	}
	return r.pipeline.Start(ctx, s)
}

func (r staleRefuser) ReadPlaylist(context.Context, string) (*playview.View, error) {
	began := uint64(r.lastListed().UnixMilli()) - 2000
	return &playview.View{Entries: []playview.Entry{{DurationMs: 2000, Listing: playview.Listing{Time: began}}}}, nil
}

func TestSegmentsThatLayUnreadBeforeTheirBroadcastBeganAreGapsUnlessAnotherWasOnAir(t *testing.T) {
	for _, otherOnAir := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, _ := watched()
			connected := time.Now()
			group := staleRefuser{p, func() time.Time { return connected }}
			if otherOnAir {
				group.lastListed = time.Now
			}
			server, stream := ingest.NewServer(group), holdUp(piece(0, 12_000), 1300*time.Millisecond, 5500*time.Millisecond)
			server.Slept = stream.slept
			require.ErrorContains(t, publisher.ServePipe(t.Context(), server, key, stream), "lay unread")
			require.Len(t, p.listed(), 4)
			require.Equal(t, otherOnAir, p.listed()[0].Source.Position == 0)
			require.Equal(t, !otherOnAir, p.listed()[0].Source.Position == 2)
		})
	}
}
