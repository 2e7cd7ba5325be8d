package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A pausedLink stops its worker at the end of a payload, until the next message has reached its machine.
type pausedLink struct {
	wideLink
	paused chan struct{}
}

func (l pausedLink) ReadPayload(part []byte) error {
	err := l.Conn.ReadPayload(part)
	before := l.Arrived()
	for close(l.paused); l.Arrived() == before; {
		time.Sleep(time.Millisecond)
	}
	return err
}

// A closeWatcher says which renditions are still wanted when it is given the end of its source.
type closeWatcher struct {
	renditions []engine.Rendition
	wanted     chan []bool
}

func (c closeWatcher) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return closeWatcher{renditions, c.wanted}
}

func (closeWatcher) Write(segment.Prefix) {}

func (closeWatcher) Used() time.Duration { return 0 }

func (c closeWatcher) Close(*validate.Expectation) {
	var wanted []bool
	for _, r := range c.renditions {
		wanted = append(wanted, r.Ctx.Err() == nil)
	}
	c.wanted <- wanted
}

func TestTaskIsNotFinishedWhileItsCancelWaitsToBeRead(t *testing.T) {
	w, paused, watcher := newWorker(t), make(chan struct{}), closeWatcher{wanted: make(chan []bool, 1)}
	w.cfg.Engine, w.cfg.DrainTimeout = watcher, time.Millisecond
	w.cfg.WrapLink = func(_ string, conn *transport.Conn) Link { return pausedLink{wideLink{conn}, paused} }
	s := w.link()
	o := s.assign(2)
	receive(t, paused)
	s.send(work.KindCancel, &work.Cancel{ID: o.Tasks[0].ID})
	require.Equal(t, []bool{false, true}, receive(t, watcher.wanted))
}
