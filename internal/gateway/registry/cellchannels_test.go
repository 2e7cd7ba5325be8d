package registry_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// An outgrown is a crowded registry in cell 1, whose real server has a replica of the money group that catches up only when told to.
type outgrown struct {
	*crowded
	replica    *money.Machine
	replicated int
	cell       *cell.Server
	cellIsDown atomic.Bool
	live, left atomic.Pointer[[]string]
}

func (o *outgrown) Sync(ctx context.Context, r *v1.SyncRequest) (*v1.SyncResponse, error) {
	r.Cell = 0 // The money group has no record of the cell.
	reply, err := machineOf{o.crowded}.Sync(ctx, r)
	if err != nil {
		return nil, err
	}
	reply.Cells = []*v1.Cell{{Number: 1}}
	for i, c := range reply.Channels {
		reply.Channels[i] = inCellOne(c)
		reply.Channels[i].SrtPassphrase = "secret"
	}
	return reply, nil
}

func (o *outgrown) ReadCell(ctx context.Context, r *v1.ReadCellRequest) (*v1.ReadCellResponse, error) {
	if err := hang(ctx, &o.cellIsDown); err != nil {
		return nil, err
	}
	news, err := o.cell.Read(ctx, r)
	for i, c := range news.GetChannels() {
		news.Channels[i] = inCellOne(c)
	}
	return news, err
}

func inCellOne(c *v1.Channel) *v1.Channel {
	c = proto.CloneOf(c)
	c.Cell = 1
	return c
}

func (o *outgrown) replicate() {
	for ; o.replicated < len(o.log); o.replicated++ {
		o.replica.Apply(o.log[o.replicated])
	}
}

func (o *outgrown) createIdle(count int) {
	for range count {
		o.create(fmt.Sprint("idle", o.serial), "acme")
		time.Sleep(100 * time.Millisecond)
	}
}

// find does what a viewer's or a sender's authorisation does.
func (o *outgrown) find(name string) *registry.Channel {
	defer o.Want(name)()
	o.Refresh(o.t.Context())
	if !o.Knows(name) {
		return nil
	}
	return o.Channel(name)
}

func (o *outgrown) loseMoneyGroup() {
	time.Sleep(time.Second)
	o.down.Store(true)
	time.Sleep(registry.MaxAge)
}

func outgrow(t *testing.T, test func(*testing.T, *outgrown)) {
	synctest.Test(t, func(t *testing.T) {
		o, machine := &outgrown{crowded: newCrowded(t), replica: money.New()}, cell.New()
		o.apply(&moneyv1.Command{Version: version.V8, Change: &moneyv1.Command_RaiseVersion{RaiseVersion: &v1.RaiseVersionRequest{Version: version.V8}}})
		o.live.Store(new([]string))
		o.left.Store(new([]string))
		o.cell = cell.NewServer(cell.Config{
			Node: loneNode{machine}, Machine: machine, Date: func() int64 { return 0 }, Catalog: func() *money.Machine { return o.replica },
			CatalogHas: func(_ int64, needed uint64) bool { return o.replica.SyncVersion() >= needed },
			Live:       func() ([]string, error) { return *o.live.Load(), nil },
			HasLeft:    func(name string) bool { return slices.Contains(*o.left.Load(), name) },
		})
		o.replicate()
		life := o.machine.Stats().Life
		require.NoError(t, o.cell.RaiseFloor(t.Context(), &v1.RaiseFloorRequest{LifeUnixMs: life}))
		o.Registry = registry.New(o, places*2<<10)
		o.SetCell(1, func() int64 { return 0 })
		o.Join(life, "gateway")
		o.UseCell(registry.CellFollower{Cell: o, Unfiled: func(int) []*v1.ConvictRequest { return nil }, Apply: func(registry.CellUpdate) {}})
		ctx, stop := context.WithCancel(t.Context())
		var following sync.WaitGroup
		defer following.Wait()
		defer stop()
		following.Go(func() { _ = o.Follow(ctx, func(registry.Update) {}) })
		test(t, o)
	})
}

func TestWithoutTheMoneyGroupTheCellSendsChannelsThatDidNotFit(t *testing.T) {
	outgrow(t, func(t *testing.T, o *outgrown) {
		o.create("news", "acme")
		imported := &v1.Channel{Name: "imported", Account: "acme", StreamKeyHash: o.random(), ImportedKeyHash: o.random(), Certificate: canon.Marshal(&proof.Channel{Name: "imported"})}
		o.apply(&moneyv1.Command{Change: &moneyv1.Command_CreateChannel{CreateChannel: imported}})
		o.createIdle(2 * places)
		o.replicate()
		o.createIdle(1) // The cell is a little behind the gateway.
		o.loseMoneyGroup()
		require.Nil(t, o.Channel("news"))
		require.False(t, o.IsGone("news"))

		require.NotNil(t, o.find("news"))
		name, known := o.FindImportedKey(t.Context(), proof.Hash(imported.ImportedKeyHash))
		require.Equal(t, []any{"imported", true}, []any{name, known})

		o.down.Store(false)
		time.Sleep(time.Second)
		require.Equal(t, "secret", o.Channel("news").SRTPassphrase, "the money group sends what the cell could not")
	})
}

func TestAnIdleChannelThatDidNotFitCanStartByEncryptedSRTWithoutTheMoneyGroup(t *testing.T) {
	const symptom = "the gateway lacks its passphrase"
	if knownbug.Fails(t, symptom) {
		return
	}
	outgrow(t, func(t *testing.T, o *outgrown) {
		o.create("news", "acme")
		o.createIdle(2 * places)
		o.replicate()
		o.loseMoneyGroup()
		require.NotEmpty(t, o.find("news").SRTPassphrase, symptom)
	})
}

func TestChannelsOnAirAreHeldThoughOthersHaveChangedSince(t *testing.T) {
	outgrow(t, func(t *testing.T, o *outgrown) {
		o.create("news", "acme")
		o.createIdle(2 * places)
		o.live.Store(&[]string{"news"})
		time.Sleep(cell.CalmReadEvery + time.Second)
		for range 2 * places {
			o.createIdle(1)
			require.NotNil(t, o.Channel("news"))
		}
		for i := range 2 * places { // These are too many for one read.
			o.create(fmt.Sprint("import", i), "acme")
		}
		o.cellIsDown.Store(true)
		o.loseMoneyGroup()
		require.NotNil(t, o.Channel("news"))
	})
}

func TestTheCellSendsAChannelOnlyAsItWasWhenTheCopyWasRead(t *testing.T) {
	found := 0
	for seed := range uint64(20) {
		outgrow(t, func(t *testing.T, o *outgrown) {
			random, keys := rand.New(rand.NewPCG(seed, 0)), map[string][]byte{}
			some := func() string { return fmt.Sprint("c", random.IntN(3*places)) }
			change := func() {
				for range random.IntN(3 * places) {
					switch name := some(); {
					case keys[name] == nil:
						keys[name] = o.create(name, "acme")
					case random.IntN(4) > 0:
						keys[name] = o.random()
						o.update(&v1.UpdateChannelRequest{Name: name, StreamKeyHash: keys[name]})
					default:
						delete(keys, name)
						o.update(&v1.UpdateChannelRequest{Name: name, Delete: true})
					}
					if random.IntN(8) == 0 {
						o.replicate()
					}
					time.Sleep(time.Duration(random.IntN(2)*random.IntN(300)) * time.Millisecond)
				}
			}
			for range 5 {
				o.down.Store(false)
				change()
				o.loseMoneyGroup()
				read := maps.Clone(keys)
				if random.IntN(2) == 0 { // The money group is alive, and reaches the cell.
					change()
				}
				for range places {
					name := some()
					if wasHeld, c := o.Channel(name) != nil, o.find(name); c != nil {
						require.Equal(t, read[name], c.StreamKeyHash[:], "seed %d: %s", seed, name)
						if !wasHeld {
							found++
						}
					}
				}
			}
		})
	}
	require.Greater(t, found, 50)
}

func TestOnlyTheCellCanSayThatAChannelHasNotLeftAnOldCopysCell(t *testing.T) {
	outgrow(t, func(t *testing.T, o *outgrown) {
		o.create("stays", "acme")
		o.create("moves", "acme")
		o.loseMoneyGroup()
		o.left.Store(&[]string{"moves"})
		require.False(t, o.MayBeElsewhere(t.Context(), "stays"))
		require.True(t, o.MayBeElsewhere(t.Context(), "moves"))
	})
}
