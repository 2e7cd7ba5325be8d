package worker

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/worker/engine"
)

const (
	// A running worker keeps its State in stateName, and holds a lock on runningName.
	stateName, runningName = "state.json", "running"
	// It touches the state at each diagnosis, so one that is frozenAfter old shows that it has frozen.
	frozenAfter = 3 * diagnoseEvery
)

// State is what only a running worker knows.
type State struct {
	// IdleCause says why it gets no jobs, and what to do. It is empty while it has them.
	IdleCause string `json:"idle_cause,omitempty"`
	// Cancelled counts the jobs that a gateway took back, or whose link ended, over the life of the folder. They are unpaid.
	Cancelled uint64 `json:"cancelled_jobs"`
	// Engine is the one that it runs.
	Engine engine.Build `json:"engine,omitzero"`
}

// A stateFile shows a running worker to `tombola worker status`. Nothing is lost with it, so it is never synced.
type stateFile struct {
	dir     string
	running *os.File
	written State
}

// openState takes the lock, which waits only for a reader's glance, since the wallet has made the folder this worker's.
func openState(dir string) (*stateFile, error) {
	running, err := os.OpenFile(filepath.Join(dir, runningName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(running.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(err, running.Close())
	}
	last, _ := readState(dir)
	return &stateFile{dir: dir, running: running, written: last}, nil
}

// close also takes the lock from any child that is just being started.
func (f *stateFile) close() {
	_ = unix.Flock(int(f.running.Fd()), unix.LOCK_UN) // It fails only for a file that is closed.
	f.running.Close()
}

func (f *stateFile) update(state State) {
	path := filepath.Join(f.dir, stateName)
	if state == f.written && os.Chtimes(path, time.Time{}, time.Now()) == nil {
		return
	}
	f.written = state
	data, _ := json.Marshal(state) // It has only strings and a number.
	err := os.WriteFile(path+".new", data, 0o600)
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	if err != nil {
		slog.Debug("could not write the worker's state", "error", err)
	}
}

// readState returns the last that was written, if any can be read, and its age.
func readState(dir string) (state State, age time.Duration) {
	path := filepath.Join(dir, stateName)
	info, err := os.Stat(path)
	if err != nil {
		return State{}, 0
	}
	data, _ := os.ReadFile(path)
	_ = json.Unmarshal(data, &state)
	return state, time.Since(info.ModTime())
}

func isRunning(dir string) (bool, error) {
	running, err := os.Open(filepath.Join(dir, runningName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer running.Close()
	if err = unix.Flock(int(running.Fd()), unix.LOCK_SH|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return true, nil
	}
	return false, err
}
