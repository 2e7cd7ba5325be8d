package recorder

import (
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/rendezvous"
)

// In a split, each ledger node may name another owner for a channel. So a lease takes the views of most nodes.
// See journal/decisions/recording/lease-from-most-nodes.md.

// A nodeView is one node's last word on the recorders.
type nodeView struct {
	present  []string
	mayLease bool
	asked    time.Time
	// unchangedSince is when the first of an unbroken run of such answers came.
	unchangedSince time.Time
}

func (v *nodeView) owner(channel string) string {
	order := slices.Clone(v.present)
	rendezvous.Sort(order, channel, rendezvous.NodeOf)
	return order[0]
}

// A majority has the views of the ledger's nodes, by their names.
type majority struct {
	recorder string
	views    map[string]nodeView
	// voters are the nodes that count, and feeder is the one that gave the last feed.
	voters []string
	feeder string
	// changed is when any view last did.
	changed time.Time
}

// note takes a node's view, and reports whether that is new.
func (m *majority) note(node string, present []string, mayLease bool, asked time.Time) (changed bool) {
	last := m.views[node]
	view := nodeView{present, mayLease, asked, last.unchangedSince}
	if changed = !slices.Equal(last.present, present) || last.mayLease != mayLease || time.Since(last.asked) > roster.LeaseTime; changed {
		view.unchangedSince, m.changed = time.Now(), time.Now()
	}
	m.views[node] = view
	return changed
}

// noteFeed takes an answer that has one.
func (m *majority) noteFeed(recorder string, reply *v1.FollowResponse) {
	m.recorder, m.voters, m.feeder = recorder, nil, reply.Node
	for _, member := range reply.Members {
		m.voters = append(m.voters, member.Name)
	}
}

// grants returns the time from which a lease on a channel runs, or zero unless most nodes name this recorder as its owner.
// settled says that they already did when the last feed was asked for, so that it has all that another recorder can have shown.
func (m *majority) grants(channel string, feedAsked time.Time) (since time.Time, settled bool) {
	var asked []time.Time
	var judged []string
	needed, before, owns := len(m.voters)/2+1, 0, false
	for _, node := range m.voters {
		view := m.views[node]
		if !view.mayLease || time.Since(view.asked) > roster.LeaseTime {
			continue
		}
		if !slices.Equal(view.present, judged) {
			judged, owns = view.present, view.owner(channel) == m.recorder
		}
		if !owns {
			continue
		}
		if asked = append(asked, view.asked); node == m.feeder || view.unchangedSince.Before(feedAsked) {
			before++
		}
	}
	if len(asked) < needed {
		return time.Time{}, false
	}
	slices.SortFunc(asked, time.Time.Compare)
	return asked[len(asked)-needed], before >= needed
}
