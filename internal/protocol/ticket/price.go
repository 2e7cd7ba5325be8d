package ticket

// A Rate is a price for CPU time: a fifth of what the default ladder takes for two seconds of 720p30.
// Workers set theirs, and accounts a cap.
type Rate uint32

const (
	// DefaultRate is what a worker asks unless its operator says otherwise.
	DefaultRate Rate = 100
	// DefaultRateCap is the most that an account pays unless it says otherwise.
	DefaultRateCap Rate = 200
)
