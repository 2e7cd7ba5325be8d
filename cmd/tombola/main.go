// Command tombola runs every kind of node of a Tombola network, and manages one.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/tombola-live/tombola/internal/cli"
	"github.com/tombola-live/tombola/internal/gateway/cores"
)

// version is set by the Makefile.
var version string

func main() {
	runtime.MemProfileRate = 4 << 20 // At the default, the heap profile walks a stack for nearly every rendition.
	cores.Slacken()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal drains; a second one ends the program at once.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Main(ctx, cli.Version(version), os.Args[1:], os.Stdout, os.Stderr))
}
