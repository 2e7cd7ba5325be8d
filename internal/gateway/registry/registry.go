// Package registry is a gateway's copy of the ledger's channels, accounts, workers, engines and
// gateways, with proof of how fresh it is.
package registry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// MaxAge is the oldest that the copy may be while the gateway dispatches, counted from when it was asked for.
	MaxAge    = witness.Lease
	syncEvery = 250 * time.Millisecond
	// Unauthenticated peers can cause a Refresh, so those are paced.
	refreshEvery = 20 * time.Millisecond
	// An answer that took most of MaxAge would be stale on arrival, so the gateway asks again instead.
	readTimeout = MaxAge / 2
)

// A Ledger answers linearizable reads.
type Ledger interface {
	Sync(context.Context, *v1.SyncRequest) (*v1.SyncResponse, error)
}

// A Channel is what a gateway needs to take and prove a channel's segments. It never changes.
type Channel struct {
	Certificate   proof.Channel
	Delegation    *proof.Delegation
	Account       string
	CreationID    uint64
	StreamKeyHash proof.Hash
	// FormerKeyHash is that of the stream key which was replaced at Rekeyed, if one has been.
	FormerKeyHash []byte
	Rekeyed       time.Time
	// ImportedKeyHash is empty unless staff imported its stream key.
	ImportedKeyHash []byte
	// AdoptedCreations are the lost channels whose recordings it has.
	AdoptedCreations []uint64
	// SRTPassphrase is empty for as long as the gateway has the channel only from a cell, which has no secrets.
	SRTPassphrase string
	// Restreams have their URLs, which are secret.
	Restreams []*v1.Restream
	// Renditions are for the next broadcast. One that is on air keeps those that it began with.
	// Ladder has those of them that workers make.
	Renditions, Ladder []proof.Profile
	// Settings may be nil, which its getters allow.
	Settings *v1.ChannelSettings

	name, playbackID   string
	suspended, deleted bool
	ends, cell         uint32
	countedOrders      []uint64
	recreated          bool
	withoutSecrets     bool
	accessVersion      uint64
	revoked            revokedTokens
	// bytes is about how much memory it takes.
	bytes int
}

// Adds reports whether the channel has the rendition of that name that needs no worker.
func (c *Channel) Adds(name string) bool {
	return slices.Contains(c.Renditions, proof.Profile{Name: name})
}

// With returns the channel as a broadcast has it that began with these renditions.
func (c *Channel) With(renditions []proof.Profile) *Channel {
	if slices.Equal(renditions, c.Renditions) {
		return c
	}
	began := *c
	began.Renditions, began.Ladder = renditions, proof.Transcoded(renditions)
	return &began
}

// A Registry is safe for concurrent use.
type Registry struct {
	ledger                Ledger
	cell                  CellFollower
	request               v1.SyncRequest
	pages                 pages
	view                  atomic.Pointer[view]
	channels              *shelf
	moneyReads, cellReads *reads
	// applying is held while the news of a read are taken and passed on.
	applying sync.Mutex
	// disputes is for whichever group is read next.
	disputes atomic.Pointer[v1.DisputeCursor]
	// hearsay has the revocations that another gateway knew of.
	hearsay atomic.Pointer[[]Revocation]
	life    int64
	address string
	ownCell uint32
	// date is nil until SetCell.
	date    func() int64
	witness *witness.Witness
	// liveReadAt is when the cell was last asked for its channels on air. Only followCell uses it.
	liveReadAt time.Time
}

// A view is the ledger as one read found it. It never changes, and shares with the next each map that has no news.
type view struct {
	version uint64
	// readAt is when the money group was asked, and answeredAt when it answered.
	readAt, answeredAt time.Time
	// hasCells says that the network has one on nodes of its own.
	paused, hasCells bool
	accounts         map[string]*v1.Account
	workers          map[proof.Key]*v1.Worker
	gateways         map[string]*v1.Gateway
	engines          map[string]*v1.Engine
	revoked          map[[2]string]*v1.Holder
	// present has the gateways that are not absent, by name.
	present []*v1.Gateway
	// convictions has each worker's last, of those that were made since the first read.
	convictions map[proof.Key]*v1.Conviction

	// The rest is from the cell. cellReadAt is when its last lease was asked for.
	cellReadAt, cellLeaseUntil time.Time
	// revivedAt is when the cell last renewed a lease that had lapsed.
	revivedAt time.Time
	cellBans  map[proof.Key]*v1.Conviction
	orders    cellOrders
}

// freshUntil returns the end of the later of the two leases.
func (v *view) freshUntil() time.Time {
	return slices.MaxFunc([]time.Time{v.readAt.Add(MaxAge), v.cellLeaseUntil}, time.Time.Compare)
}

// New returns an empty registry, whose channels may take that much memory.
func New(ledger Ledger, bytes int) *Registry {
	d := &Registry{ledger: ledger, channels: newShelf(bytes), moneyReads: newReads(), cellReads: newReads(), witness: witness.New(time.Now(), "")}
	d.request.PageBytes = pageBytes
	d.disputes.Store(new(v1.DisputeCursor))
	d.view.Store(new(view))
	return d
}

// Join names the life of the ledger that the registry is a copy of, and the gateway's link address. It must come before any other use.
func (d *Registry) Join(life int64, address string) {
	d.life, d.address, d.witness = life, address, witness.New(time.Now(), address)
	d.request.LifeUnixMs, d.request.LinkAddress = life, address
}

// An Update is what one read changed.
type Update struct {
	*v1.SyncResponse
	FreshUntil time.Time
	// Ended names the channels whose broadcasts must stop, and Rotated those that have a new stream key.
	Ended, Rotated []string
	// Dropped names those that the registry no longer holds.
	Dropped []string
}

// Sync reads the ledger once. It must not run beside Follow.
func (d *Registry) Sync(ctx context.Context) (update Update, err error) {
	for more := true; more; more = errors.Is(err, errMorePages) {
		update, err = d.sync(ctx, func(Update) {}, func(CellUpdate) {})
	}
	return update, err
}

// sync asks for one page. Until it has the last, it returns errMorePages, and the copy stays as it was.
func (d *Registry) sync(ctx context.Context, apply func(Update), applyCell func(CellUpdate)) (Update, error) {
	asked := time.Now()
	if d.request.Disputes = d.disputes.Load(); d.ownCell != 0 { // It has no playlist link with the money group's nodes.
		d.request.UnixMs = d.date()
	}
	d.request.VouchedVersion, d.request.ImportedKeyHashes = d.witness.Vouched(asked), d.channels.wantedKeys()
	changes, leftOut, err := d.readPage(ctx)
	if err != nil {
		return Update{}, err
	}
	channels, err := parseChannels(changes.GetChannels())
	if err != nil {
		return Update{}, err
	}
	readAt := asked
	if d.cell.Cell != nil && !d.Fresh() { // The money group may be just back, and lack the cell's bans.
		if floor := d.readCell(ctx, &v1.ReadCellRequest{Version: changes.GetVersion()}, returnPatience, applyCell); floor > changes.GetVersion() {
			readAt = asked.Add(-MaxAge) // The cell may have dropped them since this answer, so only the next gives a lease.
		}
	}
	d.applying.Lock()
	defer d.applying.Unlock()
	d.request.Version, changes.Disputes = changes.GetVersion(), d.takeDisputes(d.request.Disputes, changes.GetDisputes())
	old := d.view.Load()
	update := Update{SyncResponse: changes}
	endsBefore := d.endsInCell()
	d.channels.take(channels, d.request.Channels, leftOut, old.newlySuspended(changes.GetAccounts()), &update)
	next := &view{
		version:     changes.GetVersion(),
		readAt:      readAt,
		answeredAt:  time.Now(),
		paused:      changes.GetPaused(),
		hasCells:    old.hasCells || len(changes.GetCells()) > 0,
		accounts:    merged(old.accounts, changes.GetAccounts(), (*v1.Account).GetName),
		workers:     merged(old.workers, changes.GetWorkers(), func(w *v1.Worker) proof.Key { return proof.Key(w.GetKey()) }),
		gateways:    merged(old.gateways, changes.GetGateways(), (*v1.Gateway).GetName),
		engines:     merged(old.engines, changes.GetEngines(), (*v1.Engine).GetId),
		revoked:     merged(old.revoked, changes.GetRevoked(), func(h *v1.Holder) [2]string { return [2]string{h.GetRole(), h.GetName()} }),
		convictions: merged(old.convictions, changes.GetConvictions(), func(c *v1.Conviction) proof.Key { return proof.Key(c.GetWorker()) }),
		revivedAt:   old.revivedAt,
		cellReadAt:  old.cellReadAt, cellLeaseUntil: old.cellLeaseUntil, cellBans: old.cellBans, orders: old.orders,
	}
	if next.present = old.present; len(changes.GetGateways()) > 0 {
		next.present = slices.DeleteFunc(inOrder(next.gateways), (*v1.Gateway).GetAbsent)
	}
	d.dropRepeatedEnds(next, endsBefore, &update)
	update.FreshUntil = next.freshUntil()
	d.view.Store(next)
	d.tellWitness(asked, changes, leftOut)
	apply(update)
	return update, nil
}

func merged[K comparable, V any](old map[K]V, news []V, key func(V) K) map[K]V {
	if old == nil {
		old = map[K]V{}
	} else if len(news) > 0 {
		old = maps.Clone(old)
	}
	for _, record := range news {
		old[key(record)] = record
	}
	return old
}

func (v *view) newlySuspended(accounts []*v1.Account) map[string]bool {
	names := map[string]bool{}
	for _, a := range accounts {
		if a.GetSuspended() && !v.accounts[a.GetName()].GetSuspended() {
			names[a.GetName()] = true
		}
	}
	return names
}

func parseChannels(records []*v1.Channel) (channels []*Channel, err error) {
	for _, record := range records {
		c := &Channel{
			Account: record.GetAccount(), CreationID: record.GetCreationId(), SRTPassphrase: record.GetSrtPassphrase(), Settings: record.GetSettings(),
			Renditions: money.Renditions(record), Ladder: money.Ladder(record.GetLadder()),
			AdoptedCreations: record.GetAdoptedCreations(), name: record.GetName(), playbackID: money.PlaybackID(record),
			suspended: record.GetSuspended(), deleted: record.GetDeleted(), ends: record.GetEnds(), countedOrders: orderIDs(record),
			recreated: record.GetRecreated(), accessVersion: record.GetAccessVersion(), cell: record.GetCell(), Restreams: record.GetRestreams(),
		}
		copy(c.StreamKeyHash[:], record.GetStreamKeyHash())
		if dates := record.GetRekeyedUnixMs(); len(dates) > 0 {
			c.FormerKeyHash, c.Rekeyed = record.GetFormerKeyHash(), time.UnixMilli(dates[len(dates)-1])
		}
		c.ImportedKeyHash, c.revoked, c.bytes = record.GetImportedKeyHash(), revokedTokensOf(record), bytesOf(record)
		if err = canon.Unmarshal(record.GetCertificate(), &c.Certificate); err == nil && len(record.GetDelegation()) > 0 {
			c.Delegation = new(proof.Delegation)
			err = canon.Unmarshal(record.GetDelegation(), c.Delegation)
		}
		if err != nil {
			return nil, fmt.Errorf("channel %q from the ledger: %w", record.GetName(), err)
		}
		channels = append(channels, c)
	}
	return channels, nil
}

// Follow keeps the registry fresh until ctx ends, and passes each update to apply.
// It fails only if the ledger refuses this gateway's key, or has been restored.
func (d *Registry) Follow(ctx context.Context, apply func(Update)) error {
	if d.cell.Cell != nil {
		var following sync.WaitGroup
		defer following.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		following.Go(func() { d.followCell(ctx) })
	}
	ticker := time.NewTicker(syncEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-d.moneyReads.hurry:
			pace.Sleep(ctx, refreshEvery)
		}
		done := d.moneyReads.begin()
		update, err := Update{}, errMorePages
		for errors.Is(err, errMorePages) {
			attempt, cancel := context.WithTimeout(ctx, readTimeout)
			update, err = d.sync(attempt, apply, d.cell.Apply)
			cancel()
		}
		if len(update.GetChannels()) > 0 || update.GetWitnesses() != nil {
			d.moneyReads.soon() // The call that made the change may be waiting, and the next read says that this copy has it.
		}
		if close(done); connect.CodeOf(err) == connect.CodePermissionDenied || client.Restored(err) {
			return err
		} else if err != nil && ctx.Err() == nil {
			slog.Warn("no answer from the ledger", "error", err)
		}
	}
}

// Fresh reports whether the copy has a lease: it has all that was taken away up to MaxAge ago.
func (d *Registry) Fresh() bool { return time.Now().Before(d.view.Load().freshUntil()) }

// Paused reports whether the ledger has been restored, and not yet released.
func (d *Registry) Paused() bool { return d.view.Load().paused }

// Channel returns nil for a name that the ledger does not have or has deleted, or that the registry has no room for. Knows tells which.
func (d *Registry) Channel(name string) *Channel {
	s := d.channels
	s.mu.RLock()
	defer s.mu.RUnlock()
	if h := s.held[name]; h != nil {
		return h.Channel
	}
	return nil
}

// Suspended reports whether a channel or its account is.
func (d *Registry) Suspended(name string) bool {
	c, v := d.Channel(name), d.view.Load()
	return c != nil && (v.suspends(c) || d.SuspendedInCell(name))
}

// suspends leaves out the cell's orders.
func (v *view) suspends(c *Channel) bool { return c.suspended || v.accounts[c.Account].GetSuspended() }

// RateCap returns the most that an account pays.
func (d *Registry) RateCap(account string) ticket.Rate {
	return ticket.Rate(d.view.Load().accounts[account].GetRateCap())
}

// TopRateCap returns the most that any account pays, or 0 if there is none.
func (d *Registry) TopRateCap() (top ticket.Rate) {
	for _, account := range d.view.Load().accounts {
		top = max(top, ticket.Rate(account.GetRateCap()))
	}
	return top
}

// Worker returns nil for a key that has not joined.
func (d *Registry) Worker(key proof.Key) *v1.Worker { return d.view.Load().workers[key] }

// Conviction returns a worker's last, or nil if it has had none since the gateway started.
func (d *Registry) Conviction(worker proof.Key) *v1.Conviction {
	return d.view.Load().convictions[worker]
}

// Gateways returns those of the gateway's own cell that are not absent, by name.
func (d *Registry) Gateways() []*v1.Gateway { return d.GatewaysOf(d.ownCell) }

// Engines returns those that are approved and not retired, by ID.
func (d *Registry) Engines() []*v1.Engine {
	return slices.DeleteFunc(inOrder(d.view.Load().engines), (*v1.Engine).GetRetired)
}

func inOrder[V any](records map[string]V) (list []V) {
	for _, key := range slices.Sorted(maps.Keys(records)) {
		list = append(list, records[key])
	}
	return list
}

// Spares returns the base URLs to which a player may move. Behind a CDN there are none, since viewers must not learn of its origins.
func (d *Registry) Spares() (urls []string) {
	for _, g := range d.Gateways() {
		if g.GetCdnUrl() != "" {
			return nil
		}
		urls = append(urls, g.GetUrl())
	}
	return urls
}
