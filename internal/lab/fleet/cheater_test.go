package fleet

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// A trial is one job of a cheat, whose source the test sends in chunks.
type trial struct {
	*cheater
	source *validate.Expectation
	right  []byte
	// signed is what the cheat gave its worker to sign.
	signed []byte
}

func newTrial(t *testing.T, strategy scenario.Strategy) *trial {
	tier.System(t)
	part := Part{Worker: scenario.Worker{Strategy: strategy}, RunDir: t.TempDir()}
	gang, err := openGang(part)
	require.NoError(t, err)
	data, frames := filler.Source(1, 1, 256<<10, 2000)
	source, err := engine.Expect(engine.Builtin, &proof.Source{Hash: proof.Sum(data), DurationMs: 2000, Frames: frames}, data)
	require.NoError(t, err)
	builtin, err := engine.New(&identity.Network{Engine: engine.Builtin})
	require.NoError(t, err)
	right, err := engine.Run(t.Context(), builtin, source, ladder[0])
	require.NoError(t, err)

	a := &agent{machine: &machine{Part: part, gang: gang}, intents: map[taskName]intent{}}
	offer := &worker.Offer{Task: &work.Task{Pay: new(work.Pay)}, Job: proof.Job{Profile: ladder[0]}}
	if gang != nil {
		gang.note(offer)
	}
	c := &cheater{Transcoder: sink{newStopwatch(), ""}, agent: a, watch: new(watch), plots: []*plot{{ctx: t.Context(), offer: offer, chance: chance{true, true}}}}
	return &trial{cheater: c, source: source, right: right}
}

// sendUpTo returns what the cheat releases of that many packets of the right output.
func (r *trial) sendUpTo(packets int) []byte {
	return r.release(0, [][]byte{r.right[:packets*mpegts.PacketBytes]})[0]
}

func (r *trial) finish() record.Quality {
	r.Close(r.source)
	r.answer(r.plots[0], r.right, func(output []byte, _ error) { r.signed = output })
	return r.agent.takeIntent(taskName{}).quality
}

func TestWhatACheatSignsBeginsWithWhatItSent(t *testing.T) {
	for strategy, want := range map[scenario.Strategy]record.Quality{
		scenario.Wrong: record.Wrong, scenario.Probe: record.Wrong, scenario.Garbage: record.Malformed, scenario.Oversized: record.Malformed,
	} {
		r := newTrial(t, strategy)
		r.sendUpTo(len(r.right) / mpegts.PacketBytes / 2)
		sent := r.sendUpTo(len(r.right) / mpegts.PacketBytes)
		require.Equal(t, want, r.finish(), strategy)
		require.True(t, bytes.HasPrefix(r.signed, sent), strategy)
	}
}

func TestWithholdersKeepUpAndSignNothing(t *testing.T) {
	for strategy, honestChunks := range map[scenario.Strategy]bool{scenario.Idle: true, scenario.Bluff: false} {
		r := newTrial(t, strategy)
		first, second := r.sendUpTo(20), r.sendUpTo(40)
		require.NotEmpty(t, first)
		require.True(t, bytes.HasPrefix(second, first))
		require.Equal(t, honestChunks, bytes.HasPrefix(r.right, first))
		require.Equal(t, honestChunks, bytes.HasPrefix(r.right[len(first):], second[len(first):]))
		require.Equal(t, record.Withheld, r.finish())
		require.Nil(t, r.signed)
	}
}

func TestAProbeDoesNotSignAfterAReaction(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for name, react := range map[string]func(*trial){
		"another copy": func(r *trial) { r.agent.gang.note(r.plots[0].offer) },
		"a cancel":     func(r *trial) { r.plots = append(r.plots, &plot{ctx: cancelled}) },
	} {
		r := newTrial(t, scenario.Probe)
		require.False(t, bytes.HasPrefix(r.right, r.sendUpTo(20)))
		react(r)
		require.Equal(t, record.Withheld, r.finish(), name)
		require.Nil(t, r.signed)
	}
}

func TestTimingFindsAGatewayThatIsSlowerWithCheckedSources(t *testing.T) {
	for name, delay := range map[string]func(chunk int) time.Duration{
		"the first chunk": func(int) time.Duration { return 2 * milli },
		"some chunks":     func(chunk int) time.Duration { return time.Duration(chunk%2) * 4 * milli },
	} {
		var h habit
		random, guessed := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
		for i := range 1000 {
			r, checked := rhythm{}, i%20 == 19
			for chunk := range 8 {
				at := time.Duration(chunk)*250*milli + time.Duration(random.Int64N(int64(milli)))
				if checked {
					at += delay(chunk)
				}
				r.note(r.assigned.Add(at), uint32(chunk)*250)
			}
			if h.judge(&r) {
				guessed[checked]++
			}
		}
		require.Zero(t, guessed[true], name)
		require.Greater(t, guessed[false], 200, name)
	}
}
