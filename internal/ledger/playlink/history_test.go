package playlink

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

// A record is all that anyone has been told of one channel.
type record struct {
	channel string
	next    atomic.Uint64 // no later read may end sooner
	entries sync.Map      // by position
}

func (r *record) learn(e playview.Entry) error {
	if first, _ := r.entries.LoadOrStore(e.Position, e); !reflect.DeepEqual(first, e) {
		return fmt.Errorf("%s: position %d was %v, and now is %v", r.channel, e.Position, first, e)
	}
	return nil
}

func (r *record) reached(next proof.Position) {
	for old := r.next.Load(); old < uint64(next) && !r.next.CompareAndSwap(old, uint64(next)); {
		old = r.next.Load()
	}
}

// write lists one position after another, each through any gateway that can.
func (r *record) write(ctx context.Context, gateways []*gateway) error {
	for p := proof.Position(0); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		entry, err := gateways[rand.N(len(gateways))].decide(ctx, source(r.channel, 1, p), time.Now())
		if err == nil {
			p++
			r.reached(p)
			err = r.learn(entry)
		}
		if unexpected(err) {
			return err
		}
	}
	return nil
}

func (r *record) read(ctx context.Context, gateways []*gateway, reads *atomic.Int64) error {
	// Views share their entries, which never change. So one at an address that was checked is not compared again.
	checked := map[*playview.Entry]bool{}
	for i := 0; ctx.Err() == nil; i++ {
		least := proof.Position(r.next.Load())
		var wait *proof.Position
		if rand.N(3) == 0 {
			wait, least = new(least), least+1
		}
		v, err := gateways[i%len(gateways)].Read(ctx, r.channel, wait)
		if unexpected(err) {
			return err
		} else if err != nil {
			time.Sleep(time.Millisecond)
			continue
		}
		if v.Next() < least {
			return fmt.Errorf("%s: a read ends at %d, after one that reached %d", r.channel, v.Next(), least)
		}
		r.reached(v.Next())
		reads.Add(1)
		for j := max(len(v.Entries)-20, 0); j < len(v.Entries); j++ {
			if v.Entries[j].Position != v.First+proof.Position(j) {
				return fmt.Errorf("%s: position %d is out of order", r.channel, v.Entries[j].Position)
			}
			if checked[&v.Entries[j]] {
				continue
			}
			checked[&v.Entries[j]] = true
			if err := r.learn(v.Entries[j]); err != nil {
				return err
			}
		}
	}
	return nil
}

func unexpected(err error) bool {
	return err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, context.Canceled)
}

func TestReadersWhoAlternateNeverSeeLessOrDiffer(t *testing.T) {
	for _, extraGateways := range []int64{0, 100} {
		simnet.Run(t, fmt.Sprint("beside ", extraGateways, " gateways"), func(t *testing.T) {
			c, a, b := twoGateways(t)
			c.addLoad(extraGateways)
			alternate(t, c, []*gateway{a, b, c.gateway("c")})
		})
	}
	simnet.Run(t, "through relays", func(t *testing.T) {
		c := newCluster(t, 3, 2)
		alternate(t, c, c.gatewaysWithRelays(relaysPerGroup+2))
	})
}

func alternate(t *testing.T, c *cluster, gateways []*gateway) {
	a, b := gateways[0], gateways[1]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var load errgroup.Group
	var reads atomic.Int64
	var records []*record
	for i := range 4 {
		r := &record{channel: fmt.Sprint("channel-", i)}
		records = append(records, r)
		a.start(r.channel, 1)
		load.Go(func() error { return r.write(ctx, gateways) })
		for range 2 {
			load.Go(func() error { return r.read(ctx, gateways, &reads) })
		}
	}
	progress := func() {
		for _, r := range records {
			next := r.next.Load()
			c.until("the playlist grows", func() bool { return r.next.Load() > next+10 })
		}
	}

	for _, fault := range []func(leader *host){
		func(h *host) { h.kill(); progress(); h.start() },
		func(h *host) { c.isolate(h); progress(); c.isolate(nil) },
		func(h *host) {
			h.kill()
			require.NoError(t, os.RemoveAll(h.dir))
			progress()
			h.start()
		},
		func(*host) {
			// One gateway lags by stretches that are too short for it to notice.
			for range 10 {
				b.freeze(true, c.hosts...)
				time.Sleep(150 * time.Millisecond)
				b.freeze(false, c.hosts...)
				time.Sleep(50 * time.Millisecond)
			}
		},
		func(h *host) { h.stop(); h.start() },
		func(*host) {
			// Each relay in turn holds its answers up, for less or more than its guests will wait.
			for i, g := range gateways {
				if g.port != nil {
					g.port.frozen.Store(true)
					time.Sleep(time.Duration(1+i%3) * relayPatience / 2)
					g.port.frozen.Store(false)
				}
			}
		},
	} {
		progress()
		fault(c.leader(records[0].channel))
	}
	progress()
	cancel()
	require.NoError(t, load.Wait())
	require.Greater(t, reads.Load(), int64(100))
}
