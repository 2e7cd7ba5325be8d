package audit

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

const banWithin = 10 * time.Second

// caught is when a referee first found a worker wrong, or Never.
func (a *audit) caught(worker uint32) record.Time {
	first := record.Never
	for _, f := range a.findings[worker] {
		first = min(first, f.At)
	}
	return first
}

// checkBan judges a task of a worker that was caught or banned at some time.
func (c *channel) checkBan(s *slot, r *attempt) {
	caught, banned := c.caught(r.Worker), record.Never
	if ban := c.bans[r.Worker]; ban != nil {
		banned = ban.By
	}
	since := min(caught, banned)
	if since == record.Never || !c.breaks(banHolds, c.before(since+banWithin, r.At)) {
		return
	}
	if c.readOnWaking(s, r, since+banWithin) {
		c.excuse(taskWorkerPaused)
		return
	}
	worker, gateway := c.ends(r)
	told := min(banned, c.toldBy(r.Worker, func(referee string, from, to record.Time) bool {
		// A gateway that dies forgets the verdict, and must read it on the ledger.
		direct := c.reaches(referee, gateway, from-recovery, to) && !c.faulted(gateway, to, r.At, deaths...)
		cutFromCell := func(node string, from, to record.Time) bool { return c.cutFromCell(node, c.Cell, from, to) }
		return direct || c.canFile(referee, c.cutFromMoney, from, to) && !c.moneyShaky(from, to) ||
			c.canFile(referee, cutFromCell, from, to) && !c.listingShaky(c.Cell, from, to)
	}))
	if !c.before(told+banWithin, r.At) || c.readOnWaking(s, r, told+banWithin) {
		c.excuse(taskRefereeAway)
		return
	}
	c.report(banHolds, "%s was caught by %s, and got %s from %s at %s", worker, at(since), c.job(r.Position, r.Rendition), gateway, at(r.At))
}

// readOnWaking reports whether a task may have left its gateway by a deadline, and have waited for a paused worker.
func (c *channel) readOnWaking(s *slot, r *attempt, deadline record.Time) bool {
	if len(s.segments) == 0 || c.before(deadline, s.firstBegan()) {
		return false
	}
	left := min(deadline, s.lastDue()+gapAfter)
	return slices.ContainsFunc(c.spans(c.run.Workers[r.Worker].Name, "pause"), func(p span) bool {
		return !c.before(left+transit, p.began) && !c.before(p.ended+2*transit, r.At)
	})
}

// toldBy is the first time when a referee that had found a worker wrong was alive and had a path for its verdict, or Never.
func (a *audit) toldBy(worker uint32, path func(referee string, from, to record.Time) bool) record.Time {
	first := record.Never
	for _, f := range a.findings[worker] {
		referee := a.run.Workers[f.Referee].Name
		for _, t := range a.respites(f.At) {
			// After a fault, links have to be made again.
			until := t + transit
			if t > f.At {
				until = t + recovery
			}
			if t >= first || a.faulted(referee, f.At, until, deaths...) {
				break
			}
			if path(referee, t, until) {
				first = t
			}
		}
	}
	return first
}

// respites lists a time, and in order each later one at which some fault had just ended, or been recovered from.
func (a *audit) respites(from record.Time) []record.Time {
	times := []record.Time{from}
	add := func(ended record.Time) {
		for _, t := range []record.Time{ended, ended + recovery} {
			if t += a.run.ClockError + time.Millisecond; t > from && ended != record.Never {
				times = append(times, t)
			}
		}
	}
	for _, cut := range a.run.Cuts {
		add(cut.Ended)
	}
	for node, faults := range a.faults {
		if !a.isWorker[node] {
			for _, f := range faults {
				add(f.Ended)
			}
		}
	}
	slices.Sort(times)
	return times
}

// canFile reports whether a referee's verdict had a path to the money group or a cell: its own, or through one gateway or two.
func (a *audit) canFile(referee string, cut func(node string, from, to record.Time) bool, from, to record.Time) bool {
	files := func(node string) bool { return !a.faulted(node, from, to) && !cut(node, from, to) }
	throughGateway := func(next func(string) bool) func(string) bool {
		return func(node string) bool {
			return slices.ContainsFunc(a.run.Gateways, func(gateway string) bool { return a.reaches(node, gateway, from-recovery, to) && next(gateway) })
		}
	}
	return files(referee) || throughGateway(files)(referee) || throughGateway(throughGateway(files))(referee)
}

func (a *audit) checkBans() {
	for i, w := range a.run.Workers {
		ban := a.bans[uint32(i)]
		if len(a.findings[uint32(i)]) > 0 {
			a.checkCaught(uint32(i), ban)
		}
		cheated, guilty := a.cheated[uint32(i)]
		guilty = guilty && (ban == nil || !a.before(ban.By, cheated))
		if a.sampled() {
			guilty = !w.Honest()
		}
		if !w.Referee && !guilty && a.breaks(honestFree, ban != nil) {
			a.report(honestFree, "%s was banned by %s, and had sent nothing wrong", w.Name, at(ban.By))
		}
		if ban == nil {
			continue
		}
		if free, ok := a.ledger.lastFree[w.Key]; a.breaks(banHolds, ok && ban.By < free) {
			a.report(banHolds, "%s was banned by %s, but not in an inspection at %s", w.Name, at(ban.By), at(free))
		}
	}
}

// checkCaught counts the 10 s from a referee's finding. Trouble in the ledger stops that clock only while it stops the rounds.
func (a *audit) checkCaught(worker uint32, ban *record.Ban) {
	caught := a.caught(worker)
	free, banned := caught, record.Never
	if ban != nil {
		free, banned = ban.After, ban.By
	} else if n := len(a.ledger.views); n > 0 {
		free = a.ledger.views[n-1].sent
	}
	noLedger := func(from record.Time) bool {
		if a.moneyShaky(from, from+banWithin) {
			return a.ledgerTime(from, free) <= banWithin
		}
		// With no fault, as when the ledger is starved, the rounds must prove it.
		return a.mostLedgerTime(from, banned) < banWithin
	}
	// While the ledger is down the verdict is only in memory, so one of its holders must outlast that.
	filed := a.toldBy(worker, func(referee string, from, to record.Time) bool {
		lost := a.moneyShaky(from, to) && a.faulted(referee, from, from+banWithin, deaths...) &&
			a.countFaulted(a.run.Gateways, from-recovery, from+banWithin, deaths...) == len(a.run.Gateways)
		return a.canFile(referee, a.cutFromMoney, from, to) && !lost
	})
	switch {
	case !a.breaks(cheatBanned, a.before(caught+banWithin, free)):
	case noLedger(caught):
		a.excuse(banNoLedger)
	case !a.before(filed+banWithin, free) || noLedger(filed):
		a.excuse(banRefereeAway)
	default:
		a.report(cheatBanned, "a referee found %s wrong at %s, and at %s it was not banned", a.run.Workers[worker].Name, at(caught), at(free))
	}
}
