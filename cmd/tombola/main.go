// Command tombola runs every kind of node of a Tombola network, and manages one.
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/tombola-live/tombola/internal/cli"
	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/process/spool"
)

func main() {
	runtime.MemProfileRate = 4 << 20 // At the default, the heap profile walks a stack for nearly every rendition.
	cores.Slacken()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal drains; a second one ends the program at once.
	context.AfterFunc(ctx, stop)
	log.SetOutput(spool.Stderr)
	code := cli.Main(ctx, os.Args[1:], os.Stdout, spool.Stderr)
	spool.Stderr.Flush()
	os.Exit(code)
}
