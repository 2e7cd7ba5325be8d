// Package registry is a gateway's copy of the ledger's channels, accounts, workers, engines and
// gateways, with proof of how fresh it is.
package registry

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// MaxAge is the oldest that the copy may be while the gateway dispatches, counted from when it was asked for.
	MaxAge    = 5 * time.Second
	syncEvery = 250 * time.Millisecond
	// Unauthenticated peers can cause a Refresh, so those are paced.
	refreshEvery = 20 * time.Millisecond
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
	StreamKeyHash proof.Hash
	SRTPassphrase string
	// Renditions are for the next broadcast. One that is on air keeps those that it began with.
	// Ladder has those of them that workers make.
	Renditions, Ladder []proof.Profile
	// Settings may be nil, which its getters allow.
	Settings *v1.ChannelSettings

	suspended, deleted bool
	ends               uint32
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
	ledger  Ledger
	request v1.SyncRequest
	hurry   chan struct{}

	mu         sync.RWMutex
	freshUntil time.Time
	channels   map[string]*Channel
	accounts   map[string]*v1.Account
	workers    map[proof.Key]*v1.Worker
	gateways   map[string]*v1.Gateway
	revoked    map[holder]bool
	engines    map[string]*v1.Engine
	// next is closed once a read that has not begun yet is done.
	next chan struct{}
}

type holder struct{ role, name string }

// New returns an empty registry.
func New(ledger Ledger) *Registry {
	return &Registry{
		ledger: ledger, hurry: make(chan struct{}, 1), next: make(chan struct{}),
		channels: map[string]*Channel{}, accounts: map[string]*v1.Account{},
		workers: map[proof.Key]*v1.Worker{}, gateways: map[string]*v1.Gateway{}, revoked: map[holder]bool{},
		engines: map[string]*v1.Engine{},
	}
}

// An Update is what one read changed.
type Update struct {
	*v1.SyncResponse
	FreshUntil time.Time
	// Ended names the channels whose broadcasts must stop, and Rotated those that have a new stream key.
	Ended, Rotated []string
}

// Sync reads the ledger once. It must not run beside Follow.
func (d *Registry) Sync(ctx context.Context) (Update, error) {
	asked := time.Now()
	changes, err := d.ledger.Sync(ctx, &d.request)
	if err != nil {
		return Update{}, fmt.Errorf("read the ledger: %w", err)
	}
	channels, err := parseChannels(changes.GetChannels())
	if err != nil {
		return Update{}, err
	}
	d.request.Version = changes.GetVersion()

	d.mu.Lock()
	defer d.mu.Unlock()
	d.freshUntil = asked.Add(MaxAge)
	ended, rotated := d.compare(channels, changes.GetAccounts())
	maps.Copy(d.channels, channels)
	for _, a := range changes.GetAccounts() {
		d.accounts[a.GetName()] = a
	}
	for _, w := range changes.GetWorkers() {
		d.workers[proof.Key(w.GetKey())] = w
	}
	for _, g := range changes.GetGateways() {
		d.gateways[g.GetName()] = g
	}
	for _, e := range changes.GetEngines() {
		d.engines[e.GetId()] = e
	}
	for _, h := range changes.GetRevoked() {
		d.revoked[holder{h.GetRole(), h.GetName()}] = true
	}
	return Update{changes, d.freshUntil, ended, rotated}, nil
}

// compare holds changed records against those that they are about to replace.
func (d *Registry) compare(channels map[string]*Channel, accounts []*v1.Account) (ended, rotated []string) {
	for name, c := range channels {
		if old := d.channels[name]; old != nil && old.ends != c.ends {
			ended = append(ended, name)
		} else if old != nil && old.StreamKeyHash != c.StreamKeyHash {
			rotated = append(rotated, name)
		}
	}
	for _, a := range accounts {
		if !a.GetSuspended() || d.accounts[a.GetName()].GetSuspended() {
			continue
		}
		for name, c := range d.channels {
			if c.Account == a.GetName() {
				ended = append(ended, name)
			}
		}
	}
	return ended, rotated
}

func parseChannels(records []*v1.Channel) (map[string]*Channel, error) {
	channels := make(map[string]*Channel, len(records))
	for _, record := range records {
		c := &Channel{Account: record.GetAccount(), Renditions: money.Renditions(record), Ladder: money.Ladder(record.GetLadder()), Settings: record.GetSettings()}
		c.suspended, c.deleted, c.ends = record.GetSuspended(), record.GetDeleted(), record.GetEnds()
		copy(c.StreamKeyHash[:], record.GetStreamKeyHash())
		c.SRTPassphrase = record.GetSrtPassphrase()
		err := canon.Unmarshal(record.GetCertificate(), &c.Certificate)
		if err == nil && len(record.GetDelegation()) > 0 {
			c.Delegation = new(proof.Delegation)
			err = canon.Unmarshal(record.GetDelegation(), c.Delegation)
		}
		if err != nil {
			return nil, fmt.Errorf("channel %q from the ledger: %w", record.GetName(), err)
		}
		channels[record.GetName()] = c
	}
	return channels, nil
}

// Follow keeps the registry fresh until ctx ends, and passes each update to apply.
// It fails only if the ledger refuses this gateway's key.
func (d *Registry) Follow(ctx context.Context, apply func(Update)) error {
	ticker := time.NewTicker(syncEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-d.hurry:
			time.Sleep(refreshEvery)
		}
		d.mu.Lock()
		done := d.next
		d.next = make(chan struct{})
		d.mu.Unlock()

		// An answer that took most of MaxAge would be stale on arrival, so ask again instead.
		attempt, cancel := context.WithTimeout(ctx, MaxAge/2)
		update, err := d.Sync(attempt)
		cancel()
		switch {
		case err == nil:
			apply(update)
		case connect.CodeOf(err) == connect.CodePermissionDenied:
			close(done)
			return err
		case ctx.Err() == nil:
			slog.Warn("no answer from the ledger", "error", err)
		}
		close(done)
	}
}

// Refresh waits for one more read, for a caller who may know of something just created.
func (d *Registry) Refresh(ctx context.Context) {
	d.mu.RLock()
	done := d.next
	d.mu.RUnlock()
	select {
	case d.hurry <- struct{}{}:
	default:
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// Fresh reports whether the copy is provably under MaxAge old.
func (d *Registry) Fresh() bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return time.Now().Before(d.freshUntil)
}

// Channel returns nil for a name that the ledger does not have, or has deleted.
func (d *Registry) Channel(name string) *Channel {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if c := d.channels[name]; c != nil && !c.deleted {
		return c
	}
	return nil
}

// Suspended reports whether a channel or its account is.
func (d *Registry) Suspended(name string) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	c := d.channels[name]
	return c != nil && (c.suspended || d.accounts[c.Account].GetSuspended())
}

// RateCap returns the most that an account pays.
func (d *Registry) RateCap(account string) ticket.Rate {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return ticket.Rate(d.accounts[account].GetRateCap())
}

// Worker returns nil for a key that has not joined.
func (d *Registry) Worker(key proof.Key) *v1.Worker {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.workers[key]
}

// Revoked reports whether the keys of this role and name are refused.
func (d *Registry) Revoked(role proof.Role, name string) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.revoked[holder{role.String(), name}]
}

// Gateways returns those that are not absent, by name.
func (d *Registry) Gateways() []*v1.Gateway {
	d.mu.RLock()
	defer d.mu.RUnlock()
	present := slices.DeleteFunc(slices.Collect(maps.Values(d.gateways)), (*v1.Gateway).GetAbsent)
	slices.SortFunc(present, func(a, b *v1.Gateway) int { return strings.Compare(a.GetName(), b.GetName()) })
	return present
}

// Engines returns those that are approved and not retired, by ID.
func (d *Registry) Engines() []*v1.Engine {
	d.mu.RLock()
	defer d.mu.RUnlock()
	live := slices.DeleteFunc(slices.Collect(maps.Values(d.engines)), (*v1.Engine).GetRetired)
	slices.SortFunc(live, func(a, b *v1.Engine) int { return strings.Compare(a.GetId(), b.GetId()) })
	return live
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
