//go:build !linux

package engine

import (
	"context"
	"io"
	"syscall"
)

// childAttributes has nothing to set here: an orphaned ffmpeg ends when it finds its pipes closed.
func childAttributes() *syscall.SysProcAttr { return nil }

// confine does nothing, since only Linux can set the limits of another process.
func confine(int, uint64) error { return nil }

// watchCPU does nothing, so a starved run is hedged only when it is overdue.
func watchCPU(context.Context, int, func(Starvation)) {}

// awaitRead does not wait, since loadedFiles has nothing to wait for.
func awaitRead(context.Context, io.Writer) bool { return true }

// loadedFiles returns none, since only Linux lists the files of another process.
func loadedFiles(int) []string { return nil }
