package fleet

import (
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker"
)

// drainDelay puts a result just past its segment's deadline, where it is still earned.
const drainDelay = deadlines.Gap + 200*time.Millisecond

// drains reports whether a cheat that owns accounts holds a job's result back. All of its workers choose the same
// segments, so that no hedge lists them. The other segments earn the accounts a history of charges.
func (a *agent) drains(offer *worker.Offer) bool {
	channel, _ := scenario.ChannelIndex(offer.Job.Channel)
	return offer.Job.Position%3 == 0 && a.scenario.AccountsOf(channel) == a.scenario.Workers[a.Group].Owns
}

// holdBack reports whether a message must not be sent now: a result that goes later, or the answer to its cancel.
func (l *link) holdBack(m message) bool {
	switch head := m.head.(type) {
	case *work.Decline:
		_, held := l.held.Load(head.ID)
		return held
	case *work.Result:
		if !l.agent.holds(taskName{l.gateway, head.ID}) {
			return false
		}
		l.held.Store(head.ID, nil)
		time.AfterFunc(drainDelay, func() {
			l.agent.unanswered.Delete(l.key(head.ID))
			m = l.result(m, *head)
			_ = l.Conn.Send(m.kind, m.head, m.payload...) // A broken link also fails its reader.
			l.held.Delete(head.ID)
		})
		return true
	}
	return false
}

func (a *agent) holds(name taskName) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.intents[name].held
}
