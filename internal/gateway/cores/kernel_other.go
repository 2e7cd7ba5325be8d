//go:build !linux

package cores

import "time"

// Slacken does nothing on this system.
func Slacken() {}

func spareTime() (spare float64, cores int) { return 0, 0 }

// IdleTime is known only on Linux.
func IdleTime() (idle time.Duration, known bool) { return 0, false }
