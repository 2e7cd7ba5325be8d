package cores

import "time"

// catchUpSamples is how long a process that has woken may still be reading what came meanwhile.
const catchUpSamples = int(time.Second / sampleEvery)

// A sleepLog has what Slept returned at the last samples, oldest first.
type sleepLog [catchUpSamples]time.Duration

func (l sleepLog) with(slept time.Duration) sleepLog {
	copy(l[:], l[1:])
	l[len(l)-1] = slept
	return l
}

// Slept returns for how long Awake has stood still: in all, and within its last second.
func (g *Governor) Slept() (total, lately time.Duration) {
	last := g.last.Load()
	if last == nil {
		return 0, 0
	}
	total = last.clock.Elapsed(time.Now()).Slept
	return total, total - last.slept[0]
}
