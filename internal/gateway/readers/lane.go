package readers

import (
	"cmp"
	"slices"
	"time"
)

// A lane has one channel's answers that wait. Half of its CPU goes to the oldest connections, so that those who were
// watching go on undisturbed. Half goes in order of arrival, so that everybody gets an answer, and no old connection can take all.
type lane struct {
	channel                     string
	byArrival, byAge, refusable []*turn
	// ageLead is how much more has gone to the oldest connections than to the earliest requests.
	ageLead time.Duration
	// large counts the answers that cost more than a refusal or a new connection, and overtaken the refusals since one was served in order.
	large, overtaken int
}

// A turn is an answer that waits. Connections, turns and rounds are numbered as they come.
type turn struct {
	connection, number, round uint64
	cost                      time.Duration
	since                     time.Time
	given                     chan error
	// refusable says that the answer is large, and that its viewer would hang up and need a handshake rather than wait.
	refusable bool
}

func arrival(a, b *turn) int { return cmp.Compare(a.number, b.number) }

func age(a, b *turn) int { return cmp.Or(cmp.Compare(a.connection, b.connection), arrival(a, b)) }

func (l *lane) add(t *turn) {
	i, _ := slices.BinarySearchFunc(l.byAge, t, age)
	l.byArrival, l.byAge = append(l.byArrival, t), slices.Insert(l.byAge, i, t)
	if t.cost > largeCost {
		l.large++
	}
	if t.refusable {
		l.refusable = append(l.refusable, t)
	}
}

func (l *lane) remove(t *turn) {
	before := len(l.byArrival)
	l.byArrival, l.byAge, l.refusable = without(l.byArrival, t, arrival), without(l.byAge, t, age), without(l.refusable, t, arrival)
	if len(l.byArrival) < before && t.cost > largeCost {
		l.large--
	}
}

func without(turns []*turn, t *turn, order func(a, b *turn) int) []*turn {
	if i, found := slices.BinarySearchFunc(turns, t, order); found {
		return slices.Delete(turns, i, i+1)
	}
	return turns
}

// crowdWaited reports whether the lane has a crowd, and the first of these turns has waited so long.
func (l *lane) crowdWaited(turns []*turn, now time.Time, atLeast time.Duration) bool {
	return len(l.byArrival) >= crowd && len(turns) > 0 && now.Sub(turns[0].since) >= atLeast
}

// crowded reports whether a channel has a crowd that has waited so long. If all that it waits for is small, its newcomers need not wait for it to pass.
func (l *lane) crowded(now time.Time, waited time.Duration) bool {
	return l.large > 0 && l.crowdWaited(l.byArrival, now, waited)
}

// overdue reports whether a crowd is not even refused in time, so that it is about to hang up and dial again.
func (l *lane) overdue(now time.Time) bool { return l.crowdWaited(l.refusable, now, hangsUpAfter) }

// next chooses the turn to give, and says whether it is only for a refusal.
func (l *lane) next(now time.Time) (t *turn, refusal error) {
	if l.ageLead <= 0 && !l.overdue(now) {
		l.ageLead += l.byAge[0].cost
		return l.byAge[0], nil
	}
	// Refusals overtake large answers, but however many there are, those who wait move on.
	if t = l.byArrival[0]; t.cost > largeCost && l.crowdWaited(l.refusable, now, refuseAfter) && (t.refusable || l.overtaken < crowd) {
		t, refusal = l.refusable[0], errBusy
		t.cost, l.large, l.overtaken = requestCost, l.large-1, l.overtaken+1
	} else if t.cost > largeCost {
		l.overtaken = 0
	}
	if l.ageLead > 0 {
		l.ageLead -= t.cost
	}
	return t, refusal
}
