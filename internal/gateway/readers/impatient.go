package readers

import (
	"sync"
	"time"
)

const (
	// An address counts as impatient for this long after it hung up or was refused.
	impatientFor = time.Minute
	// At least this many are remembered.
	mostImpatient = 16 << 10
)

// An impatience has the addresses that hung up on a connection by TLS while it waited for CPU.
// They will dial again, and each handshake costs what several segments do, before it shows whose viewer it is for.
type impatience struct {
	mu sync.Mutex
	// noted has two generations, the newer first.
	noted [2]map[string]time.Time
}

func (m *impatience) note(origin string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.noted[0] == nil || len(m.noted[0]) >= mostImpatient {
		m.noted = [2]map[string]time.Time{{}, m.noted[0]}
	}
	m.noted[0][origin] = time.Now()
}

func (m *impatience) has(origin string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.noted[0][origin]) < impatientFor || time.Since(m.noted[1][origin]) < impatientFor
}
