package cores

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

// A meter takes samples. It finds the lag by sending itself a byte, which queues behind every socket that is ready.
// The runtime's own figure leaves out that queue, and lateness of a timer misses the goroutines' too.
type meter struct {
	in, out *os.File
	heard   chan struct{}
	at      time.Time
	cpu     time.Duration
}

func newMeter() (*meter, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("measure the load: %w", err)
	}
	m := &meter{in: in, out: out, heard: make(chan struct{}), at: time.Now(), cpu: cpuTime()}
	go m.listen()
	return m, nil
}

func (m *meter) listen() {
	defer m.in.Close()
	for b := make([]byte, 1); ; m.heard <- struct{}{} {
		if _, err := m.in.Read(b); err != nil {
			return
		}
	}
}

func (m *meter) close() { _ = m.out.Close() }

// sample covers the time since the last one.
func (m *meter) sample() sample {
	sent := time.Now()
	_, _ = m.out.Write([]byte{0}) // The pipe is open and empty.
	<-m.heard
	now, cpu := time.Now(), cpuTime()
	s := sample{span: now.Sub(m.at), cpu: cpu - m.cpu, lag: now.Sub(sent)}
	m.at, m.cpu = now, cpu
	return s
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
