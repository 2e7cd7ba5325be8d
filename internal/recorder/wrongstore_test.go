package recorder_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecordersSpoolWhileAnotherStoreIsInThePlaceOfTheirs(t *testing.T) {
	for name, fault := range map[string]storeFault{"an empty one": {unmounted: true}, "one with a label": {swapped: true}, "none": {down: true}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				w.broadcast("a", 20*time.Second)
				w.requireWhole("a")
				w.store.set(fault)
				w.during(2*time.Minute, func() {
					time.Sleep(40 * time.Second)
					w.stopLedger()
					for _, n := range w.nodes {
						n.shutDown()
						n.start()
					}
					w.startLedger()
					time.Sleep(time.Minute)
					w.store.set(storeFault{})
				})
				w.requireWhole("a")
				written, _, err := inMemory{w.store.empty}.List(t.Context(), "", nil, 1)
				require.NoError(t, err)
				require.Empty(t, written)
			})
		})
	}
}

func TestALateAnswerDoesNotLeadIntoADeletedRecording(t *testing.T) {
	for name, fault := range map[string]storeFault{"the answer is late": {lateAnswers: 55 * time.Second}, "the write is late": {delay: 55 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(_ *testing.T, w *world) {
				w.during(3*time.Minute, func() {
					time.Sleep(15 * time.Second)
					w.store.set(fault) // The owner's next write meets it, and the backup goes on.
					time.Sleep(11 * time.Second)
					w.store.set(storeFault{})
					time.Sleep(45 * time.Second)
					w.delete(refOf("a", 1))
				})
				w.requirePlayable("a")
			})
		})
	}
}

func TestRecordersCatchUpOnALineThatTheirChannelsShare(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		names := []string{"a", "b", "c"}
		line := storeFault{packedPerSecond: 2 * len(names) * 1000 / segmentMs}
		var onAir sync.WaitGroup
		for _, name := range names {
			onAir.Go(func() { w.broadcast(name, 20*time.Minute) })
		}
		time.Sleep(time.Minute)
		w.store.set(storeFault{down: true})
		time.Sleep(5 * time.Minute)
		w.store.set(line)
		onAir.Wait()
		for _, n := range w.nodes {
			require.Less(t, n.Describe().BehindMs, uint64(30_000))
		}
		w.requireWhole(names...)
	})
}
