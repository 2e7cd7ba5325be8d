package recorder

import "github.com/tombola-live/tombola/internal/recording"

// HasLease lets a test spare a recorder the work of signing a head that MayShow would refuse.
func (r *Recorder) HasLease(channel recording.Channel) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.channels[channel] != nil && r.channels[channel].lease.isValid()
}
