package audit

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

const banWithin = 10 * time.Second

// checkBan judges a task of a worker that was banned at some time.
func (c *channel) checkBan(s *slot, r *run) {
	ban := c.bans[r.Worker]
	if ban != nil && len(s.segments) > 0 {
		c.mu.Lock()
		c.fed[r.Worker] = max(c.fed[r.Worker], s.firstSent())
		c.mu.Unlock()
	}
	if ban == nil || !c.breaks(banHolds, c.before(ban.By+banWithin, r.At)) {
		return
	}
	// A frame that was sent in time is read late if its worker is paused or its link cut.
	worker, gateway, sent := c.run.Workers[r.Worker].Name, c.run.Gateways[r.Gateway], s.firstSent()
	delayed := c.struck(worker, sent, r.At, "pause", "cut-off") || c.struck(gateway, sent, r.At, "cut-off") || c.parted(r, sent, r.At)
	if !c.before(ban.By+banWithin, sent) && delayed {
		c.excuse(banHolds)
		return
	}
	c.report(banHolds, "%s was banned by %s, and got %s from %s at %s", worker, at(ban.By), c.job(r.Position, r.Rendition), gateway, at(r.At))
}

// noteVerdict notes the workers whose claims differ from a referee's result.
func (c *channel) noteVerdict(r *run) {
	if r.reply == nil || r.reply.Quality != record.Right || len(r.Claims) == 0 {
		return
	}
	// A referee files once it is awake and in touch, and keeps nothing on disk.
	referee, able, found := c.run.Workers[r.Worker].Name, r.reply.At, c.caught
	for _, f := range c.faults[referee] {
		if overlaps(f, r.At, r.reply.At+recovery) && !slices.Contains(deaths, f.Do) {
			able = max(able, f.Ended)
		}
	}
	if c.struck(referee, r.At, able+recovery, deaths...) || c.ledgerShaky(able, able+recovery) && c.struck(referee, r.At, able+banWithin, deaths...) {
		found = c.unfiled
	}
	for _, claim := range r.Claims {
		if worker, ok := c.workers[claim.Worker]; ok && claim.Output != r.reply.Output {
			c.noteFirst(found, worker, able)
		}
	}
}

func (a *audit) checkBans() {
	for i, w := range a.run.Workers {
		ban := a.bans[uint32(i)]
		if caught, ok := a.caught[uint32(i)]; ok {
			a.checkCaught(w, caught, a.fed[uint32(i)], ban)
		} else if _, ok := a.unfiled[uint32(i)]; ok && a.breaks(cheatBanned, ban == nil) {
			a.excuse(cheatBanned)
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

// checkCaught counts the 10 s from a referee's finding. A fault of the ledger stops that clock only while it stops the rounds.
func (a *audit) checkCaught(w record.Worker, caught, fed record.Time, ban *record.Ban) {
	free := caught
	if ban != nil {
		free = max(ban.After, fed)
	} else if n := len(a.ledger.views); n > 0 {
		free = a.ledger.views[n-1].sent
	}
	switch deadline := caught + banWithin; {
	case !a.breaks(cheatBanned, a.before(deadline, free)):
	case a.ledgerShaky(caught, deadline) && a.ledgerTime(caught, free) <= banWithin, ban != nil && a.split(caught, deadline):
		a.excuse(cheatBanned)
	default:
		a.report(cheatBanned, "a referee found %s wrong at %s, and at %s it was not banned or still got work", w.Name, at(caught), at(free))
	}
}
