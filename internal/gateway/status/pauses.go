package status

import (
	"fmt"
	"slices"
	"time"
)

// This file remembers when the gateway itself did not run, so that it blames no encoder and no worker for that.

const (
	// Naps that end within napSpan of one's start are one. A shorter sleep than leastNap is only the scheduler's.
	napSpan, leastNap = time.Second, 20 * time.Millisecond
	// A nap of leastPause can break a connection or cost a segment, and that shows within aftermath of its end.
	leastPause, aftermath = 2 * time.Second, 5 * time.Second
	// napsKeptFor is as long as troubles are.
	napsKeptFor = 10 * time.Minute
)

// A nap is a stretch in which the process slept for so long.
type nap struct {
	from, to time.Time
	slept    time.Duration
	// ingest names the process, if it is not the gateway.
	ingest string
}

func (n nap) String() string {
	who := "the gateway"
	if n.ingest != "" {
		who = "its ingest process, " + n.ingest + ","
	}
	return fmt.Sprintf("%s was paused, or had no CPU, for %.1f s", who, n.slept.Seconds())
}

func (n nap) isShort() bool { return n.slept < leastPause }

type pauses struct {
	// The last reading of both clocks.
	at    time.Time
	awake time.Duration
	naps  []nap // oldest first
}

// observe takes a reading of the clock that stands still while the process does.
func (p *pauses) observe(now time.Time, awake time.Duration) {
	if !now.After(p.at) {
		return
	}
	n := nap{from: p.at, to: now, slept: now.Sub(p.at) - (awake - p.awake)}
	p.at, p.awake = now, awake
	if last := len(p.naps) - 1; n.from.IsZero() || n.slept < leastNap {
		return
	} else if last >= 0 && now.Sub(p.naps[last].from) < napSpan {
		p.naps[last].to, p.naps[last].slept = now, p.naps[last].slept+n.slept
		return
	}
	p.naps = append(slices.DeleteFunc(p.naps, func(old nap) bool { return now.Sub(old.to) > napsKeptFor }), n)
}

// since returns the most that the process may have slept since a time.
func (p *pauses) since(t time.Time) (slept time.Duration) {
	for i := len(p.naps) - 1; i >= 0 && p.naps[i].to.After(t); i-- {
		slept += min(p.naps[i].slept, p.naps[i].to.Sub(t))
	}
	return slept
}

// Slept returns for how long the process has not run since a time. awake is as in a Decision.
func (c *Channels) Slept(since time.Time, awake time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pauses.observe(time.Now(), awake)
	return c.pauses.since(since)
}

// longPauses are the naps that can do harm, oldest first.
type longPauses []nap

func (c *Channels) longPauses() longPauses {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.pauses.naps), nap.isShort)
}

// with adds those of an ingest process's naps that are long.
func (l longPauses) with(naps []nap) longPauses {
	all := slices.Concat(l, slices.DeleteFunc(slices.Clone(naps), nap.isShort))
	slices.SortFunc(all, func(a, b nap) int { return a.from.Compare(b.from) })
	return all
}

// before returns the last that began before a time, and ended less than so long before it.
func (l longPauses) before(t time.Time, within time.Duration) (nap, bool) {
	for _, n := range slices.Backward(l) {
		if n.from.Before(t) {
			return n, t.Sub(n.to) < within
		}
	}
	return nap{}, false
}
