package work

// IsEnding reports whether an attempt that has its whole source, and has finished that much of it, holds no more credit.
// A channel's next segment begins as its last ends, and is idle while its engine starts.
func IsEnding(finishedMs, durationMs uint32) bool {
	const endingMs = 500
	return finishedMs > 0 && finishedMs+endingMs >= durationMs
}
