package pace

import "sync"

// A LongMutex is one that may be held across a call or a sleep. A simulated clock stands still while a sync.Mutex is awaited,
// so its holder would never wake. The zero value is unlocked.
type LongMutex struct {
	made  sync.Once
	token chan struct{}
}

// Lock waits for the mutex.
func (m *LongMutex) Lock() {
	m.made.Do(func() { m.token = make(chan struct{}, 1) })
	m.token <- struct{}{}
}

// Unlock gives it back.
func (m *LongMutex) Unlock() { <-m.token }
