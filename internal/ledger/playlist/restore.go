package playlist

import (
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
)

// A restore takes a group back to an hourly backup. These methods add what the archive has from after that.
// They are not commands, so they are only for a machine that no node is running.

// CatchUp tells the group what the webhook has last taken of a channel, or that it has taken a conviction.
func (m *Machine) CatchUp(t outbox.DeliveredEvent) {
	// A broadcast that has ended since is marked as silent for OffAir, and a new group's clock may not reach back so far.
	m.now = max(m.now, playview.Time(0).Add(playview.OffAir))
	m.catchUp(t, &Outcome{})
}

// RaiseUsage brings a channel's total for an hour up to the one that it had later. account is empty if it is not known.
func (m *Machine) RaiseUsage(name, account string, total Usage) {
	ch, refusal := m.channel(name, true)
	if refusal != 0 {
		return
	}
	if account != "" && account != ch.creation.Account && m.version >= version.V8 {
		ch.passTo(playview.Creation{Account: account})
	}
	ch.usage.raise(total)
}

// Histories returns the usage of every channel that has any.
func (m *Machine) Histories() map[string]AccountUsage {
	all := map[string]AccountUsage{}
	for name, ch := range m.channels {
		if ch.usage.newest.Hour != 0 {
			all[name] = ch.accountUsage()
		}
	}
	return all
}

// Recent returns the totals of the last two hours that were added to, and of the highest hour if that is neither.
func (h *History) Recent() []Usage {
	recent := []Usage{h.total(h.newest.Hour)}
	if len(h.closed) > 0 {
		recent = slices.Insert(recent, 0, h.total(h.closed[len(h.closed)-1].Hour))
	}
	if latest := h.Latest(); !slices.Contains(recent, latest) {
		recent = append(recent, latest)
	}
	return recent
}

func (h *History) total(hour uint32) Usage {
	sum := Usage{Hour: hour}
	for _, u := range h.closed {
		if u.Hour == hour {
			sum.include(u)
		}
	}
	if h.newest.Hour == hour {
		sum.include(h.newest)
	}
	return sum
}

// WaitingNotices returns those of gaps and recordings, as they were made.
func (m *Machine) WaitingNotices() []outbox.Notice { return m.outbox.Waiting() }

// Repost queues a notice that was waiting when the ledger was lost, unless it is from before the backup. Give them in order of number.
func (m *Machine) Repost(n outbox.Notice) {
	m.UpgradeOffline()
	m.outbox.Repost(m.now, n)
}

// Unpost drops a notice that the backup has as waiting, and that was settled since.
func (m *Machine) Unpost(n outbox.Notice) { m.outbox.Unpost(n) }
