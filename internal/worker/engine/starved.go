package engine

import "time"

// StarvedEvery is how often an engine looks at the CPU time of a run.
const StarvedEvery = 100 * time.Millisecond

// A Starvation describes a run that its machine is holding back, so that another would finish it sooner.
type Starvation struct {
	// Worked is the CPU time that it has had.
	Worked time.Duration
	// Share is the part of a core that it has had since the last look.
	Share float64
}
