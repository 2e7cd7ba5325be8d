//go:build !linux

package readers

import "golang.org/x/sys/unix"

const pollHungUp = unix.POLLHUP
