package registry_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/version"
)

type ledgerFunc func(context.Context, *v1.SyncRequest) (*v1.SyncResponse, error)

func (f ledgerFunc) Sync(ctx context.Context, r *v1.SyncRequest) (*v1.SyncResponse, error) {
	return f(ctx, r)
}

// createLarge makes a channel whose record has about 2 KB.
func (c *crowded) createLarge(name string) {
	c.apply(&moneyv1.Command{Version: version.V8, Change: &moneyv1.Command_RaiseVersion{RaiseVersion: &v1.RaiseVersionRequest{Version: version.V8}}})
	c.create(name, "acme")
	host := strings.Repeat("a", 980)
	c.update(&v1.UpdateChannelRequest{Name: name, AddRestream: &v1.Restream{Id: "0123456789abcdef", Server: "rtmp://" + host, SealedUrl: []byte(host)}})
}

func TestAGatewayCatchesUpWithMoreThanItsLinkCarriesInOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channels, bytesPerSecond = 3000, 1 << 20
		c := newCrowded(t)
		c.Registry = registry.New(ledgerFunc(func(ctx context.Context, r *v1.SyncRequest) (*v1.SyncResponse, error) {
			reply, err := c.machine.Sync(r)
			if !pace.Sleep(ctx, time.Duration(proto.Size(reply))*time.Second/bytesPerSecond) {
				return nil, ctx.Err()
			}
			return reply, err
		}), 64<<20)
		c.sync()
		for i := range channels {
			c.createLarge(fmt.Sprint("c", i))
		}
		ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
		defer stop()
		require.NoError(t, c.Follow(ctx, func(registry.Update) {}))
		require.True(t, c.Fresh())
		for i := range channels {
			require.NotNil(t, c.Channel(fmt.Sprint("c", i)))
		}
	})
}

func TestLargeChannelsStayWithinAShelfsMemory(t *testing.T) {
	for _, early := range []bool{true, false} {
		const room, channels = 2 << 20, 1000 // So many small ones would fit.
		c, held := newCrowded(t), 0
		c.Registry = registry.New(machineOf{c}, room)
		for i := range channels {
			if c.createLarge(fmt.Sprint("c", i)); early {
				c.sync()
			}
		}
		c.send("c0")
		for i := range channels {
			if c.Channel(fmt.Sprint("c", i)) != nil {
				held++
			} else {
				require.False(t, c.Knows(fmt.Sprint("c", i)))
			}
		}
		require.Less(t, held*3000, room)
	}
}

// The ledger changes, and calls fail, between pages of a few records.
func TestPagesAddUpToWhatTheLedgerHadAtTheLast(t *testing.T) {
	for seed := range uint64(20) {
		c, random, keys := newCrowded(t), rand.New(rand.NewPCG(seed, 0)), map[string][]byte{}
		names := []int{places, 4 * places}[seed%2]
		some := func() string { return fmt.Sprint("c", random.IntN(names)) }
		change := func() {
			switch name := some(); {
			case keys[name] == nil:
				keys[name] = c.create(name, "acme")
			case random.IntN(2) == 0:
				keys[name] = c.random()
				c.update(&v1.UpdateChannelRequest{Name: name, StreamKeyHash: keys[name]})
			default:
				delete(keys, name)
				c.update(&v1.UpdateChannelRequest{Name: name, Delete: true})
			}
		}
		pages := 0
		var ledger ledgerFunc = func(_ context.Context, r *v1.SyncRequest) (*v1.SyncResponse, error) {
			if pages++; random.IntN(2) == 0 {
				change()
			}
			if r.PageBytes = 500; random.IntN(5) == 0 {
				return nil, errors.New("no leader")
			}
			return c.machine.Sync(r)
		}
		for round := range 100 {
			if round%20 == 0 {
				c.Registry = registry.New(ledger, places*2<<10)
			}
			for range random.IntN(3 * places) {
				change()
			}
			wanted := some()
			done := c.Want(wanted)
			for _, err := c.Sync(t.Context()); err != nil; {
				_, err = c.Sync(t.Context())
			}
			require.True(t, c.Knows(wanted))
			for i := range names {
				name := fmt.Sprint("c", i)
				if channel := c.Channel(name); channel != nil {
					require.Equal(t, keys[name], channel.StreamKeyHash[:], "seed %d", seed)
				} else if c.Knows(name) {
					require.Nil(t, keys[name], "seed %d", seed)
				}
			}
			c.Keep(wanted)
			done()
		}
		require.Greater(t, pages, 300)
	}
}
