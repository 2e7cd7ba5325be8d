package ingest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/publisher"
)

// A keeper's terms are the second at which they are asked for. It is unavailable until a time.
type keeper struct {
	began, back time.Time
	notRecorded bool

	mu   sync.Mutex
	kept []ingest.KeptSource
}

func (k *keeper) KeepTerms(string) string {
	if k.notRecorded {
		return ""
	}
	return fmt.Sprint(int(time.Since(k.began).Seconds()))
}

func (k *keeper) KeepSource(_ context.Context, s ingest.KeptSource) error {
	if time.Now().Before(k.back) {
		return ingest.ErrUnavailable
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.kept = append(k.kept, s)
	return nil
}

// playKeeping sends so many segments in real time, and returns once none waits to be kept.
func playKeeping(t *testing.T, p ingest.Pipeline, k *keeper, segments int) {
	playInto(t, ingest.NewServer(p), k, segments)
}

func playInto(t *testing.T, server *ingest.Server, k *keeper, segments int) {
	stream, feed := io.Pipe()
	defer stream.Close()
	go func() {
		defer feed.Close()
		for i := range segments {
			time.Sleep(2 * time.Second)
			_, _ = feed.Write(piece(i, 2000))
		}
	}()
	server.Keeper, k.began = k, time.Now()
	_ = publisher.ServePipe(t.Context(), server, key, stream) // Some refusals end the broadcast.
	time.Sleep(10 * time.Minute)
	require.Zero(t, server.Memory.Used())
}

func TestASourceIsOfferedWhateverRefusedIt(t *testing.T) {
	for _, refusal := range []error{
		nil, ingest.ErrUnavailable, ingest.ErrOverloaded, ingest.ErrNoWorkers, ingest.ErrNoFunds, ingest.ErrMalformed, ingest.ErrUnauthorized, playview.ErrFenced,
	} {
		synctest.Test(t, func(t *testing.T) {
			k := new(keeper)
			playKeeping(t, &pipeline{refusal: refusal}, k, 4)
			switch {
			case refusal == nil, errors.Is(refusal, ingest.ErrNoFunds): // It has never paid for a segment.
				require.Empty(t, k.kept)
			case ingest.Curable(refusal) || errors.Is(refusal, ingest.ErrUnavailable):
				require.Len(t, k.kept, 4, refusal)
			default: // It ends the broadcast.
				require.NotEmpty(t, k.kept, refusal)
			}
		})
	}
}

func TestWhenFundsRunOutSourcesAreKeptForAWhileUnderTheTermsOfTheLastListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		p := &pipeline{header: func(ingest.Segment) error {
			if time.Since(k.began) > 5*time.Second {
				return ingest.ErrNoFunds
			}
			return nil
		}}
		playKeeping(t, p, k, 8)
		require.Greater(t, len(k.kept), 3)
		require.Equal(t, k.kept[0].Terms, k.kept[len(k.kept)-1].Terms)
	})
}

func TestAStoppingGatewayWaitsForAnUploadThatIsArriving(t *testing.T) {
	withUploads(t, func(u *uploads) {
		body, feed := io.Pipe()
		go u.request(http.MethodPut, "/live/"+key+"/0.ts", body)
		synctest.Wait()
		var returned atomic.Bool
		go func() { u.server.AwaitAnswers(context.Background()); returned.Store(true) }()
		time.Sleep(time.Second)
		require.False(u.t, returned.Load())
		_, _ = feed.Write(piece(0, 2000))
		require.NoError(u.t, feed.Close())
		time.Sleep(3 * time.Second)
		require.True(u.t, returned.Load())
	})
}

// soundOnly lists every segment without its picture.
type soundOnly struct{ *pipeline }

func (p soundOnly) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	result, err := p.pipeline.Submit(ctx, s)
	result.Partial, result.NoPicture = true, true
	return result, err
}

func TestASegmentThatIsListedWithItsSoundAloneIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		playKeeping(t, soundOnly{new(pipeline)}, k, 3)
		require.Len(t, k.kept, 3)
	})
}

func TestASourceStaysInItsChannelsMemoryIfNoOtherIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, p := new(keeper), &pipeline{gap: "no worker"}
		server := ingest.NewServerWithin(p, budget.New(32<<20))
		server.Memory.SetAside(ingest.ChannelOf(key), 8<<20)
		others := server.Memory.Hold("others")
		others.Count(24 << 20)
		time.AfterFunc(time.Minute, others.Release)
		playInto(t, server, k, 4)
		require.Len(t, k.kept, 4)
	})
}

// startsLate cannot start a broadcast until a time.
type startsLate struct {
	*pipeline
	back time.Time
}

func (p startsLate) Start(ctx context.Context, s ingest.Start) (playview.Broadcast, error) {
	if time.Now().Before(p.back) {
		return playview.Broadcast{}, playview.ErrStale
	}
	return p.pipeline.Start(ctx, s)
}

func TestSegmentsThatCouldNotBeginABroadcastAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(keeper)
		playKeeping(t, startsLate{&pipeline{gap: "no worker"}, time.Now().Add(9 * time.Second)}, k, 8)
		require.Len(t, k.kept, 8)
		require.Zero(t, k.kept[0].Source.Broadcast)
	})
}

func TestEveryFrameOfAGapIsKeptOnceThoughTheKeeperIsLongAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &keeper{back: time.Now().Add(2 * time.Minute)}
		playKeeping(t, &pipeline{gap: "no worker"}, k, 10)
		frames := map[int]uint32{}
		for _, s := range k.kept {
			frames[int(s.Source.Position)] += s.Source.Frames
			require.True(t, bytes.HasPrefix(s.Data, []byte{0x47}))
		}
		require.Equal(t, map[int]uint32{0: 60, 1: 60, 2: 60, 3: 60, 4: 60, 5: 60, 6: 60, 7: 60, 8: 60, 9: 60}, frames)
	})
}

// The gateway is cut off, and sends its encoder away. When it is back, the playlist group has that encoder's next broadcast.
func TestASegmentThatWaitedThroughACutIsKeptThoughItsEncoderHasMoved(t *testing.T) {
	const symptom = "the segment was sent before the next broadcast began, and was not kept"
	keptAfterACut := func(answer error) (kept int) {
		synctest.Test(t, func(t *testing.T) {
			k := new(keeper)
			playKeeping(t, &pipeline{header: func(ingest.Segment) error {
				time.Sleep(9 * time.Second)
				return answer
			}}, k, 1)
			kept = len(k.kept)
		})
		return kept
	}
	require.Equal(t, 1, keptAfterACut(ingest.ErrUnavailable), "if the cut goes on")
	require.Equal(t, 1, keptAfterACut(playview.ErrFenced), symptom)
}

func TestASourceHasTheTermsOfItsBeginning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, offered := new(keeper), ""
		p := &pipeline{gap: "no worker", header: func(ingest.Segment) error {
			offered = k.KeepTerms("")
			time.Sleep(5 * time.Second)
			return nil
		}}
		playKeeping(t, p, k, 1)
		require.Len(t, k.kept, 1)
		require.Equal(t, offered, k.kept[0].Terms)
	})
}

func TestNoSourceIsKeptOfAChannelThatIsNotRecordedNorForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, k := range []*keeper{{notRecorded: true}, {back: time.Now().Add(time.Hour)}} {
			playKeeping(t, &pipeline{gap: "no worker"}, k, 2)
			require.Empty(t, k.kept)
		}
	})
}
