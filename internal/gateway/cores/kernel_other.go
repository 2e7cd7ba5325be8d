//go:build !linux

package cores

// Slacken does nothing on this system.
func Slacken() {}

func spareTime() (spare float64, cores int) { return 0, 0 }
