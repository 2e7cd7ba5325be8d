package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// The rig sets no timeout for acknowledgements, so a worker that reads nothing stands for a line that trickles.
func TestWhatIsOnItsWayToAWorkerThatMayBeBannedArrivesInTimeOrNever(t *testing.T) {
	for name, ban := range map[string]func(*rig, *link){
		"it is banned": func(r *rig, l *link) {
			r.scheduler.Fresh(time.Now())
			r.update(scheduler.Member{Key: l.key, Banned: true})
			r.scheduler.Fresh(time.Now().Add(time.Hour))
		},
		"the view is stale": func(r *rig, _ *link) { r.scheduler.Fresh(time.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			_, slow := r.dial(t, identity.New())
			_, quick := r.dial(t, identity.New())
			require.NoError(t, slow.Send(work.KindChunk, nil, make([]byte, 32<<20)))
			r.ask(func() {
				r.links[slow.key], r.links[quick.key] = slow, quick
				ban(r, slow)
				ban(r, quick)
			})
			select {
			case <-slow.Done():
			case <-time.After(time.Minute):
				t.Fatal("the link is still open")
			}
			select {
			case <-quick.Done():
				t.Fatal("a link that had delivered everything was closed")
			case <-time.After(100 * time.Millisecond):
			}
		})
	}
}

// Its machine has acknowledged the task, which no gateway can then take back. See journal/bugs/checks/task-arrives-after-ban.md.
func TestAWorkerThatIsPausedOverItsBanReadsOnlyWhatHadReachedItBefore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	paused, l := r.dial(t, identity.New())
	require.NoError(t, l.Send(work.KindAssign, nil))
	var last time.Time
	r.ask(func() {
		r.links[l.key] = l
		r.scheduler.Fresh(time.Now())
		r.update(scheduler.Member{Key: l.key, Banned: true})
		last = r.scheduler.LastDeparture().Add(work.AckTimeout)
	})
	time.Sleep(time.Until(last) + 100*time.Millisecond)
	l.Close()
	require.Error(t, l.Send(work.KindAssign, nil))
	tasks := 0
	for frame, err := paused.Next(); err == nil; frame, err = paused.Next() {
		if frame.Kind == work.KindAssign {
			tasks++
		}
	}
	require.Equal(t, 1, tasks)
}
