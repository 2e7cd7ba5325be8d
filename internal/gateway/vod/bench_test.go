package vod

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
)

// A distant store takes a round trip for each request that it would make to S3.
type distant struct {
	*recording.Store
	roundTrip time.Duration
}

func (d distant) Head(ctx context.Context, ref recording.Ref) (*recording.Head, error) {
	time.Sleep(3 * d.roundTrip)
	return d.Store.Head(ctx, ref)
}

func (d distant) Page(ctx context.Context, head *recording.Head, index int) ([]recording.Entry, error) {
	time.Sleep(d.roundTrip)
	return d.Store.Page(ctx, head, index)
}

func (d distant) Open(ctx context.Context, ref recording.Ref, blob recording.Blob) (io.ReadCloser, error) {
	time.Sleep(d.roundTrip)
	return d.Store.Open(ctx, ref, blob)
}

// BenchmarkLongRecording opens one at a recorder that has nothing cached, as a stock player does, and then seeks and reloads once.
func BenchmarkLongRecording(b *testing.B) {
	for _, hours := range []int{1, 12, 24, 48} {
		store := recordingtest.NewStore(b)
		w := recordingtest.Begin(b, store, news, 1)
		for range hours * 360 {
			w.Write("sssss")
		}
		id := w.Write(".").Manifest.ID
		for _, roundTrip := range []time.Duration{0, 30 * time.Millisecond} {
			b.Run(fmt.Sprintf("%dh/store=%v", hours, roundTrip), func(b *testing.B) {
				var opening, seeking, reloading time.Duration
				before := liveHeap()
				for b.Loop() {
					g, began := startGateway(b, recorderOf(b, store, distant{store, roundTrip})), time.Now()
					for _, file := range []string{"index.m3u8", "720p.m3u8", recordingtest.SegmentFile("720p", 0)} {
						g.text(200, id+"/"+file)
					}
					opened := time.Now()
					g.text(200, id+"/"+recordingtest.SegmentFile("720p", rand.IntN(hours*1800)))
					opening, seeking = opening+opened.Sub(began), seeking+time.Since(opened)
					sought := time.Now()
					g.text(200, id+"/720p.m3u8")
					reloading += time.Since(sought)
				}
				b.ReportMetric(opening.Seconds()*1000/float64(b.N), "ms/open")
				b.ReportMetric(seeking.Seconds()*1000/float64(b.N), "ms/seek")
				b.ReportMetric(reloading.Seconds()*1000/float64(b.N), "ms/reload")
				b.ReportMetric((liveHeap()-before)/1e6/float64(b.N), "MB-kept")
			})
		}
	}
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools outlast one.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
