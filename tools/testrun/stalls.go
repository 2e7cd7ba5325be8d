//go:build linux

package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file notes when the whole machine stood still, so that a failure names that. It excuses none.

// The runner is otherwise idle, so the kernel wakes it at once. A sleep that is shortestStall too long is the host's doing.
const watchEvery, shortestStall = 50 * time.Millisecond, 300 * time.Millisecond

type stall struct {
	ended  time.Time
	length time.Duration
}

// watchStalls returns those that it has seen, when ctx ends.
func watchStalls(ctx context.Context) (stalls []stall) {
	// The monotonic clock stands still while a machine is suspended.
	for last := time.Now().Round(0); pace.Sleep(ctx, watchEvery); last = time.Now().Round(0) {
		if late := time.Since(last) - watchEvery; late >= shortestStall {
			stalls = append(stalls, stall{time.Now(), late})
		}
	}
	return stalls
}

// describeStalls has a line for each stall that ended while the job ran.
func (r result) describeStalls(stalls []stall) string {
	var lines strings.Builder
	for _, s := range stalls {
		if into := s.ended.Sub(r.began); into > 0 && into <= r.wall+watchEvery {
			fmt.Fprintf(&lines, "the machine stood still for %.1f s, until %.1f s into the job\n", s.length.Seconds(), into.Seconds())
		}
	}
	return lines.String()
}
