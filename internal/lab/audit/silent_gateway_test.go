package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// P10 promises one charge, and not one purchase. See journal/bugs/payments/bought-again-on-a-busy-host.md.
func TestATakeoverFromAGatewayThatItsHostSilencedBreaksNoRule(t *testing.T) {
	w := newWorld(t)
	w.silence(-sec, 415*ms)
	task, _ := w.work(other, 420*ms, w.right)
	task.Gateway = 1
	require.Empty(t, w.audit(t).Violations)
}

func TestATakeoverFromAGatewayThatCouldGoOnIsCaught(t *testing.T) {
	takenOver := func(cause func(*world) mend) func(*world) mend {
		return func(w *world) mend {
			task, _ := w.work(other, 420*ms, w.right)
			task.Gateway = 1
			return cause(w)
		}
	}
	silent := func(from, to record.Time) func(*world) mend {
		return takenOver(func(w *world) mend {
			w.silence(from, to)
			return func() { w.silence(0, 200*ms) }
		})
	}
	judge(t, []line{
		{"its silence was too short", []rule{boughtOnce}, silent(200*ms, 400*ms)},
		{"its silence was not at the segment's end", []rule{boughtOnce}, silent(-sec, -500*ms)},
		{"its sender had not left it", []rule{boughtOnce}, silent(0, 450*ms)},
		{"it still had a worker", []rule{boughtOnce}, takenOver(func(w *world) mend {
			w.cut(20*ms, 415*ms, "gateway-1", "honest")
			return func() { w.cut(20*ms, 415*ms, "gateway-1", "other") }
		})},
	})
}
