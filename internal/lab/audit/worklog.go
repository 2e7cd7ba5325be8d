package audit

import (
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// onTimePerLate is how many results that came on time pay for one that came after its listing.
const onTimePerLate = 20

// A link is between a worker and a gateway.
type link struct {
	worker  uint32
	gateway uint16
}

// A workLog follows one file's tasks in the order of their links, which sorting by channel loses.
type workLog struct {
	tasks map[record.TaskKey]*loggedTask
	// results are in the order in which they were sent.
	results []*loggedTask
	// ended counts each link's connections that have.
	ended map[link]int
}

// A connection is one life of a link.
type connection struct {
	link
	number int
}

type loggedTask struct {
	key        record.TaskKey
	connection connection
	channel    uint32
	assignment record.Assignment
	rendition  uint8
	at         record.Time
	took       time.Duration
	cancelled  bool
	// answered says that it gave a right result, and debited that this was late and took all of its 20 at once.
	answered, debited bool
	// repays is set in an entry of results that stands for another task's new ticket.
	repays *loggedTask
}

func newWorkLog() *workLog {
	return &workLog{tasks: map[record.TaskKey]*loggedTask{}, ended: map[link]int{}}
}

func (l *workLog) note(e record.Event) {
	switch e := e.(type) {
	case *record.Task:
		on := link{e.Worker, e.Gateway}
		l.tasks[e.TaskKey] = &loggedTask{key: e.TaskKey, connection: connection{on, l.ended[on]}, channel: e.Channel, assignment: e.Assignment(), rendition: e.Rendition, at: e.At}
	case *record.Reply:
		if t := l.tasks[e.TaskKey]; t != nil && e.Quality == record.Right {
			t.took, t.answered, l.results = e.At-t.at, true, append(l.results, t)
		}
	case *record.Repay:
		if t := l.tasks[e.TaskKey]; t != nil && t.answered {
			l.results = append(l.results, &loggedTask{connection: connection{t.connection.link, l.ended[t.connection.link]}, repays: t})
		}
	case *record.Cancel:
		if t := l.tasks[e.TaskKey]; t != nil {
			t.cancelled = true
		}
	case *record.Disconnect:
		l.ended[link{e.Worker, e.Gateway}]++
	}
}

// assignment returns the tasks that came in one message, given the first.
func (l *workLog) assignment(first record.TaskKey) (keys []record.TaskKey) {
	for key := first; l.tasks[key] != nil && l.tasks[key].assignment == l.tasks[first].assignment; key.Serial++ {
		keys = append(keys, key)
	}
	return keys
}

// readLog finds the late results that the one in 20 surely covers. A connection is ordered, so a gateway that sent
// this cancel after sending none for an earlier result had that one on time. A sample lacks the other late ones.
func (a *audit) readLog(l *workLog) {
	a.mu.Lock()
	defer a.mu.Unlock()
	credit := map[connection]int{}
	for _, t := range l.results {
		if t.repays != nil {
			if !t.repays.debited { // It had to wait, and takes its 20 now.
				credit[t.connection] = max(0, credit[t.connection]-onTimePerLate)
			}
			continue
		}
		if quickest, ok := a.quickest[t.rendition]; a.run.Workers[t.key.Worker].Honest() && (!ok || t.took < quickest) {
			a.quickest[t.rendition] = t.took
		}
		if !t.cancelled {
			credit[t.connection]++
			continue
		}
		if t.debited = credit[t.connection] >= onTimePerLate; t.debited && !a.sampled() {
			a.covered[t.key] = true
		}
		credit[t.connection] = max(0, credit[t.connection]-onTimePerLate)
	}
}
