package registry_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const places = 8

// A crowded is a real money group, and a registry with room for only a few of its channels.
type crowded struct {
	*registry.Registry
	t       *testing.T
	machine *money.Machine
	serial  int
	down    atomic.Bool
	// log has every command so far.
	log [][]byte
}

type machineOf struct{ *crowded }

func (l machineOf) Sync(_ context.Context, r *v1.SyncRequest) (*v1.SyncResponse, error) {
	if l.down.Load() {
		return nil, errors.New("no leader")
	}
	return l.machine.Sync(r)
}

func newCrowded(t *testing.T) *crowded {
	c := &crowded{t: t, machine: money.New()}
	c.Registry = registry.New(machineOf{c}, places*2<<10)
	c.apply(&moneyv1.Command{Change: &moneyv1.Command_Found{Found: money.DefaultRules()}})
	for _, name := range []string{"acme", "beta"} {
		c.apply(&moneyv1.Command{Change: &moneyv1.Command_CreateAccount{CreateAccount: &v1.CreateAccountRequest{Name: name, Owner: c.random()}}})
	}
	return c
}

func (c *crowded) random() []byte {
	c.serial++
	return new(proof.Sum(fmt.Append(nil, c.serial)))[:]
}

func (c *crowded) apply(cmd *moneyv1.Command) {
	cmd.Caller = &moneyv1.Caller{Key: make([]byte, 32), Admin: true}
	c.log = append(c.log, money.Encode(cmd))
	require.NoError(c.t, c.machine.Apply(money.Encode(cmd)).(money.Result).Err)
}

func (c *crowded) create(name, account string) (keyHash []byte) {
	channel := &v1.Channel{Name: name, Account: account, StreamKeyHash: c.random(), Certificate: canon.Marshal(&proof.Channel{Name: name})}
	c.apply(&moneyv1.Command{Change: &moneyv1.Command_CreateChannel{CreateChannel: channel}})
	return channel.StreamKeyHash
}

func (c *crowded) update(r *v1.UpdateChannelRequest) {
	r.RequestId = fmt.Sprintf("%x", c.random())
	c.apply(&moneyv1.Command{Change: &moneyv1.Command_UpdateChannel{UpdateChannel: r}})
}

func (c *crowded) sync() registry.Update {
	update, err := c.Sync(c.t.Context())
	require.NoError(c.t, err)
	return update
}

// send does what a sender's authorisation does.
func (c *crowded) send(name string) {
	defer c.Want(name)()
	c.sync()
	c.Keep(name)
	require.NotNil(c.t, c.Channel(name))
}

func (c *crowded) sendAsNewAccount(name string) {
	c.apply(&moneyv1.Command{Change: &moneyv1.Command_CreateAccount{CreateAccount: &v1.CreateAccountRequest{Name: name, Owner: c.random()}}})
	c.create(name, name)
	c.send(name)
}

func TestARegistryThatHasNoRoomForAllChannelsNeverAnswersWrongly(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			c, random, keys := newCrowded(t), rand.New(rand.NewPCG(seed, 0)), map[string][]byte{}
			const names = 4 * places
			some := func() string { return fmt.Sprint("c", random.IntN(names)) }
			for range 100 {
				for range random.IntN(2 + random.IntN(2)*3*places) {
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
				wanted := some()
				done := c.Want(wanted)
				c.sync()
				require.True(t, c.Knows(wanted))
				held := 0
				for i := range names {
					name := fmt.Sprint("c", i)
					if channel := c.Channel(name); channel != nil {
						held++
						require.Equal(t, keys[name], channel.StreamKeyHash[:])
					} else {
						require.False(t, keys[name] != nil && c.Knows(name), "seed %d: %s is denied", seed, name)
					}
				}
				require.LessOrEqual(t, held, places)
				if random.IntN(2) == 0 {
					c.Keep(wanted)
				}
				done()
			}
		})
	}
}

func TestAnotherAccountsChannelsPushOutNoSender(t *testing.T) {
	c := newCrowded(t)
	c.create("news", "beta")
	c.send("news")
	for i := range 10 * places {
		c.create(fmt.Sprint("c", i), "acme")
		c.send(fmt.Sprint("c", i))
		require.NotNil(t, c.Channel("news"))
	}

	c.update(&v1.UpdateChannelRequest{Name: "news", End: true})
	for i := range 2 * places {
		c.create(fmt.Sprint("d", i), "acme")
	}
	update := c.sync()
	require.True(t, update.ChannelsLeftOut)
	require.Equal(t, []string{"news"}, update.Ended, "an order among too many changes still reaches its sender")
	require.NotEmpty(t, update.Dropped)
}

func TestAChannelThatCouldNotBeAskedForIsNotDenied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		for i := range 2 * places {
			c.create(fmt.Sprint("c", i), "acme")
		}
		c.sync()
		go c.Follow(t.Context(), func(registry.Update) {}) //nolint:errcheck // It ends with the test.
		require.True(t, c.MayExist(t.Context(), "c0"))
		require.NotNil(t, c.Channel("c0"))
		require.False(t, c.MayExist(t.Context(), "made-up"))
		require.False(t, c.MayExist(t.Context(), "no\xffname"))
		synctest.Wait()
		c.down.Store(true)
		require.True(t, c.MayExist(t.Context(), "c1"))
		require.True(t, c.Fresh())
	})
}

func TestSendersThatHaveGoneKeepNoPlaceFromThoseOnAir(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		for i := range places / 2 {
			c.sendAsNewAccount(fmt.Sprint("past", i))
		}
		time.Sleep(time.Hour)
		onAir := []string{"a", "b", "c", "d"}
		for _, name := range onAir {
			c.create(name, "acme")
			c.send(name)
		}
		for i := range 2 * places {
			c.create(fmt.Sprint("idle", i), "beta")
			c.sync()
		}
		for _, name := range onAir {
			require.NotNil(t, c.Channel(name), "a channel on air was dropped")
		}
	})
}

// A channel that is dropped loses what the gateway has counted against its cap on bitrate, and a change of its key goes unnoticed.
func TestSendersThatOnlyShowTheirKeysPushNoChannelOnAirOut(t *testing.T) {
	for name, show := range map[string]func(*crowded, string){
		"of other accounts":  (*crowded).sendAsNewAccount,
		"of its own account": func(c *crowded, name string) { c.create(name, "acme"); c.send(name) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, onAir := newCrowded(t), []string{"a", "b"}
				for _, name := range onAir {
					c.create(name, "acme")
					c.send(name)
				}
				for segment := range 10 {
					for _, name := range onAir {
						c.KeepOnAir(name)
						c.Keep(name)
					}
					for i := range 2 * places {
						show(c, fmt.Sprint("c", segment, "-", i))
					}
					time.Sleep(2 * time.Second)
				}
				for _, name := range onAir {
					c.update(&v1.UpdateChannelRequest{Name: name, StreamKeyHash: c.random()})
				}
				require.ElementsMatch(t, onAir, c.sync().Rotated)
			})
		})
	}
}
