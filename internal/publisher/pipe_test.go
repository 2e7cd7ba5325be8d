package publisher

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/proof"
)

// A workerless network makes a gap of every segment.
type workerless struct{ ingesttest.Lenient }

func (workerless) Authorize(context.Context, ingest.Request) (string, error) { return "show", nil }
func (workerless) End(context.Context, string, uint64, proof.Position) error { return nil }

func (workerless) Start(context.Context, ingest.Start) (playview.Broadcast, error) {
	return playview.Broadcast{Number: 1}, nil
}

func (workerless) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	_, err := s.Await(ctx)
	return ingest.Result{Gap: true, Cause: "no workers"}, err
}

func TestAPipeOfWhichNothingIsListedFails(t *testing.T) {
	err := ServePipe(t.Context(), ingest.NewServer(workerless{}), "show.key", bytes.NewReader(clip.Segment(0)))
	require.ErrorContains(t, err, "no workers")
}
