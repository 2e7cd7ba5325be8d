package ingest_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/publisher"
)

// Slates would go on otherwise, over the seconds that its first segment has too.
func TestAnEncoderIsReportedBeforeItsFirstSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var reports []*pb.EncoderReport
		last := func() *pb.EncoderReport {
			synctest.Wait()
			mu.Lock()
			defer mu.Unlock()
			require.NotEmpty(t, reports)
			return reports[len(reports)-1]
		}
		server := ingest.NewServer(new(pipeline))
		server.ReportEncoders = func(_ context.Context, all *pb.EncoderReports) (*pb.AirStatuses, error) {
			mu.Lock()
			defer mu.Unlock()
			reports = append(reports, all.Reports...)
			return new(pb.AirStatuses), nil
		}
		stream, encoder := io.Pipe()
		defer encoder.Close()
		go func() { _ = publisher.ServePipe(t.Context(), server, key, stream) }()
		_, err := encoder.Write(piece(0, 100)[:188])
		require.NoError(t, err)
		time.Sleep(standby.ReportEvery)
		require.True(t, last().Newcomer && !last().Gone)

		require.NoError(t, encoder.Close())
		require.True(t, last().Newcomer && last().Gone)
		time.Sleep(time.Second)
	})
}
