package raft_test

import (
	"slices"
	"testing"
	"time"
)

// BenchmarkFailover times from cutting the leader off until the next one has committed a command.
func BenchmarkFailover(b *testing.B) {
	c := newCluster(b, 5, 1).start()
	var waits []time.Duration
	for b.Loop() {
		old, began := c.leader(0), time.Now()
		c.cutOff(old.Name)
		c.until("another node commits", func() bool {
			return slices.ContainsFunc(c.hosts, func(h *host) bool {
				if h == old || !h.Status(0).Leading {
					return false
				}
				_, err := h.propose(0, nil)
				return err == nil
			})
		})
		waits = append(waits, time.Since(began))
		c.cutOff("")
		time.Sleep(time.Second)
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "max-ms")
}
