//go:build !linux

package cores

// Slacken does nothing where timers have no slack to set.
func Slacken() {}
