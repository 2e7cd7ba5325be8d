// Package crash decides what a panic does. It stops the process, because the state that the panic interrupted
// cannot be trusted. The one exception is a parser of a peer's bytes, whose state is thrown away.
package crash

import (
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/process/spool"
)

// ExitCode is the one that the Go runtime uses for a panic.
const ExitCode = 2

// ErrParser marks the error that Contain makes of a panic.
var ErrParser = errors.New("it could not be read")

func exit(report string) {
	fmt.Fprintln(spool.Stderr, "panic:", report)
	spool.Stderr.Flush()
	os.Exit(ExitCode)
}

// OnPanic is deferred. It stops the process at a panic, before any call that was deferred earlier can run.
// Such a call might recover, release a lock on broken state, or wait for ever for a lock that is still held.
func OnPanic() {
	if value := recover(); value != nil {
		exit(fmt.Sprintf("%v\n\n%s", value, debug.Stack()))
	}
}

// ServerLog is the ErrorLog of every http.Server and metrics handler. Those recover from panics, in handlers,
// hooks and collectors alike, and tell only their log. This one stops the process. Other lines are debug messages.
// net/http does not log http.ErrAbortHandler, so that still ends only its request.
func ServerLog() *log.Logger { return log.New(serverLog{}, "", 0) }

type serverLog struct{}

func (serverLog) Write(line []byte) (int, error) {
	// Only a line's start is safe from what a peer can put in it.
	text := strings.TrimSpace(string(line))
	if strings.HasPrefix(text, "http: panic serving") || strings.HasPrefix(text, "http2: panic serving") ||
		strings.HasPrefix(text, "error gathering metrics") && strings.Contains(text, "collector panic recovered") {
		exit(text) // It has the stack.
	}
	slog.Debug(text)
	return len(line), nil
}

// containedLog keeps a peer that has found a parser's bug from filling the log.
var containedLog = rate.Sometimes{First: 20, Interval: time.Second}

// Contain runs a parser of a peer's bytes, and returns its panic as ErrParser. The caller must discard the parser.
// Anything that parse calls and that touches shared state must defer OnPanic.
func Contain(parse func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = ErrParser
			containedLog.Do(func() {
				slog.Error("a parser panicked on a peer's bytes", "panic", value, "stack", string(debug.Stack()))
			})
		}
	}()
	return parse()
}
