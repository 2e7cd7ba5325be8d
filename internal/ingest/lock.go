package ingest

// A Lock is a mutex that may be held for seconds, as while a long upload is cut at its own pace, or a standby starts. Its capacity is 1.
type Lock chan struct{}

// Lock waits for it.
func (l Lock) Lock() { l <- struct{}{} }

// Unlock frees it.
func (l Lock) Unlock() { <-l }

// TryLock reports whether it was free.
func (l Lock) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}
