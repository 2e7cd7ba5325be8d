package ticket

import "github.com/tombola-live/tombola/proof"

// A Rate is a price for two seconds of 360p. Workers set theirs, and accounts a cap.
type Rate uint32

const (
	// DefaultRate is what a worker asks unless its operator says otherwise.
	DefaultRate Rate = 100
	// DefaultRateCap is the most that an account pays unless it says otherwise.
	DefaultRateCap Rate = 200
)

// Price scales the rate by a job's height and duration. It is at least 1.
func (r Rate) Price(profile proof.Profile, durationMs uint32) Amount {
	// 32 bits of rate, 16 of height and 12 of duration cannot overflow.
	work := Amount(profile.Height) * Amount(min(durationMs, proof.MaxDurationMs))
	return max(1, Amount(r)*work/(360*2000))
}
