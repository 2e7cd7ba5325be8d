package fleet

import (
	"os"
	"path/filepath"
)

// calmMonitor lets the Go runtime's monitor, which is a process's second thread, sleep 50 ms late. It otherwise wakes for
// every message, which is half the context switches of 800 simulated workers on one machine. It needs root and Linux.
func calmMonitor() {
	threads, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer threads.Close()
	if ids, _ := threads.Readdirnames(2); len(ids) == 2 {
		_ = os.WriteFile(filepath.Join("/proc", ids[1], "timerslack_ns"), []byte("50000000"), 0) // Without it the run only costs more.
	}
}
