package audit

import (
	"testing"

	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestAStalledLinkExplainsOnlyWhatItHeldUp(t *testing.T) {
	judge(t, []line{
		{"a task is read after its deadline", []rule{listable}, func(w *world) mend {
			w.feed(t, 2*sec, 9*sec)
			stall := add(w, &record.LinkStall{Worker: other, Began: 8600 * ms, Ended: 9100 * ms})
			return func() { stall.Began = 7900 * ms }
		}},
		{"another link's stall", []rule{listable}, func(w *world) mend {
			w.feed(t, 2*sec, 9*sec)
			stall := add(w, &record.LinkStall{Worker: other, Gateway: 1, Began: 7900 * ms, Ended: 9100 * ms})
			return func() { stall.Gateway = 0 }
		}},
		{"a result is void, though it was queued a second before its link ended", []rule{earnedStands}, func(w *world) mend {
			w.hedge()
			w.voidLast()
			w.disconnect(other, 1500*ms)
			stall := add(w, &record.LinkStall{Worker: other, Began: 600 * ms, Ended: 1500 * ms})
			return func() { stall.Began = 400 * ms }
		}},
	})
}
