package fleet

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// A court is a ledger with one cheat, and 150 gateways that read it.
type court struct {
	tombolav1connect.LedgerServiceClient
	cheat proof.Key
	// Each call takes latency, and none ends before downUntil. Convict fails with refusal, if that is set.
	latency   time.Duration
	downUntil time.Time
	refusal   error
	// revoked names a gateway, and a referee.
	revoked string

	calls  atomic.Int64
	banned atomic.Bool
}

func (c *court) answers(ctx context.Context) bool {
	return pace.Sleep(ctx, max(time.Until(c.downUntil), 0)+c.latency)
}

func (c *court) Sync(ctx context.Context, _ *v1.SyncRequest) (*v1.SyncResponse, error) {
	if !c.answers(ctx) {
		return nil, ctx.Err()
	}
	if c.banned.Load() {
		return &v1.SyncResponse{Workers: []*v1.Worker{{Key: c.cheat[:], Standing: v1.Worker_STANDING_BANNED}}}, nil
	}
	return &v1.SyncResponse{Revoked: []*v1.Holder{{Role: proof.RoleGateway.String(), Name: c.revoked}, {Role: proof.RoleReferee.String(), Name: c.revoked + " referee"}}}, nil
}

func (c *court) Convict(ctx context.Context, _ *v1.ConvictRequest) (*v1.Conviction, error) {
	if c.calls.Add(1); !c.answers(ctx) {
		return nil, ctx.Err()
	}
	if c.refusal == nil {
		c.banned.Store(true)
	}
	return new(v1.Conviction), c.refusal
}

// hear gives four verdicts against the cheat to each gateway that is picked, and returns how long it is until all have lifted their own bans.
func (c *court) hear(t *testing.T, picked func(turn int) bool) time.Duration {
	var gateways []*v1.Gateway
	for i := range 150 {
		gateways = append(gateways, &v1.Gateway{Name: fmt.Sprint("gateway-", i)})
	}
	began := time.Now()
	var bans sync.WaitGroup
	for i, g := range gateways {
		turn := filingTurn(c.cheat, g.Name, gateways)
		if !picked(turn) {
			continue
		}
		f := &Fleet{config: Config{Registry: registry.New(c, 1<<20), Ledger: ledgerOf(c)}}
		go func() {
			time.Sleep(time.Duration(i) * time.Millisecond)
			_ = f.config.Registry.Follow(t.Context(), func(registry.Update) {})
		}()
		for range 4 {
			bans.Go(func() {
				f.awaitConviction(t.Context(), &work.Verdict{Claim: proof.Receipt{Worker: c.cheat}}, turn)
				if c.refusal == nil && f.config.Registry.Worker(c.cheat).GetStanding() != v1.Worker_STANDING_BANNED {
					t.Error("a gateway lifted its own ban before the registry had one")
				}
			})
		}
	}
	bans.Wait()
	return time.Since(began)
}

func all(int) bool { return true }

func TestNoGatewayFilesAVerdictThatItsRefereeDoes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := &court{latency: 10 * time.Millisecond}
		time.AfterFunc(200*time.Millisecond, func() { c.banned.Store(true) })
		c.hear(t, all)
		require.Zero(t, c.calls.Load())
	})
}

func TestFewGatewaysFileAVerdictHoweverSlowTheLedgerIs(t *testing.T) {
	for name, trouble := range map[string]struct{ latency, outage time.Duration }{
		"quick": {latency: 10 * time.Millisecond}, "slow": {latency: 2 * time.Second}, "down for a minute": {10 * time.Millisecond, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := &court{cheat: proof.Key{9, 9}, latency: trouble.latency, downUntil: time.Now().Add(trouble.outage)}
				c.hear(t, all)
				require.LessOrEqual(t, c.calls.Load(), int64(5), "the first two turns")
			})
		})
	}
}

func TestTheLastGatewaysInLineFileAVerdictWithinTwoSeconds(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := &court{latency: 10 * time.Millisecond}
		go c.hear(t, func(turn int) bool { return turn == 7 })
		time.Sleep(2 * time.Second)
		require.True(t, c.banned.Load())
		time.Sleep(time.Second)
	})
}

func TestAGatewayLiftsItsBanOnlyIfTheLedgerRefusesTheVerdictForGood(t *testing.T) {
	simulate(t, func(t *testing.T) {
		first := func(turn int) bool { return turn == firstTurn+1 }
		overturned := &court{refusal: connect.NewError(connect.CodeFailedPrecondition, errors.New("it was overturned"))}
		overturned.hear(t, first)
		require.EqualValues(t, 4, overturned.calls.Load(), "each verdict may be another referee's, or of another segment")

		paused := &court{refusal: connect.NewError(connect.CodeOutOfRange, errors.New("the ledger is paused"))}
		time.AfterFunc(time.Minute, func() { paused.banned.Store(true) })
		require.GreaterOrEqual(t, paused.hear(t, first), time.Minute)
	})
}

// simulate uses one thread, since two simulated timers that fire at once can crash Go's race detector.
func simulate(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
