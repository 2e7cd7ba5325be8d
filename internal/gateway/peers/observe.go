package peers

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/health"
)

// This file makes the observations from which package health works.

const (
	// moneyLong covers four reads of the money group.
	moneyLong = time.Second
	// copyLong comes on top of the second that a ping may take to show a peer's silence.
	copyLong = 500 * time.Millisecond
	// lostAfter outlasts an election.
	lostAfter = 2500 * time.Millisecond
	// A gateway fell silent with the ledger if it has been so for splitSilence, since within splitWithin of when the ledger was lost.
	splitSilence, splitWithin = 1700 * time.Millisecond, 3 * time.Second
)

// HeardMoney notes an answer of the money group.
func (w *Watch) HeardMoney() { w.moneyHeard.Store(int64(w.Awake())) }

func (w *Watch) since(heard *atomic.Int64) time.Duration {
	return w.Awake() - time.Duration(heard.Load())
}

// snapshot returns a playlist group's. The silences on which a segment's deadline or a lease depends are those of this moment.
func (w *Watch) snapshot(group int) health.Snapshot {
	s := (*w.snapshots.Load())[group]
	own := s.Silences()
	inTouch, down := w.Playlists.Reach(group)
	own[health.Playlist] = silence(!inTouch, false, down)
	money := w.since(&w.moneyHeard)
	own[health.Money] = silence(false, money > moneyLong, money > lostAfter)
	if own[health.SecondCopy] = health.None; !w.Store.InTouch() {
		quiet := w.since(&w.copyHeard)
		own[health.SecondCopy] = silence(true, quiet > copyLong, quiet > lostAfter || !w.Store.CanHold())
	}
	own[health.Lease] = silence(false, false, !w.Registry.Fresh())
	own[health.Calm] = silence(w.Draining(), false, false)
	return s.With(own).WithSlowness(w.slow.read().State())
}

func silence(brief, long, lost bool) health.Silence {
	switch {
	case lost:
		return health.Lost
	case long:
		return health.Long
	case brief:
		return health.Brief
	}
	return health.None
}

// silencesOf is coarse: gateways tell each other only what answers them.
func silencesOf(r *vitals.Readiness, group int) (s health.Silences) {
	for d, answers := range [...]bool{health.Playlist: r.Reaches(group), health.Money: r.Money, health.SecondCopy: r.Copy, health.Workers: r.Workers} {
		s[d] = silence(!answers, false, false)
	}
	return s
}

// An observer is the poller's memory from one round to the next.
type observer struct {
	*Watch
	// last is by Awake.
	last       time.Duration
	hadLedger  time.Time
	hadWorkers bool
	// refusing has the link addresses that refused their last connections. Those gateways have exited, and are not beyond a cut.
	refusing map[string]bool
}

// own begins a round.
func (o *observer) own() *vitals.Readiness {
	if o.Registry.AwaitsLeader() { // A sender would find it as slow at any other gateway.
		o.HeardMoney()
	}
	own := o.Readiness()
	if own.Copy {
		o.copyHeard.Store(int64(o.Awake()))
	}
	if hasLedger(&own) {
		o.hadLedger = time.Now()
	}
	// Workers take a moment to find a gateway that has just started.
	o.hadWorkers = o.hadWorkers || own.Workers || !o.Starting()
	own.Workers = own.Workers || !o.hadWorkers
	return &own
}

func hasLedger(r *vitals.Readiness) bool { return r.Money && !slices.Contains(r.Groups, false) }

// isTroubled takes a gateway's answer, which is nil if none came in time. A sender that has left such a gateway comes here late.
func isTroubled(r *vitals.Readiness) bool { return r == nil || r.Headroom == 0 || !hasLedger(r) }

// observe ends a round, in which these others were listed and some were asked.
func (o *observer) observe(own *vitals.Readiness, others []*v1.Gateway, replies []reply) {
	now := o.Awake()
	seen, trouble := health.Observation{Elapsed: now - o.last}, isTroubled(own) || o.Playlists.Grace() > time.Second
	o.last = now
	for _, r := range replies {
		o.refusing[r.address] = r.refused
		trouble = trouble || isTroubled(r.Readiness)
	}
	heardAt := o.Store.Heard()
	for _, peer := range others {
		heard := heardAt[peer.GetName()]
		silent := time.Since(heard) > splitSilence
		trouble = trouble || silent
		if o.refusing[peer.GetLinkAddress()] && !hasLedger(own) {
			continue
		}
		if seen.Others++; silent && heard.Sub(o.hadLedger).Abs() < splitWithin {
			seen.FellSilent++
		}
	}
	rival := o.Registry.Rival(o.Identity.Certificate.Name)
	all := slices.Clone(*o.snapshots.Load())
	for group, before := range all {
		seen.Own, seen.Answers = silencesOf(own, group), nil
		seen.Own[health.Key], seen.Own[health.Calm] = silence(false, false, rival != ""), silence(trouble, false, false)
		for _, r := range replies {
			if r.Readiness != nil {
				seen.Answers = append(seen.Answers, silencesOf(r.Readiness, group))
			}
		}
		all[group] = health.Next(before, seen)
		logChange(group, before, all[group], rival)
	}
	o.snapshots.Store(&all)
}

func logChange(group int, before, after health.Snapshot, rival string) {
	if admit := after.Decide(health.Admit); admit != before.Decide(health.Admit) && admit.Verdict == health.Go {
		slog.Info("taking encoders again", "group", group+1)
	} else if admit != before.Decide(health.Admit) {
		slog.Warn("sending encoders to other gateways", "group", group+1, "cause", admit.Cause.Lack())
	}
	if group == 0 && rival != "" && before.State(health.Key) == health.Up {
		slog.Error("another gateway has started with this one's key, and gets its workers; stop one, or give each a key of its own", "its_link", rival)
	}
}
