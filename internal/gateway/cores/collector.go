package cores

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// While the garbage collector marks, each goroutine that allocates must first help it. A gateway has thousands, so
// marking takes a core or two more at once, however early it starts. Cores that are fitted to the load have no room for
// that, and their number cannot change until it is over. So the governor starts each collection itself, just before the
// runtime would, on more cores. See journal/decisions/gateways/cores-for-the-collector.md.

const (
	// collectAt is a share of what the heap may grow by. The runtime usually waits for 0.9 to 0.95, by a count that runs ahead of this one.
	collectAt = 0.8
	// A collection doubles the cores, and adds at least leastExtra.
	leastExtra = 2
	// With fewer bytes than leastScanned to look through, marking delays nothing, and collecting early would only cost CPU.
	leastScanned = 32 << 20
)

// A heap has the bytes that were live at the last collection, those that are allocated now, and those by which the next should end.
// A collection has to look through those that are scanned. Media has no pointers, and is not among them.
type heap struct{ live, allocated, goal, scanned float64 }

func readHeap() heap {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	bytes := func(i int) float64 { return float64(samples[i].Value.Uint64()) }
	return heap{bytes(0), bytes(1), bytes(2), bytes(3)}
}

// dueAfter reports whether a collection will be due by the next sample, if the heap grows as it has since the last.
func (h heap) dueAfter(last heap) bool {
	growth := h.allocated - last.allocated
	// Just after a collection, garbage that is not yet swept still counts as allocated.
	swept := h.live == last.live && growth > 0
	return h.scanned >= leastScanned && swept && h.allocated+growth-h.live >= collectAt*(h.goal-h.live)
}

// A steering applies a plan to the runtime.
type steering struct {
	plan
	// heap is the last one that was read.
	heap heap
	// collection is nil unless one has been started, and has not been seen to end.
	collection <-chan struct{}
}

// steer sets GOMAXPROCS after each sample of the load. Its arguments are those of plan.observe.
func (s *steering) steer(span, cpu, lag time.Duration) {
	if s.collection != nil {
		// A sample that overlaps a collection says nothing about the load, so the plan does not see it.
		s.giveCoresBackIfCollected()
		return
	}
	s.observe(span, cpu, lag)

	current := readHeap()
	collectionDue := current.dueAfter(s.heap)
	s.heap = current

	canAddCores := s.cores < s.most
	if collectionDue && canAddCores {
		s.collect()
		return
	}
	runtime.GOMAXPROCS(s.cores)
}

// collect adds cores, and starts a collection on them.
func (s *steering) collect() {
	runtime.GOMAXPROCS(min(s.cores+max(s.cores, leastExtra), s.most))
	done, live := make(chan struct{}), s.heap.live
	s.collection = done
	go func() {
		defer close(done)
		if readHeap().live == live { // If the runtime had begun its own, the change of cores has waited for its end.
			runtime.GC()
		}
	}()
}

func (s *steering) giveCoresBackIfCollected() {
	select {
	case <-s.collection:
		s.collection = nil
		runtime.GOMAXPROCS(s.cores)
	default:
	}
}
