package ledger

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// Five nodes share one log. A proposal is lost, or commits late and perhaps after its node gave up on it.
func TestRoundsNeverOutrunRealTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = 2 * time.Second
		machine := money.New()
		machine.Apply(money.Encode(&moneyv1.Command{Change: &moneyv1.Command_Found{Found: money.DefaultRules()}}))
		var (
			mu     sync.Mutex
			tasks  sync.WaitGroup
			random = rand.New(rand.NewPCG(1, 1))
			began  = time.Now()
			drawn  = []time.Duration{0}
			seeds  = map[string]int{}
		)
		commit := func(draw *pb.Draw) {
			mu.Lock()
			defer mu.Unlock()
			if machine.Apply(money.Encode(&moneyv1.Command{Change: &moneyv1.Command_Draw{Draw: draw}})).(money.Result).Err == nil {
				drawn = append(drawn, time.Since(began))
			}
		}
		propose := func(_ context.Context, draw *pb.Draw) {
			mu.Lock()
			defer mu.Unlock()
			seeds[string(draw.Seed)]++
			outage := time.Since(began) > 10*time.Minute && time.Since(began) < 30*time.Minute
			if delay := time.Duration(random.Int64N(int64(2 * round))); !outage && random.IntN(3) > 0 {
				tasks.Go(func() {
					time.Sleep(delay)
					commit(draw)
				})
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		for range 5 {
			tasks.Go(func() { runRounds(ctx, machine, propose) })
			time.Sleep(round / 7)
		}
		tasks.Wait()

		require.Greater(t, len(drawn), 400)
		require.Greater(t, drawn[len(drawn)-1], 59*time.Minute, "rounds resume")
		for i := range drawn[1:] {
			require.GreaterOrEqual(t, drawn[i+1]-drawn[i], round)
		}
		for _, proposals := range seeds {
			require.Equal(t, 1, proposals, "a seed was proposed again")
		}
	})
}
