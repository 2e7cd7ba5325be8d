package scheduler

import "time"

// An attempt can be several times slower than usual, and still finish each chunk within the grace that jitter needs.
// It then ends late, and a hedge that starts at its end is of no use. Several slow chunks in a row are no jitter, so they get less grace.

const (
	crawlChunks = 3
	// A worker may pause a chunk for 30 ms of crawlGrace, to let a segment end.
	crawlGrace = 70 * time.Millisecond
)

// A crawl counts an attempt's latest chunks that were each slow. The last of them was reported at reportedAt.
type crawl struct {
	slowChunks int
	reportedAt time.Time
}

// timeChunk takes the report of the next chunk. Its time counts from the one before, so an engine's slow start makes only one slow.
func (a *attempt) timeChunk(now time.Time) {
	if due := a.expectedAfter(a.reportedAt, a.finished).Add(crawlGrace + a.worker.roundTrip); now.After(due) {
		a.slowChunks++
	} else {
		a.slowChunks = 0
	}
	a.reportedAt = now
}

// crawls reports whether an attempt should be hedged for its slow chunks. That can begin only in the segment's third quarter,
// while a hedge still catches up. Chunks that waited for the gateway, or for their turn on a full worker, show nothing.
func (s *Scheduler) crawls(a *attempt) bool {
	if a.slowChunks < crawlChunks {
		return false
	}
	seg, w := a.seg, a.worker
	hedgeHelps := seg.halfIn() && !seg.nearlyIn() && s.mayHedge(a.tasks[0].job)
	excused := a.chunks[a.finished-crawlChunks].sentAt.Before(s.laggedAt) || s.partOfWorker(w).busy || w.booked()
	return a.lags() || hedgeHelps && !excused
}

// nearlyIn reports whether a segment is in its last quarter. A copy that starts then ends after the others.
func (seg *Segment) nearlyIn() bool { return 4*seg.input.Ms >= 3*seg.request.Header.NominalMs }
