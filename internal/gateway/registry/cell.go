package registry

import (
	"bytes"
	"context"
	"maps"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file keeps the copy in use while the money group is silent. The cell then renews its lease, and adds the bans and
// orders that it has taken meanwhile.

const (
	// silentAfter is two missed reads of the money group. The gateway then asks the cell for leases, unless the group is only slow.
	silentAfter = 550 * time.Millisecond
	// A slow group is waited for until the lease has lastChance left. Books are bought further ahead than that.
	lastChance = 1500 * time.Millisecond
	// returnPatience is how long a gateway whose copy has lapsed waits for the cell's bans, once the money group answers.
	returnPatience = 500 * time.Millisecond
	// maxVerdicts is how many go with one read.
	maxVerdicts = 32
)

// A Cell answers linearizable reads.
type Cell interface {
	ReadCell(context.Context, *v1.ReadCellRequest) (*v1.ReadCellResponse, error)
}

// A CellUpdate is what one read of the cell changed.
type CellUpdate struct {
	// FreshUntil is zero unless it renewed the lease.
	FreshUntil time.Time
	// Riding says that it did, and that the money group is still silent. It is never set while the copy is paused after a restore:
	// the end of a pause draws many rounds at once, and a gateway that has missed it would buy books whose seeds are public.
	Riding bool
	// Workers are those whose bans have come or gone, and Bans those that have come.
	Workers []proof.Key
	Bans    []*v1.Conviction
	// Ended is as in an Update.
	Ended []string
	// Disputes may be nil.
	Disputes *v1.DisputeNews
}

// A CellFollower is the gateway's part in reading the cell.
type CellFollower struct {
	Cell Cell
	Run  proof.Key
	// ReachesMoneyLeader, if set, reports whether a node is heard to lead the money group, and calls get through to it.
	ReachesMoneyLeader func() bool
	// Unfiled returns verdicts whose outcome the copy does not show, up to a limit.
	Unfiled func(limit int) []*v1.ConvictRequest
	// Apply is called only while Follow runs, and never beside its own apply.
	Apply func(CellUpdate)
}

// UseCell must come before the first Sync.
func (d *Registry) UseCell(f CellFollower) { d.cell = f }

// followCell runs beside the money group's reads, until ctx ends.
func (d *Registry) followCell(ctx context.Context) {
	for last := time.Now(); d.awaitCellRead(ctx, last); {
		last = time.Now()
		done := d.cellReads.begin()
		d.renew(ctx)
		close(done)
	}
}

// awaitCellRead reports false if ctx ends before the next is due, or is asked for.
func (d *Registry) awaitCellRead(ctx context.Context, last time.Time) bool {
	for ctx.Err() == nil {
		v := d.view.Load()
		wait := d.cellReadInterval(v) - time.Since(last)
		if wait <= 0 {
			return true
		}
		select {
		case <-ctx.Done():
		case <-d.cellReads.hurry:
			return pace.Sleep(ctx, refreshEvery)
		case <-time.After(min(wait, max(silentAfter-time.Since(v.answeredAt), pace.Beat))): // The money group may be lost by then.
		}
	}
	return false
}

// cellReadInterval returns how long after the last read of the cell the next is due.
func (d *Registry) cellReadInterval(v *view) time.Duration {
	// While a lease runs, a takedown waits to hear that this copy is newer. A cell on nodes of its own is the only one to have its disputes.
	if time.Now().Before(v.cellLeaseUntil) || d.ownCell != 0 || d.moneyIsLost(v) {
		return syncEvery
	}
	// In calm it still reads the cell, for a verdict or an order that has reached only that.
	return cell.CalmReadEvery
}

func (d *Registry) moneyIsLost(v *view) bool {
	return time.Since(v.answeredAt) >= silentAfter && !d.awaitsLeader(v)
}

// AwaitsLeader reports whether the money group has a leader, and the lease leaves time to wait for its answer.
// The cell and the witnesses are then left alone: the cell's work falls on the same nodes, and comes back to the money group later.
func (d *Registry) AwaitsLeader() bool { return d.awaitsLeader(d.view.Load()) }

func (d *Registry) awaitsLeader(v *view) bool {
	return time.Since(v.readAt) < MaxAge-lastChance && d.cell.ReachesMoneyLeader != nil && d.cell.ReachesMoneyLeader()
}

func (d *Registry) renew(ctx context.Context) {
	v := d.view.Load()
	r := &v1.ReadCellRequest{Version: v.version, NewestOrder: v.orders.newest}
	if d.ownCell != 0 {
		r.Disputes = d.disputes.Load()
	}
	if d.moneyIsLost(v) {
		r.WantsLease, r.Disputes, r.Verdicts = time.Since(v.readAt) < deadlines.MoneyOutage, d.disputes.Load(), d.cell.Unfiled(maxVerdicts)
		d.channels.askCell(r)
	}
	if r.MayHaveLeft = d.channels.mayHaveLeft(); d.channels.isPartial() && time.Since(d.liveReadAt) >= cell.CalmReadEvery {
		r.WantsLive, d.liveReadAt = true, time.Now()
	}
	d.readCell(ctx, r, readTimeout, d.cell.Apply)
}

// readCell fills in the rest of the request. It returns the cell's floor, or 0 if that does not answer.
func (d *Registry) readCell(ctx context.Context, r *v1.ReadCellRequest, timeout time.Duration, apply func(CellUpdate)) (floor uint64) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	asked, moneyReadAt := time.Now(), d.ReadAt()
	r.LifeUnixMs, r.Run = d.life, d.cell.Run[:]
	news, err := d.cell.Cell.ReadCell(ctx, r)
	if err != nil {
		return 0 // The money group's reads say that the ledger is out, or has refused this gateway.
	}
	d.applying.Lock()
	defer d.applying.Unlock()
	next := *d.view.Load()
	update := CellUpdate{Disputes: d.takeDisputes(r.Disputes, news.GetDisputes())}
	next.takeBans(news, &update)
	d.takeOrders(&next, r, news, &update)
	next.takeClosings(news.GetClosings())
	if d.channels.takeLeft(r.GetMayHaveLeft(), news.GetLeft()); r.GetWantsLive() {
		d.channels.setLive(news.GetLive())
	}
	if next.version == r.GetVersion() {
		d.channels.takeFromCell(r, news.GetChannels(), d.ownCell != 0)
	}
	if news.GetLeased() {
		if !d.Fresh() {
			next.revivedAt = time.Now()
		}
		next.cellReadAt, next.cellLeaseUntil = asked, asked.Add(min(MaxAge, deadlines.MoneyOutage-asked.Sub(moneyReadAt)))
		update.FreshUntil, update.Riding = next.freshUntil(), d.moneyIsLost(&next) && !next.paused
	}
	d.view.Store(&next)
	apply(update)
	return news.GetFloor()
}

// Settled is Fresh, but for the moments after an outage of the whole ledger. The cell may then have answered before the money group is next asked.
func (d *Registry) Settled() bool {
	return d.Fresh() && time.Since(d.view.Load().revivedAt) > readTimeout+syncEvery
}

// takeDisputes returns nil if another read has moved the cursor since this one was sent.
func (d *Registry) takeDisputes(sent *v1.DisputeCursor, news *v1.DisputeNews) *v1.DisputeNews {
	if news.GetCursor() == nil || !d.disputes.CompareAndSwap(sent, news.GetCursor()) {
		return nil
	}
	return news
}

// takeBans replaces the cell's.
func (v *view) takeBans(news *v1.ReadCellResponse, u *CellUpdate) {
	old := v.cellBans
	v.cellBans = map[proof.Key]*v1.Conviction{}
	// The cell drops bans as its floor rises. A copy that has fallen below that keeps them, since its last lease from either group may still run.
	if v.version < news.GetFloor() || !news.GetLeased() && time.Now().Before(v.cellLeaseUntil) {
		maps.Copy(v.cellBans, old)
	}
	for _, ban := range news.GetBans() {
		worker := proof.Key(ban.GetWorker())
		if v.cellBans[worker] = ban; !bytes.Equal(old[worker].GetId(), ban.GetId()) {
			u.Workers, u.Bans = append(u.Workers, worker), append(u.Bans, ban)
		}
	}
	for worker := range old {
		if v.cellBans[worker] == nil {
			u.Workers = append(u.Workers, worker)
		}
	}
}

// BannedInCell reports whether the cell has a verdict against a worker whose outcome the copy does not show.
func (d *Registry) BannedInCell(worker proof.Key) bool {
	v := d.view.Load()
	ban := v.cellBans[worker]
	return ban != nil && !bytes.Equal(ban.GetId(), v.convictions[worker].GetId())
}
