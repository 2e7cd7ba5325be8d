package recorder

import (
	"maps"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/recording"
)

// Each ledger node has its own view of which recorders are present, so in a split each may name another owner.
// A lease therefore takes the views of most nodes. Any two majorities share a node, which names one owner at a time.

// A Majority has the latest views in which a recorder has been present for so long that none of its stand-ins still has a lease.
type Majority struct {
	recorder string
	// needed is how many nodes are most of the ledger's.
	needed int
	// views has the newest first.
	views []nodeView
}

type nodeView struct {
	asked   time.Time
	present []*v1.Recorder
}

// grants returns the time from which most nodes have named the recorder as a channel's owner, if they have.
func (m Majority) grants(channel string) (asked time.Time, granted bool) {
	agreeing := 0
	for _, view := range m.views {
		if recording.Order(view.present, channel)[0].Name != m.recorder {
			continue
		}
		if agreeing++; agreeing == m.needed {
			return view.asked, true
		}
	}
	return time.Time{}, false
}

// majority counts a node of version 6, which gives no view, as sharing the feed's.
func (f *Follower) majority(feed *v1.Feed) Majority {
	f.mu.Lock()
	defer f.mu.Unlock()
	m, byNode := Majority{recorder: f.Recorder.Identity.Certificate.Name}, map[string]nodeView{}
	for address, a := range f.answers {
		node, present := f.memberLists[address], a.presentMs
		if len(present) == 0 {
			node.name, present = address, roster.PresentMs(feed.Recorders)
		}
		m.needed = max(m.needed, len(node.members)/2+1)
		if present[m.recorder] < uint64(leaseTime.Milliseconds()) {
			continue
		}
		view := nodeView{asked: a.asked}
		for name := range present {
			view.present = append(view.present, &v1.Recorder{Name: name})
		}
		byNode[node.name] = view
	}
	m.views = slices.SortedFunc(maps.Values(byNode), func(a, b nodeView) int { return b.asked.Compare(a.asked) })
	return m
}
