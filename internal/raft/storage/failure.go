package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (d *Disk) fail(err error) {
	select {
	case d.failed <- d.explain(err):
	default:
	}
}

// halt does not return to Pebble after an error. It would panic, perhaps on a goroutine of its
// own or without a mutex that it then unlocks, and so end the process without our advice.
func (d *Disk) halt(err error) {
	if err != nil {
		d.fail(err)
		select {}
	}
}

// haltingFS halts at the failure of a log, since Pebble tells no listener of one that it cannot close.
type haltingFS struct {
	vfs.FS
	disk *Disk
}

func (fs haltingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.guard(name, file, err)
}

func (fs haltingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(old, name, category)
	return fs.guard(name, file, err)
}

func (fs haltingFS) guard(name string, file vfs.File, err error) (vfs.File, error) {
	if err == nil && strings.HasSuffix(name, ".log") {
		file = haltingFile{file, fs.disk}
	}
	return file, err
}

type haltingFile struct {
	vfs.File
	disk *Disk
}

func (f haltingFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.check(err)
}

func (f haltingFile) Sync() error     { return f.check(f.File.Sync()) }
func (f haltingFile) SyncData() error { return f.check(f.File.SyncData()) }
func (f haltingFile) Close() error    { return f.check(f.File.Close()) }

func (f haltingFile) check(err error) error {
	f.disk.halt(err)
	return err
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

// catch turns a panic into an error, because that is how Pebble reports some failures. The node stops on it.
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

type logger struct{ disk *Disk }

func (logger) Infof(string, ...any) {}

func (logger) Errorf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return.
func (l logger) Fatalf(format string, args ...any) {
	var cause error
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			cause = err
		}
	}
	if cause == nil {
		cause = fmt.Errorf(format, args...)
	}
	l.disk.halt(fmt.Errorf("the ledger's store failed: %w", cause))
}
