//go:build !linux

package cluster

import "syscall"

const wideLoopback = false

// tether leaves a child in its parent's group, which is all that ties them here.
func tether(*syscall.SysProcAttr) {}

func slacken() {}
