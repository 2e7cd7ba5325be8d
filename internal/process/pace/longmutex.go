package pace

import "sync"

// A LongMutex is one that may be held across a call or a sleep. A simulated clock stands still while a sync.Mutex is awaited,
// so its holder would never wake. The zero value is unlocked.
type LongMutex struct {
	made  sync.Once
	token chan struct{}
}

// Lock waits for the mutex.
func (m *LongMutex) Lock() { m.slot() <- struct{}{} }

// TryLock reports whether it took the mutex without waiting.
func (m *LongMutex) TryLock() bool {
	select {
	case m.slot() <- struct{}{}:
		return true
	default:
		return false
	}
}

func (m *LongMutex) slot() chan struct{} {
	m.made.Do(func() { m.token = make(chan struct{}, 1) })
	return m.token
}

// Unlock gives it back.
func (m *LongMutex) Unlock() { <-m.token }
