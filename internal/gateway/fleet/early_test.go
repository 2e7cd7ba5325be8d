package fleet

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// A recordedCopy passes on what it has each time that it is told to send.
type recordedCopy struct {
	added map[string]string
	sent  chan map[string]string
}

func (c *recordedCopy) Add(rendition string, offset int, data []byte, _ uint32) {
	c.added[rendition] = c.added[rendition][:offset] + string(data)
}

func (c *recordedCopy) SendDue(bool) { c.sent <- maps.Clone(c.added) }

func TestOutputsGoToTheEarlyCopyAsTheyAreRead(t *testing.T) {
	r, id := newRig(t), identity.New()
	data, frames := filler.Source(1, 1, 200_000, 2000)
	statement := proof.Source{Hash: proof.Sum(data), DurationMs: 2000, Frames: frames}
	header, expect, outputs := statement.Header(), must(engine.Expect(engine.Builtin, &statement, data)), map[proof.Profile][]byte{}
	for _, profile := range proof.DefaultLadder() {
		outputs[profile] = must(engine.Run(t.Context(), must(engine.New(&identity.Network{Engine: engine.Builtin})), expect, profile))
	}
	conn, _ := r.dial(t, id)
	go replay(conn, id, r.config.Network, &Source{Expect: expect}, outputs)

	early, outline := &recordedCopy{map[string]string{}, make(chan map[string]string, 16)}, must(engine.Begin(engine.Builtin, &header, data))
	quarters := func(n int) Input {
		return Input{Prefix: segment.Prefix{Data: data[:len(data)*n/4], Frames: frames * uint32(n) / 4, Ms: 500 * uint32(n)}}
	}
	request := scheduler.Request{Header: &header, Width: outline.Width, Height: outline.Height, Ladder: proof.DefaultLadder()}
	seg := r.Start(request, outline, quarters(1), early, nil)
	r.Feed(seg, quarters(2))
	r.Feed(seg, quarters(3))
	for all := false; !all; { // A worker that is slow to connect gets the chunks as one.
		select {
		case sent := <-early.sent:
			all = true
			for profile, output := range outputs {
				require.True(t, strings.HasPrefix(string(output), sent[profile.Name]))
				all = all && len(sent[profile.Name]) == len(output)*3/4
			}
		case <-time.After(time.Minute):
			t.Fatal("not all output was passed on")
		}
	}
}
