package worker

import (
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// run gives a meter segments that are stated at half a core, and use that many times as much.
func (m *meter) run(segments int, ratio float64) float64 {
	for range segments {
		m.observe(time.Now(), 1, work.Core/2, 2*time.Second, time.Duration(ratio*float64(time.Second)))
	}
	return float64(m.capacity())
}

func TestCapacitySettlesWithinAFewSegments(t *testing.T) {
	for _, ratio := range []float64{0.1, 0.5, 1, 2, 10} {
		m := &meter{cores: 10}
		require.InEpsilon(t, 9500/ratio, m.run(2, ratio), 0.01)
		m.run(100, ratio)
		require.InEpsilon(t, 9500/(2*ratio), m.run(meterWindow, 2*ratio), 0.01, "the machine has slowed")
	}
}

func TestOneOddStreamDoesNotThrowTheCapacity(t *testing.T) {
	for _, odd := range []float64{0, 1000} {
		m := &meter{cores: 10}
		require.InDelta(t, 15833, m.run(1, odd), 12668, "even as the first segment")
		for range 10 {
			m.run(meterWindow-1, 1)
			require.InEpsilon(t, 9500, m.run(1, odd), 0.15)
		}
	}
}

func TestCapacityIsBounded(t *testing.T) {
	require.InEpsilon(t, MaxSlots*950*ratioLimit, (&meter{cores: MaxSlots}).run(100, 0), 0.01)
	require.InDelta(t, 950/ratioLimit, (&meter{cores: 1}).run(100, 1e6), 1)
}

func TestStatesTheCapacityThatItMeasures(t *testing.T) {
	w := newWorker(t)
	started, s := w.script(2*taskCost*2*time.Millisecond), w.link()
	s.assign(1)
	script := receive(t, started)
	receive(t, script.closed)
	script.done([]byte("output"), nil)
	result, _ := s.result()
	require.Equal(t, work.Load{Capacity: 950, Credit: 950}, result.Load)
}

func TestMeasuresAnAttemptThatItWasTooSlowToFinish(t *testing.T) {
	w := newWorker(t)
	started, s := w.script(4*taskCost*time.Millisecond), w.link()
	s.assign(1)
	receive(t, started).progress(1000, [][]byte{[]byte("half")})
	s.expect(work.KindProgress, nil)
	s.send(work.KindCancel, &work.Cancel{ID: 1})
	require.Equal(t, work.Load{Capacity: 633, Credit: 633}, s.declined(work.Cancelled, "").Load, "one sample moves it at most threefold")
}

func TestOffersNoMoreCoresForFFmpegThanTheMachineHas(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleNone, engine.FFmpeg)
	w.cfg.Slots = MaxSlots
	s := w.link()
	s.send(work.KindPing, nil)
	require.InDelta(t, 950*runtime.NumCPU(), float64(s.heartbeat().Capacity), 1)
}

func TestCreditIsWhatOtherGatewaysDoNotHold(t *testing.T) {
	w := newWorker(t)
	second := w.gateway("gateway-2")
	w.holdRenditions()
	a := w.link()
	b := second.welcome()
	a.assign(3)
	b.awaitLoad(work.Load{Capacity: 1900, Credit: 250})
	require.Equal(t, idle, a.heartbeat())

	b.assign(2)
	b.declined(work.Full, "")
	b.declined(work.Full, "")
	b.assign(1) // It overbooks the worker, within its margin.
	a.awaitLoad(work.Load{Capacity: 1900, Credit: 1350})

	b.send(work.KindCancel, &work.Cancel{ID: b.last})
	b.declined(work.Cancelled, "")
	a.conn.Close()
	b.awaitLoad(idle)
}

func TestAnIdleWorkerTakesAnAttemptOfAnyCost(t *testing.T) {
	s := newWorker(t).link()
	o := s.offer(1)
	o.Tasks[0].Cost = math.MaxUint32
	s.whole(o)
	s.result()
}

func TestAFrozenGatewayHoldsNoCreditUntilItSpeaksAgain(t *testing.T) {
	w := newWorker(t)
	w.cfg.patience.silence = usualPatience.silence
	second := w.gateway("gateway-2")
	frozen := w.link()
	other := second.welcome()
	o := frozen.offer(3)
	frozen.send(work.KindAssign, &o.Assign)
	other.awaitLoad(work.Load{Capacity: 1900, Credit: 250})
	other.awaitLoad(idle)
	frozen.send(work.KindChunk, &work.Chunk{Attempt: o.Tasks[0].ID})
	other.awaitLoad(work.Load{Capacity: 1900, Credit: 250})
}

func TestWhatASilentGatewayHasSentWholeKeepsItsCredit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.cfg.patience.silence = usualPatience.silence
	held, second := w.holdRenditions(), w.gateway("gateway-2")
	frozen := w.link()
	other := second.welcome()
	frozen.dispute()
	runs := []heldRendition{receive(t, held), receive(t, held)}
	frozen.begin(frozen.offer(2))
	other.awaitLoad(work.Load{Capacity: 1900, Credit: 250})
	credit := other.heartbeat().Credit
	runs[0].release()
	runs[1].release()
	require.Equal(t, idle.Credit-taskCost, credit)
}

// A channel's next segment begins while its last is ending, and would otherwise need room for both.
func TestAnAttemptThatHasAllButEndedHoldsNoCredit(t *testing.T) {
	w := newWorker(t)
	second, started := w.gateway("gateway-2"), w.script(0)
	s := w.link()
	other := second.welcome()
	s.assign(3)
	script := receive(t, started)
	receive(t, script.closed)
	script.progress(1000, make([][]byte, 3))
	other.awaitLoad(work.Load{Capacity: 1900, Credit: 250})
	script.progress(1800, make([][]byte, 3))
	other.awaitLoad(idle)
	s.assign(3)
	receive(t, started)
}
