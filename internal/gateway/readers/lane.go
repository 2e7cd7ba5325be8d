package readers

import (
	"cmp"
	"slices"
	"time"
)

// A lane has one channel's answers that wait. Half of its CPU goes to the oldest connections, so that those who were
// watching go on undisturbed. Half goes in order of arrival, so that everybody gets an answer, and no old connection can take all.
type lane struct {
	channel          string
	byArrival, byAge []*turn
	// ageLead is how much more has gone to the oldest connections than to the earliest requests.
	ageLead time.Duration
	// large counts the answers that are worth refusing.
	large int
}

// A turn is an answer that waits. Connections and turns are numbered as they come.
type turn struct {
	connection, number uint64
	cost               time.Duration
	since              time.Time
	given              chan error
}

func arrival(a, b *turn) int { return cmp.Compare(a.number, b.number) }

func age(a, b *turn) int { return cmp.Or(cmp.Compare(a.connection, b.connection), arrival(a, b)) }

func (l *lane) add(t *turn) {
	i, _ := slices.BinarySearchFunc(l.byAge, t, age)
	l.byArrival, l.byAge = append(l.byArrival, t), slices.Insert(l.byAge, i, t)
	if t.cost > largeCost {
		l.large++
	}
}

func (l *lane) remove(t *turn) {
	if i, found := slices.BinarySearchFunc(l.byArrival, t, arrival); found {
		j, _ := slices.BinarySearchFunc(l.byAge, t, age)
		l.byArrival, l.byAge = slices.Delete(l.byArrival, i, i+1), slices.Delete(l.byAge, j, j+1)
		if t.cost > largeCost {
			l.large--
		}
	}
}

func (l *lane) crowdWaited(now time.Time, longerThan time.Duration) bool {
	return len(l.byArrival) >= crowd && now.Sub(l.byArrival[0].since) > longerThan
}

// next chooses the turn to give, and says whether it is only for a refusal.
func (l *lane) next(now time.Time) (t *turn, refusal error) {
	// A crowd that is not even refused in time hangs up, and dials again at a far greater cost.
	if l.ageLead <= 0 && !l.crowdWaited(now, holdFor) {
		l.ageLead += l.byAge[0].cost
		return l.byAge[0], nil
	}
	if t = l.byArrival[0]; t.cost > largeCost && (now.Sub(t.since) > holdFor || l.crowdWaited(now, crowdHold)) {
		t.cost, refusal, l.large = requestCost, errBusy, l.large-1
	}
	if l.ageLead > 0 {
		l.ageLead -= t.cost
	}
	return t, refusal
}
