//go:build !linux

package cores

func idleSeconds() (idle float64, ok bool) { return 0, false }
