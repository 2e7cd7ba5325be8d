package ingest

import (
	"sync/atomic"
	"time"
)

// A LatencyBuffer delays an encoder's frames before they are read, as SRT does. A nil one delays nothing.
type LatencyBuffer struct {
	Latency time.Duration
	// lastDue is set once it is being emptied. No frame that it held then was due later.
	lastDue atomic.Pointer[time.Time]
}

// NoteEmptying says that its frames no longer wait until they are due.
func (l *LatencyBuffer) NoteEmptying() { l.lastDue.Store(new(time.Now().Add(l.Latency))) }

func (l *LatencyBuffer) latency() time.Duration {
	if l == nil {
		return 0
	}
	return l.Latency
}

// early returns how long before its time the end of a segment was read. The one before it may be nil.
func (l *LatencyBuffer) early(before *cutSegment, length time.Duration, read time.Time) time.Duration {
	if l == nil || before == nil || l.lastDue.Load() == nil {
		return 0
	}
	return max(earliest(before.endDue.Add(before.early+length), *l.lastDue.Load()).Sub(read), 0)
}
