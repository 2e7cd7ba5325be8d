package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestResultIsRecordedOnceWhicheverLinkItFirstLeavesOn(t *testing.T) {
	for name, sentBefore := range map[string]bool{"the link of its task": true, "a later link": false} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			writer, err := record.Create(dir, "worker")
			require.NoError(t, err)
			a := &agent{machine: &machine{Part: Part{Worker: scenario.Worker{Strategy: scenario.Honest}}, process: new(process)}}
			a.record, a.clock = writer, func() record.Clock { return record.NewClock(time.Now()) }
			first, later := &link{agent: a, delayed: make(chan message, 1)}, &link{agent: a, delayed: make(chan message, 1)}
			first.noteAssign(&work.Assign{Tasks: []work.Task{{ID: 1, Profile: ladder[0]}}})
			if sentBefore {
				require.NoError(t, first.Send(work.KindResult, &work.Result{ID: 1}))
			}
			later.recalled.Store(1)
			require.NoError(t, later.Send(work.KindResult, &work.Result{ID: 1}))
			require.NoError(t, writer.Close())

			var replies []record.Quality
			require.NoError(t, record.Read(dir, func(e record.Event) {
				if reply, ok := e.(*record.Reply); ok {
					replies = append(replies, reply.Quality)
				}
			}))
			require.Equal(t, []record.Quality{record.Right}, replies)
		})
	}
}
