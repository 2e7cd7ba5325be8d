package registry_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A riding is a gateway's registry, a real money group that can fall silent, and a real cell on one node.
type riding struct {
	*crowded
	cell                    *cell.Server
	moneySilent, cellSilent atomic.Bool
	// moneyDelay is how long each Sync takes. hasLeader says that the gateway hears the money group's.
	moneyDelay atomic.Int64
	hasLeader  atomic.Bool
	// rides counts the updates that tell the payer to use standby money.
	rides, cellReads atomic.Int64

	mu    sync.Mutex
	ended []string
}

var adminKey = make([]byte, 32)

type loneNode struct{ *cell.Machine }

func (n loneNode) Propose(_ raft.GroupID, cmd []byte, done func(any, error)) { done(n.Apply(cmd), nil) }
func (loneNode) ReadIndex(_ raft.GroupID, done func(error))                  { done(nil) }
func (loneNode) Status(raft.GroupID) raft.Status                             { return raft.Status{Leading: true, Term: 1} }

func hang(ctx context.Context, silent *atomic.Bool) error {
	for silent.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return ctx.Err()
}

func (r *riding) Sync(ctx context.Context, request *v1.SyncRequest) (*v1.SyncResponse, error) {
	if err := hang(ctx, &r.moneySilent); err != nil {
		return nil, err
	}
	time.Sleep(time.Duration(r.moneyDelay.Load()))
	return r.machine.Sync(request)
}

func (r *riding) ReadCell(ctx context.Context, request *v1.ReadCellRequest) (*v1.ReadCellResponse, error) {
	if err := hang(ctx, &r.cellSilent); err != nil {
		return nil, err
	}
	r.cellReads.Add(1)
	return r.cell.Read(ctx, request)
}

func (r *riding) report(ctx context.Context, request *v1.ReportCellRequest) (*v1.ReportCellResponse, error) {
	if err := hang(ctx, &r.moneySilent); err != nil {
		return nil, err
	}
	for _, o := range request.Orders {
		r.apply(money.CellOrderCommand(o, r.machine.ActiveVersion()))
	}
	return &v1.ReportCellResponse{
		LifeUnixMs: r.machine.Stats().Life, Version: r.machine.SyncVersion(), Orders: uint32(len(request.Orders)), Verdicts: uint32(len(request.Verdicts)),
	}, nil
}

// ride runs a test before and after the last upgrade is finalized.
func ride(t *testing.T, test func(*riding)) {
	rideUnder(t, version.V8, test)
	rideUnder(t, version.V9, test)
}

func rideUnder(t *testing.T, active uint32, test func(*riding)) {
	synctest.Test(t, func(t *testing.T) {
		r, machine := &riding{crowded: newCrowded(t)}, cell.New()
		r.apply(&moneyv1.Command{Version: active, Change: &moneyv1.Command_RaiseVersion{RaiseVersion: &v1.RaiseVersionRequest{Version: active}}})
		r.create("news", "acme")
		r.cell = cell.NewServer(cell.Config{
			Node: loneNode{machine}, Machine: machine, Date: func() int64 { return 0 }, Report: r.report,
			Catalog: func() *money.Machine { return r.machine }, HeldOrders: func() map[string][]playlist.CellOrder { return nil },
			Control:  func(string, playlist.ChannelControl) bool { return true },
			Enforced: func(string) (playlist.ChannelControl, bool) { return playlist.ChannelControl{}, false },
		})
		r.raiseFloor()
		r.Registry = registry.New(r, 1<<20)
		r.Join(r.machine.Stats().Life, "gateway")
		r.UseCell(registry.CellFollower{
			Cell: r, Unfiled: func(int) []*v1.ConvictRequest { return nil }, ReachesMoneyLeader: r.hasLeader.Load,
			Apply: func(u registry.CellUpdate) {
				if r.noteEnded(u.Ended); u.Riding {
					r.rides.Add(1)
				}
			},
		})
		_, err := r.Registry.Sync(t.Context())
		require.NoError(t, err)
		ctx, stop := context.WithCancel(t.Context())
		var loops sync.WaitGroup
		defer loops.Wait()
		defer stop()
		loops.Go(func() { r.cell.Run(ctx) })
		loops.Go(func() { _ = r.Follow(ctx, func(u registry.Update) { r.noteEnded(u.Ended) }) })
		test(r)
	})
}

func (r *riding) noteEnded(channels []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = append(r.ended, channels...)
}

func (r *riding) takeEnded() (ended []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ended, r.ended = r.ended, nil
	return ended
}

// raiseFloor returns how long the money group would have waited for the cell.
func (r *riding) raiseFloor() time.Duration {
	began := time.Now()
	require.NoError(r.t, r.cell.RaiseFloor(r.t.Context(), &v1.RaiseFloorRequest{LifeUnixMs: r.machine.Stats().Life, Version: r.machine.SyncVersion()}))
	return time.Since(began)
}

func (r *riding) stop(request *v1.UpdateChannelRequest) {
	request.Name, request.RequestId = "news", time.Now().String()
	_, err := r.cell.Stop(r.t.Context(), adminKey, request)
	require.NoError(r.t, err)
	time.Sleep(time.Second)
}

func (r *riding) requireFreshFor(d time.Duration) {
	for began := time.Now(); time.Since(began) < d; time.Sleep(50 * time.Millisecond) {
		require.True(r.t, r.Fresh(), "after %v", time.Since(began))
	}
}

func TestACellThatIsFirstBackFromAnOutageIsNotYetTakenForStandby(t *testing.T) {
	ride(t, func(r *riding) {
		r.moneySilent.Store(true)
		time.Sleep(10 * time.Second)
		require.True(r.t, r.Settled())
		r.cellSilent.Store(true)
		time.Sleep(10 * time.Second)
		r.cellSilent.Store(false)
		time.Sleep(time.Second)
		require.True(r.t, r.Fresh())
		require.False(r.t, r.Settled())
		time.Sleep(3 * time.Second)
		require.True(r.t, r.Settled())
	})
}

func TestTheCellKeepsACopyFreshUpToItsLimit(t *testing.T) {
	ride(t, func(r *riding) {
		r.moneySilent.Store(true)
		r.requireFreshFor(deadlines.MoneyOutage - time.Second)
		time.Sleep(time.Second)
		require.False(r.t, r.Fresh())
		r.moneySilent.Store(false)
		time.Sleep(time.Second)
		require.True(r.t, r.Fresh())
	})
}

func TestASlowMoneyGroupIsWaitedForWithNoStandbyAndNoWitnesses(t *testing.T) {
	ride(t, func(r *riding) {
		r.apply(&moneyv1.Command{Change: &moneyv1.Command_SetWitnesses{SetWitnesses: &v1.Witnesses{Addresses: []string{"gateway", "another"}}}})
		r.hasLeader.Store(true)
		r.moneyDelay.Store(int64(1500 * time.Millisecond))
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			_, asked, _ := r.Question()
			require.Empty(r.t, asked)
			require.True(r.t, r.Fresh())
		}
		require.Zero(r.t, r.rides.Load())
		require.LessOrEqual(r.t, r.cellReads.Load(), int64(30*time.Second/cell.CalmReadEvery)+1)

		r.moneySilent.Store(true)
		r.hasLeader.Store(false)
		time.Sleep(2100 * time.Millisecond) // One answer may be on its way.
		require.NotZero(r.t, r.rides.Load())
		time.Sleep(time.Second)
		_, asked, _ := r.Question()
		require.Equal(r.t, []string{"another"}, asked)
	})
}

func TestALeaderThatNeverAnswersIsGivenUpOnBeforeTheLeaseEnds(t *testing.T) {
	ride(t, func(r *riding) {
		r.hasLeader.Store(true)
		r.moneySilent.Store(true)
		r.requireFreshFor(time.Minute)
		require.NotZero(r.t, r.rides.Load())
	})
}

func TestACopyStaysFreshWithoutTheCellAndLapsesWithoutBoth(t *testing.T) {
	ride(t, func(r *riding) {
		r.cellSilent.Store(true)
		r.requireFreshFor(time.Minute)
		r.moneySilent.Store(true)
		time.Sleep(registry.MaxAge)
		require.False(r.t, r.Fresh())
	})
}

func TestAFloorReturnsOnlyOnceACopyBelowItHasLapsed(t *testing.T) {
	ride(t, func(r *riding) {
		require.Zero(r.t, r.raiseFloor(), "in calm there is no lease to wait for")
		r.moneySilent.Store(true)
		r.requireFreshFor(time.Minute)
		r.update(&v1.UpdateChannelRequest{Name: "news", Delete: true})
		require.Less(r.t, r.raiseFloor(), 6*time.Second)
		for range 100 {
			require.False(r.t, r.Fresh())
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestABanThatTheCellDropsHoldsWhileTheMoneyGroupsLastLeaseRuns(t *testing.T) {
	ride(t, func(r *riding) {
		cheat, life, next := proof.Key{1}, r.machine.Stats().Life, r.machine.SyncVersion()+1
		conviction := &v1.Conviction{Id: []byte{1}, Worker: cheat[:]}
		require.NoError(r.t, r.cell.RaiseFloor(r.t.Context(), &v1.RaiseFloorRequest{LifeUnixMs: life, Convictions: []*v1.Conviction{conviction}, ConvictionsVersion: next}))
		time.Sleep(2 * cell.CalmReadEvery)
		r.moneySilent.Store(true)
		require.NoError(r.t, r.cell.RaiseFloor(r.t.Context(), &v1.RaiseFloorRequest{LifeUnixMs: life, Version: next}))
		require.True(r.t, r.Fresh())
		for ; r.Fresh(); time.Sleep(50 * time.Millisecond) {
			require.True(r.t, r.BannedInCell(cheat))
		}

		r.update(&v1.UpdateChannelRequest{Name: "news", End: true})
		r.moneySilent.Store(false)
		time.Sleep(2 * cell.CalmReadEvery)
		require.False(r.t, r.BannedInCell(cheat), "the copy now has the money group's word")
	})
}

func TestALapsedCopyGetsNoLeaseFromAnAnswerThatTheFloorHasPassed(t *testing.T) {
	ride(t, func(r *riding) {
		r.moneySilent.Store(true)
		require.NoError(r.t, r.cell.RaiseFloor(r.t.Context(), &v1.RaiseFloorRequest{LifeUnixMs: r.machine.Stats().Life, Version: r.machine.SyncVersion() + 1}))
		time.Sleep(2 * registry.MaxAge)
		r.moneySilent.Store(false)
		time.Sleep(time.Second)
		require.False(r.t, r.Fresh())

		r.update(&v1.UpdateChannelRequest{Name: "news", End: true})
		time.Sleep(time.Second)
		require.True(r.t, r.Fresh())
	})
}

func TestAFloorDoesNotWaitForAGatewayThatHasTheMoneyGroupAgain(t *testing.T) {
	ride(t, func(r *riding) {
		r.moneySilent.Store(true)
		time.Sleep(time.Minute)
		r.update(&v1.UpdateChannelRequest{Name: "news", Delete: true})
		r.moneySilent.Store(false)
		require.Less(r.t, r.raiseFloor(), time.Second)
		require.Nil(r.t, r.Channel("news"))
	})
}

func TestAStartWaitsForTheCellAloneOnceTheMoneyGroupIsLost(t *testing.T) {
	ride(t, func(r *riding) {
		r.moneySilent.Store(true)
		time.Sleep(3 * time.Second)
		began := time.Now()
		require.True(r.t, r.ConfirmLease(r.t.Context()))
		require.False(r.t, r.Confirm(r.t.Context()), "a key that is unknown here may be new")
		require.Less(r.t, time.Since(began), 100*time.Millisecond)
		time.Sleep(registry.MaxAge)
		require.True(r.t, r.Knows("news"))
		require.False(r.t, r.Knows("new"), "the money group may be alive, and have it")
	})
}

func TestAnEndInTheCellEndsNoLaterBroadcastWhenTheMoneyGroupTakesIt(t *testing.T) {
	ride(t, func(r *riding) {
		r.moneySilent.Store(true)
		r.stop(&v1.UpdateChannelRequest{End: true})
		require.Equal(r.t, []string{"news"}, r.takeEnded())
		ends := r.Ends("news")
		require.Positive(r.t, ends)
		r.moneySilent.Store(false)
		time.Sleep(time.Minute)
		require.Empty(r.t, r.takeEnded())
		require.Equal(r.t, ends, r.Ends("news"))

		r.update(&v1.UpdateChannelRequest{Name: "news", End: true})
		time.Sleep(time.Second)
		require.Equal(r.t, []string{"news"}, r.takeEnded())
		require.Equal(r.t, ends+1, r.Ends("news"))
	})
}

func TestAnEndThatTheMoneyGroupMadeOutOfReachHoldsOnceItIsBack(t *testing.T) {
	ride(t, func(r *riding) {
		r.moneySilent.Store(true)
		r.stop(&v1.UpdateChannelRequest{End: true})
		r.takeEnded()
		r.update(&v1.UpdateChannelRequest{Name: "news", End: true})
		r.moneySilent.Store(false)
		time.Sleep(time.Minute)
		require.Equal(r.t, []string{"news"}, r.takeEnded())
	})
}

func TestASuspensionInTheCellHoldsThroughTheMergeUntilStaffResume(t *testing.T) {
	ride(t, func(r *riding) {
		r.moneySilent.Store(true)
		r.stop(&v1.UpdateChannelRequest{Suspended: new(true)})
		r.stop(&v1.UpdateChannelRequest{End: true})
		r.moneySilent.Store(false)
		for range 1000 {
			require.True(r.t, r.Suspended("news"))
			time.Sleep(10 * time.Millisecond)
		}
		require.False(r.t, r.SuspendedInCell("news"))
		r.update(&v1.UpdateChannelRequest{Name: "news", Suspended: new(false)})
		time.Sleep(time.Second)
		require.False(r.t, r.Suspended("news"))
	})
}

func TestASuspensionReturnsOnceNoGatewayCanBeWithoutIt(t *testing.T) {
	suspend := func(r *riding) time.Duration {
		began := time.Now()
		_, err := r.cell.Stop(r.t.Context(), adminKey, &v1.UpdateChannelRequest{Name: "news", RequestId: "id", Suspended: new(true)})
		require.NoError(r.t, err)
		require.True(r.t, r.Suspended("news") || !r.Fresh())
		return time.Since(began)
	}
	ride(t, func(r *riding) {
		r.moneySilent.Store(true)
		time.Sleep(time.Minute)
		require.Less(r.t, suspend(r), 3*time.Second)
	})
	for _, outage := range []time.Duration{0, time.Minute} { // The gateway's last lease is from one group, or from the other.
		ride(t, func(r *riding) {
			r.moneySilent.Store(true)
			time.Sleep(outage)
			r.cellSilent.Store(true)
			require.Less(r.t, suspend(r), 6*time.Second)
		})
	}
}

func TestTheCellTakesNoOrderWhileTheMoneyGroupAnswers(t *testing.T) {
	ride(t, func(r *riding) {
		_, err := r.cell.Stop(r.t.Context(), adminKey, &v1.UpdateChannelRequest{Name: "news", End: true})
		require.ErrorAs(r.t, err, new(*money.Refusal))
		require.Empty(r.t, r.cell.Machine.Orders())
	})
}

func TestABanInTheCellHoldsUntilTheMoneyGroupHasRuledOnIt(t *testing.T) {
	ride(t, func(r *riding) {
		cheat := proof.Key{7}
		r.moneySilent.Store(true)
		r.ban(cheat)
		time.Sleep(time.Second)
		for range 100 {
			require.True(r.t, r.BannedInCell(cheat))
			time.Sleep(time.Second)
		}
		r.moneySilent.Store(false) // It refuses the verdict.
		time.Sleep(registry.MaxAge + 3*time.Second)
		require.False(r.t, r.BannedInCell(cheat))
	})
}

func (r *riding) ban(cheat proof.Key) {
	require.NoError(r.t, r.cell.Ban(r.t.Context(), &v1.Conviction{Id: cheat[:], Worker: cheat[:]}, &v1.ConvictRequest{}))
}

func TestAGatewayThatStartsAsTheMoneyGroupReturnsHasTheCellsBans(t *testing.T) {
	ride(t, func(r *riding) {
		cheat, started := proof.Key{7}, registry.New(r, 1<<20)
		r.ban(cheat)
		started.Join(r.machine.Stats().Life, "another")
		started.UseCell(registry.CellFollower{Cell: r})
		_, err := started.Sync(r.t.Context())
		require.NoError(r.t, err)
		require.True(r.t, started.BannedInCell(cheat))
	})
}

func TestACopyBelowTheFloorKeepsItsBansWhileItsLeaseRuns(t *testing.T) {
	ride(t, func(r *riding) {
		cheat := proof.Key{7}
		r.moneySilent.Store(true)
		r.create("sport", "acme")
		life, version := r.machine.Stats().Life, r.machine.SyncVersion()
		convicted := []*v1.Conviction{{Id: cheat[:], Worker: cheat[:]}}
		require.NoError(r.t, r.cell.RaiseFloor(r.t.Context(), &v1.RaiseFloorRequest{LifeUnixMs: life, Convictions: convicted, ConvictionsVersion: version}))
		time.Sleep(time.Minute)
		go r.raiseFloor()
		for ; r.Fresh(); time.Sleep(10 * time.Millisecond) {
			require.True(r.t, r.BannedInCell(cheat))
		}
		time.Sleep(time.Second)
	})
}

func TestAResumptionCanWaitForTheOrderThatItLifts(t *testing.T) {
	ride(t, func(r *riding) {
		r.moneySilent.Store(true)
		r.stop(&v1.UpdateChannelRequest{Suspended: new(true)})
		r.moneySilent.Store(false)
		require.NoError(r.t, r.cell.RaiseFloor(r.t.Context(), &v1.RaiseFloorRequest{LifeUnixMs: r.machine.Stats().Life, AwaitsOrders: true}))
		r.update(&v1.UpdateChannelRequest{Name: "news", Suspended: new(false)})
		time.Sleep(time.Minute)
		require.False(r.t, r.Suspended("news"))
	})
}

func TestAChangeToOneChannelStopsNoOtherAtAGatewayThatHasLostTheMoneyGroup(t *testing.T) {
	rideUnder(t, version.V9, func(r *riding) {
		r.create("sport", "acme")
		time.Sleep(time.Second)
		r.moneySilent.Store(true)
		time.Sleep(time.Minute)
		r.update(&v1.UpdateChannelRequest{Name: "news", StreamKeyHash: make([]byte, 32)})
		began, closing := time.Now(), &v1.RaiseFloorRequest{LifeUnixMs: r.machine.Stats().Life, Version: r.machine.SyncVersion(), OnlyChannels: []string{"news"}}
		require.NoError(r.t, r.cell.RaiseFloor(r.t.Context(), closing))
		require.Less(r.t, time.Since(began), time.Second)
		for range 600 {
			require.False(r.t, r.Covers("news") || r.Access("news").Current || r.Knows("news"))
			require.True(r.t, r.Covers("sport") && r.Access("sport").Fresh)
			time.Sleep(100 * time.Millisecond)
		}
		r.moneySilent.Store(false)
		time.Sleep(time.Second)
		require.True(r.t, r.Covers("news"))
	})
}
