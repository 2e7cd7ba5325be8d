package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func (w *world) requireNoBlame(t *testing.T) {
	t.Helper()
	w.everyWorker(func(f *fakeWorker) { require.Zero(t, f.failures) })
	require.Empty(t, w.operators)
}

// A worker gives up a source that has stopped coming. The gateway may pass on more of it before it reads that.
func TestSourceThatTheGatewayHeldUpIsNoFailureOfItsWorker(t *testing.T) {
	const wait = work.SourceTimeout + time.Second
	pause := func(w *world) {
		w.clock = w.clock.Add(wait)
		w.At(w.clock)
	}
	for name, holdUp := range map[string]func(*world){
		"it is paused": pause,
		"it is paused, and then sends more": func(w *world) {
			pause(w)
			for _, seg := range w.segments {
				w.Feed(seg, Input{Prefix: prefix(1500)})
			}
		},
		"it waits for the ledger": func(w *world) { w.run(wait) },
	} {
		for ending, end := range map[string]func(*fakeWorker){
			"declined": func(f *fakeWorker) {
				for _, task := range f.running {
					f.declines = append(f.declines, work.Decline{ID: task.ID, Cause: work.Full})
				}
				f.running = nil
				f.step()
			},
			"link lost": func(f *fakeWorker) { f.reconnect(f.Engine) },
		} {
			t.Run(name+", "+ending, func(t *testing.T) {
				w := alone(t)
				for channel := range 6 {
					w.stream(channel)
				}
				w.run(900 * time.Millisecond)
				w.arriving = nil
				holdUp(w)
				w.act()
				end(w.fleet[0])
				w.requireNoBlame(t)
			})
		}
	}
}

// A sender says how much of its segment each chunk covers, and may leave most of the work for last.
func TestChunksThatMisstateTheirWorkAreNoFailureOfTheirWorker(t *testing.T) {
	for name, frames := range map[string]uint32{"its frames show it": 2, "nothing shows it": 57} {
		t.Run(name, func(t *testing.T) {
			w := warm(t, 20)
			w.everyWorker(func(f *fakeWorker) {
				f.answer = func(task *fakeTask) { task.slow = 2 }
			})
			hedges := w.Counts.Tasks[purposeHedge]
			w.misstates = true
			o := w.newSegment(100, nil) // Its pace is not known, so a chunk may take longer than it lasts.
			w.Submit(o.Segment, Input{Prefix: segment.Prefix{Data: make([]byte, 100), Frames: frames, Ms: 1990}})
			w.act()
			w.run(time.Second)
			w.Feed(o.Segment, Input{Prefix: segment.Prefix{Data: make([]byte, 1990), Frames: 59, Ms: 1995}})
			w.act()
			w.run(time.Second)
			w.Feed(o.Segment, w.ending(o, prefix(2000)))
			w.act()
			w.run(deadlines.Gap)
			requireComplete(t, o)
			w.requireNoBlame(t)
			require.Equal(t, frames > 2, w.Counts.Tasks[purposeHedge] > hedges)
		})
	}
}
