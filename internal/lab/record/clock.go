package record

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// A Time counts from the end of the warm-up.
type Time = time.Duration

// Never is the Time of what did not happen. It is later than any other.
const Never Time = 1 << 62

// A Clock reads the Time.
type Clock struct{ zero time.Time }

// NewClock ties a run's zero to this process's monotonic clock.
func NewClock(zero time.Time) Clock {
	now := time.Now()
	return Clock{now.Add(zero.Sub(now))}
}

// Share writes the zero into a run's folder, as a reading of the machine's monotonic clock.
func (c Clock) Share(dir string) error {
	return renameio.WriteFile(filepath.Join(dir, "zero"), []byte(c.zero.Sub(boot()).String()), 0o644)
}

// SharedClock waits for another process on this machine to Share its clock. The wall clock plays no part.
func SharedClock(ctx context.Context, dir string) (Clock, error) {
	for {
		text, err := os.ReadFile(filepath.Join(dir, "zero"))
		if err == nil {
			zero, err := time.ParseDuration(string(text))
			return Clock{boot().Add(zero)}, err
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return Clock{}, err
		}
		if !pace.Sleep(ctx, 250*time.Millisecond) {
			return Clock{}, ctx.Err()
		}
	}
}

// boot returns the instant at which the machine's monotonic clock read 0.
func boot() time.Time {
	for {
		var reading unix.Timespec
		before := time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // This clock always exists.
		if time.Since(before) < 100*time.Microsecond {
			return before.Add(-time.Duration(reading.Nano()))
		}
	}
}

// Sleep waits until a Time, and reports false if ctx ended first.
func (c Clock) Sleep(ctx context.Context, until Time) bool {
	if wait := until - c.Now(); wait > 0 {
		timer := time.NewTimer(wait)
		defer timer.Stop()
		select {
		case <-ctx.Done():
		case <-timer.C:
		}
	}
	return ctx.Err() == nil
}

// Now returns the present Time.
func (c Clock) Now() Time { return time.Since(c.zero) }

// At returns the instant of a Time.
func (c Clock) At(t Time) time.Time { return c.zero.Add(t) }
