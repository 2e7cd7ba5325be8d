package keptsources

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

// A countingLedger has no recorder until one is started.
type countingLedger struct {
	calls   atomic.Int64
	started atomic.Bool
}

func (l *countingLedger) ListRecorders(context.Context, *v1.ListRecordersRequest) (*v1.ListRecordersResponse, error) {
	if l.calls.Add(1); !l.started.Load() {
		return new(v1.ListRecordersResponse), nil
	}
	return &v1.ListRecordersResponse{Recorders: []*v1.Recorder{{Name: "first"}}}, nil
}

func TestANetworkWithNoRecorderIsAskedOnceInTwoSecondsAndItsFirstIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := new(countingLedger)
		c := &Client{Library: library.NewClient(proof.Key{}, identity.New(), ledger), HearsOfRecorders: func(ctx context.Context, _ int) bool {
			listed, _ := ledger.ListRecorders(ctx, nil)
			return len(listed.Recorders) > 0
		}}
		go c.Run(t.Context())
		time.Sleep(5 * time.Second)
		ledger.calls.Store(0)
		time.Sleep(time.Minute)
		require.EqualValues(t, 30, ledger.calls.Load())

		ledger.started.Store(true)
		time.Sleep(listEvery)
		require.Len(t, c.known(), 1)
	})
}
