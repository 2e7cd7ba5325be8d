package scheduler

import (
	"slices"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A check starts late when its worker is lost, or when the first copy's worker is accused. The listing then waits for all of it.
// It cannot go to the idlest worker, since a cheat could then win checks by seeming idle. It can go to an idle referee.

// An accusation starts such checks for all that its parties have in hand. Past smallSource, those would fill the referees' links.
const smallSource = 64 << 10

// checkOnIdleReferee reports whether it has started some of these checks.
func (s *Scheduler) checkOnIdleReferee(jobs []*job) bool {
	// A segment that came whole has no copy that would end sooner.
	if seg := jobs[0].seg; !seg.nearlyIn() || seg.history[0].startedLate() || len(seg.input.Data) > smallSource {
		return false
	}
	if slices.ContainsFunc(jobs, func(j *job) bool { return j.noReferee || j.refereeFailures > 0 }) {
		return false
	}
	idle := slices.DeleteFunc(slices.Clone(s.referees), func(w *Worker) bool { return !s.runsAtFullSpeed(w, len(jobs)) })
	w, taken := s.best(idle, jobs, purposeReferee, cost(jobs, purposeReferee), s.spareRoom)
	return w != nil && !s.awaitsReading(taken) && s.start(w, taken, purposeReferee)
}

// runsAtFullSpeed reports whether a referee is near, about as fast as most workers, and has a free core for each of so many more tasks.
// A task that started late takes a whole core, whatever credit it holds.
func (s *Scheduler) runsAtFullSpeed(w *Worker, tasks int) bool {
	for _, a := range w.attempts {
		if a.startedLate() {
			tasks += len(a.tasks)
		}
	}
	core := w.load.Capacity / work.CPU(max(w.Cores, 1))
	return w.roundTrip < shortWait && paceSlack*w.speed() >= s.usualSpeed && work.CPU(tasks)*core <= s.spareRoom(w)
}
