package ingest_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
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
func playKeeping(t *testing.T, p *pipeline, k *keeper, segments int) {
	stream, feed := io.Pipe()
	defer stream.Close()
	go func() {
		defer feed.Close()
		for i := range segments {
			time.Sleep(2 * time.Second)
			_, _ = feed.Write(piece(i, 2000))
		}
	}()
	server := ingest.NewServer(p)
	server.Keeper, k.began = k, time.Now()
	_ = publisher.ServePipe(t.Context(), server, key, stream) // Some refusals end the broadcast.
	time.Sleep(10 * time.Minute)
	require.Zero(t, server.Memory.Used())
}

func TestWhichSourcesAreKept(t *testing.T) {
	for refusal, kept := range map[error]bool{
		nil: false, ingest.ErrUnavailable: true, ingest.ErrOverloaded: true, ingest.ErrNoWorkers: true,
		ingest.ErrNoFunds: false, ingest.ErrMalformed: false, ingest.ErrUnauthorized: false, playview.ErrFenced: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			k := new(keeper)
			playKeeping(t, &pipeline{refusal: refusal}, k, 4)
			require.Equal(t, kept, len(k.kept) > 0, refusal)
			require.Equal(t, kept, len(k.kept) == 4, refusal)
		})
	}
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
	if knownbug.Fails(t, symptom) {
		return
	}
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
