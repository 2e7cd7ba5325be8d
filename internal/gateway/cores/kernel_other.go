//go:build !linux

package cores

func readKernel() (idle, waited float64, ok bool) { return 0, 0, false }
