package sim

import (
	"maps"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/proof"
)

// This file checks P7 and P12, and that staff's ends and suspensions hold.

const banWithin = 10 * time.Second

type accessFacts struct {
	// bannedAt is when a group first answered that it has a verdict.
	bannedAt map[ban]time.Time
	pardoned map[proof.Key]bool
	// These are of the channel "moderated". Each of the first two holds from its confirmation until staff ask for its opposite.
	private, suspended, mayBeSuspended bool
	// endedUpTo is the newest broadcast that had a segment before staff asked for an end that is now confirmed. askedAbout is the same for one that is not yet.
	endedUpTo, askedAbout, newest uint64
}

type ban struct {
	worker proof.Key
	group  string
}

func (o *oracle) noteBan(worker proof.Key, group string) {
	o.facts.Lock()
	defer o.facts.Unlock()
	if b := (ban{worker, group}); o.bannedAt[b].IsZero() {
		o.tell("the %s has a verdict against %.4x", group, worker[:])
		if o.bannedAt[b] = time.Now(); group != atMoney {
			o.counts.bansInCell++
		}
	}
}

func (o *oracle) notePardon(worker proof.Key) {
	o.facts.Lock()
	defer o.facts.Unlock()
	o.pardoned[worker] = true
}

func (o *oracle) isPardoned(worker proof.Key) bool {
	o.facts.Lock()
	defer o.facts.Unlock()
	return o.pardoned[worker]
}

// checkTask counts a ban's 10 s from when a group had it, if the gateway's lease is from that group. Otherwise it counts from when the
// verdict had a way to the gateway, directly or through the other group.
func (w *world) checkTask(g *gateway, hired worker) {
	atCell := g.cell.end
	moneyRead, cellRead := g.lastRead(atMoney), g.lastRead(atCell)
	reach := map[string]time.Time{atMoney: w.net.openSince(g.name, atMoney), atCell: w.net.openSince(g.name, atCell)}
	if missed := g.missedCell.Load(); missed != nil {
		reach[atCell] = latest(reach[atCell], *missed)
	}
	between := w.net.openSince(atMoney, atCell)
	w.facts.Lock()
	defer w.facts.Unlock()
	if time.Since(moneyRead) > witness.Lease {
		w.counts.tasksOnCellLease++
	}
	if time.Since(moneyRead) > deadlines.MoneyOutage {
		w.broken("the outage has a limit", "%s sends a task %v after it read the money group", g.name, time.Since(moneyRead))
	}
	unaware := func(group string, readAt time.Time) bool {
		bannedAt := w.bannedAt[ban{hired.key(), group}]
		return time.Since(readAt) <= witness.Lease && (bannedAt.IsZero() || time.Since(bannedAt) <= banWithin || w.pardoned[hired.key()])
	}
	if !unaware(atMoney, moneyRead) && !unaware(atCell, cellRead) {
		w.broken("P7", "%s hires %s, with no lease from a group that has lacked its ban", g.name, hired.name)
	}
	if lost := w.loss; lost != nil && lost.group != g.cell && !lost.noArchive && !w.bannedAt[ban{hired.key(), lost.group.end}].IsZero() && !w.pardoned[hired.key()] {
		w.broken("P7", "%s hires %s, whom the lost cell had banned", g.name, hired.name)
	}
	for group, other := range map[string]string{atMoney: atCell, atCell: atMoney} {
		bannedAt := w.bannedAt[ban{hired.key(), group}]
		if direct, relayed := latest(bannedAt, reach[group]), latest(bannedAt, between, reach[other]); !bannedAt.IsZero() && !w.pardoned[hired.key()] &&
			(time.Since(direct) > banWithin || time.Since(relayed) > banWithin) {
			w.broken("P7", "%s hires %s, whom the %s banned %v ago", g.name, hired.name, group, time.Since(bannedAt))
		}
	}
}

func (o *oracle) noteAsked(r *pb.UpdateChannelRequest) {
	o.facts.Lock()
	defer o.facts.Unlock()
	o.askedAbout, o.mayBeSuspended = o.newest, o.mayBeSuspended || r.GetSuspended()
	o.suspended = o.suspended && (r.Suspended == nil || *r.Suspended)
	o.private = o.private && r.Settings == nil
}

func (w *world) noteConfirmed(r *pb.UpdateChannelRequest) {
	w.facts.Lock()
	w.counts.confirmed++
	if r.Suspended != nil {
		w.suspended, w.mayBeSuspended = *r.Suspended, *r.Suspended
	}
	if r.End {
		w.endedUpTo = w.askedAbout
	}
	w.private = w.private || r.Settings.GetPrivate()
	w.facts.Unlock()
	w.checkCopies()
}

// forgetStops is for a cell that is lost with no archive, and may have been the only one to have staff's orders.
func (o *oracle) forgetStops() {
	o.facts.Lock()
	defer o.facts.Unlock()
	o.suspended, o.mayBeSuspended = false, true
}

func (o *oracle) isPrivate() bool {
	o.facts.Lock()
	defer o.facts.Unlock()
	return o.private
}

// checkListing needs the lock.
func (o *oracle) checkListing(s *segment) {
	o.newest = max(o.newest, s.record.Broadcast)
	if o.suspended || s.record.Broadcast <= o.endedUpTo {
		o.broken("a stop holds", "position %d of broadcast %d is listed, though staff have stopped it", s.record.Position, s.record.Broadcast)
	}
}

// checkCopies holds the gateways' copies against what staff have been told. One that reads the money group may not know of the cell's suspension.
func (w *world) checkCopies() {
	for _, h := range w.gateways {
		g := h.process.Load()
		if g == nil || !g.has(moderated) {
			continue
		}
		onCell := time.Since(g.lastRead(atMoney)) > witness.Lease
		w.facts.Lock()
		switch access := g.registry.Access(moderated.name); {
		case !access.Fresh:
		case w.private && !access.Private:
			w.broken("P12", "%s has a lease, and takes a private channel for public", g.name)
		case w.suspended && onCell && !g.registry.Suspended(moderated.name):
			w.broken("a stop holds", "%s has a lease from the cell, and does not know of the suspension", g.name)
		}
		w.facts.Unlock()
	}
}

// awaitVerdicts lets a cell pass on one that it has only just been given, but only in a run that has lost a cell.
// Its cheats come to the heir late, so they may be caught at the very end.
func (w *world) awaitVerdicts() {
	const passedOnIn = 5 * time.Second
	for {
		w.facts.Lock()
		newest := slices.MaxFunc(append(slices.Collect(maps.Values(w.bannedAt)), w.began), time.Time.Compare)
		hasLoss := w.loss != nil
		w.facts.Unlock()
		if !hasLoss || time.Since(newest) >= passedOnIn {
			return
		}
		time.Sleep(time.Until(newest.Add(passedOnIn)))
	}
}

// checkMerged follows the end of all faults. The money group then has all that the cell did, and the cell holds nobody whom staff have pardoned.
func (w *world) checkMerged(ledger *pb.InspectResponse) {
	w.checkEndsAgree()
	w.facts.Lock()
	defer w.facts.Unlock()
	if w.cellLost {
		return
	}
	for _, c := range ledger.Channels {
		if c.Name == moderated.name && (w.suspended && !c.Suspended || !w.mayBeSuspended && c.Suspended) {
			w.broken("a stop holds", "staff were last told that the channel's suspension is %t, and the money group has %t", w.suspended, c.Suspended)
		}
	}
	for _, record := range ledger.Workers {
		key, banned := proof.Key(record.Key), record.Standing == pb.Worker_STANDING_BANNED
		accused := !w.bannedAt[ban{key, atMoney}].IsZero() ||
			slices.ContainsFunc(w.cells, func(g *cellGroup) bool { return !w.bannedAt[ban{key, g.end}].IsZero() && !w.isGone(g) })
		if accused && !banned && !w.pardoned[key] {
			w.broken("P7", "the money group never bans %.4x", record.Key)
		}
		for _, h := range w.gateways {
			if g := h.process.Load(); g != nil && !banned && g.registry.BannedInCell(key) {
				w.broken("P8", "%s still shuns %.4x, whom the money group has not banned", g.name, record.Key)
			}
		}
	}
}

// checkEndsAgree follows the end of all faults. A sender whose gateway counts fewer ends than its playlist group is taken for ended.
func (w *world) checkEndsAgree() {
	for _, h := range w.gateways {
		g := h.process.Load()
		if g == nil || !g.has(moderated) || !w.net.passes(g.cell.end, g.cell.end) {
			continue
		}
		enforced, _ := g.cell.playlists.enforced(moderated.name)
		if ends, held := g.registry.Ends(moderated.name), g.cell.playlists.heldOrders(); ends != enforced.Ends || len(held) > 0 {
			w.broken("the counts of ends agree", "%s counts %d, and its playlist group %d, with the orders %v", g.name, ends, enforced.Ends, held)
		}
	}
}
