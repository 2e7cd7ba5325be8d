//go:build !linux || race

package tcp

import "syscall"

// The race detector learns from these calls that a message is sent before it is received.

func read(fd uintptr, p []byte) (int, syscall.Errno) { return outcome(syscall.Read(int(fd), p)) }

func write(fd uintptr, p []byte) (int, syscall.Errno) { return outcome(syscall.Write(int(fd), p)) }

func outcome(n int, err error) (int, syscall.Errno) {
	errno, _ := err.(syscall.Errno) //nolint:errorlint // It is not wrapped.
	return n, errno
}
