package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

func (d *Disk) fail(err error) {
	select {
	case d.failed <- d.explain(err):
	default:
	}
}

// logCreated does not return to a Pebble that could not start a log. It would panic and
// then unlock a mutex that it does not hold, which ends the process without our advice.
func (d *Disk) logCreated(info pebble.WALCreateInfo) {
	if info.Err != nil {
		d.fail(info.Err)
		select {}
	}
}

// unlessFailed runs f, and stops waiting for it when the store fails. The folder then stays locked.
func (d *Disk) unlessFailed(f func() error) error {
	done := make(chan error, 1)
	go func() { done <- f() }()
	select {
	case err := <-done:
		return err
	case err := <-d.failed:
		return err
	}
}

// explain tells what the system refused to do from what Pebble found wrong or missing.
func (d *Disk) explain(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return d.unwritable(err)
	}
	return d.damaged(err)
}

func (d *Disk) unwritable(err error) error {
	return fmt.Errorf("ledger folder %s cannot be written: %w; free some space or mend the disk, then start the node again", d.dir, err)
}

func (d *Disk) damaged(err error) error {
	return fmt.Errorf("ledger folder %s is damaged: %w; if the other nodes are healthy, move it away and start the node again, to copy their state", d.dir, err)
}

// catch turns a panic into an error, because that is how Pebble reports a failed write of its log. The node stops on it.
func catch(err *error) {
	switch p := recover().(type) {
	case nil:
	case runtime.Error: // A bug, or damage that Pebble did not expect.
		*err = fmt.Errorf("%w\n\n%s", p, debug.Stack())
	case error:
		*err = p
	default:
		*err = fmt.Errorf("%v", p)
	}
}

type logger struct{}

func (logger) Infof(string, ...any) {}

func (logger) Errorf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return.
func (logger) Fatalf(format string, args ...any) {
	var cause error
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			cause = err
		}
	}
	if cause == nil {
		cause = fmt.Errorf(format, args...)
	}
	panic(fmt.Errorf("the ledger's store failed: %w", cause))
}
