package standby_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
)

// A laggingGateway passes reports on, but takes no segment while it lags.
type laggingGateway struct {
	*encoder
	lags atomic.Bool
}

func (g *laggingGateway) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	if g.lags.Load() {
		return ingest.Result{}, ingest.ErrUnavailable
	}
	return g.encoder.Submit(ctx, s)
}

// sendFilm connects its encoder, which finishes after so long.
func (g *laggingGateway) sendFilm(length time.Duration) {
	server := ingest.NewServer(g)
	server.ReportEncoders = g.report
	b, err := server.Begin(context.Background(), ingest.Request{StreamKey: streamKey, Protocol: g.protocol})
	require.NoError(g.t, err)
	pieces, ended := make(chan []byte, 1<<12), ingest.ErrFinished
	go func() {
		ctx, cancel := context.WithTimeoutCause(context.Background(), length+time.Millisecond, ended)
		defer cancel()
		g.send(ctx, func(piece []byte) { pieces <- piece })
		close(pieces)
	}()
	go func() {
		b.Feed(func() error { return b.ReadTS(nil, pieces, &ended) })
		_ = b.Finish()
	}()
}

const filmLength = 17 * time.Second

// finishInOutage returns how far into its film a primary is listed that finishes 2.8 s before the ledger is back.
// Its segments get through again a lag later than its reports.
func finishInOutage(t *testing.T, hasBackup bool, lag time.Duration) (listedUpTo time.Duration) {
	simulate(t, func(_ *testing.T, n *network) {
		g := &laggingGateway{encoder: &encoder{network: n, kind: stream, name: "primary"}}
		g.sendFilm(filmLength)
		if time.Sleep(3 * time.Second); hasBackup {
			n.connectAs(stream, "backup", backup)
		}
		time.Sleep(9800 * time.Millisecond)
		g.lags.Store(true)
		lasting(7*time.Second, n.down.Store)
		lasting(lag, g.lags.Store)
		time.Sleep(10 * time.Second)
		listed, _ := n.history()
		for _, l := range listed {
			if l.sender == g.encoder {
				listedUpTo = max(listedUpTo, l.from+l.length)
			}
		}
	})
	return listedUpTo
}

func TestABackupLetsAPrimaryThatFinishedInAnOutageListItsLastSegment(t *testing.T) {
	require.Equal(t, filmLength, finishInOutage(t, true, 700*time.Millisecond))
}

func TestABackupWaitsForALastSegmentThatIsSlowAfterAnOutage(t *testing.T) {
	const symptom, lag = "the backup took the position of the primary's last segment", 2 * time.Second
	require.Equal(t, filmLength, finishInOutage(t, false, lag), "with no backup")
	require.Equal(t, filmLength, finishInOutage(t, true, lag), symptom)
}
