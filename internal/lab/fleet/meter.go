package fleet

import (
	"slices"
	"sync/atomic"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// startMetered starts ffmpeg, and records its CPU once the last rendition has ended.
func (a *agent) startMetered(h *proof.Header, renditions []engine.Rendition, progress engine.Progress) engine.Transcoder {
	channel, _ := scenario.ChannelIndex(h.Channel)
	run := &record.EngineRun{Worker: a.index, Channel: uint32(channel), Position: h.Position, Began: a.clock().Now()}
	started, metered := make(chan engine.Transcoder, 1), slices.Clone(renditions)
	var ended atomic.Int32
	for i, r := range renditions {
		run.Renditions |= 1 << renditionIndex(r.Profile)
		metered[i].Done = func(output []byte, err error) {
			if r.Done(output, err); int(ended.Add(1)) == len(renditions) {
				run.Ended, run.CPU = a.clock().Now(), (<-started).Used()
				a.record.Write(run)
			}
		}
	}
	transcoder := a.builtin.Start(h, metered, progress)
	started <- transcoder
	return transcoder
}
