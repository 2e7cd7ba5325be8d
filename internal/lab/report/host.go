package report

import (
	"slices"
	"time"
)

// Host says how much the machines disturbed the run. With several, it covers them all.
type Host struct {
	// StolenShare is the part of the cores' time that the hosts of virtual machines took.
	StolenShare Number `json:"stolen_share"`
	// Stalls counts the times that a core, or the lab, stood still for 200 ms or more.
	Stalls         int    `json:"stalls"`
	LongestStallMs Number `json:"longest_stall_ms"`
}

type hostFacts struct {
	stalls           []time.Duration
	stolen, coreTime time.Duration
}

func (f hostFacts) figures() Host {
	return Host{StolenShare: ratio(f.stolen, f.coreTime), Stalls: len(f.stalls), LongestStallMs: ms(slices.Max(append(f.stalls, 0)))}
}
