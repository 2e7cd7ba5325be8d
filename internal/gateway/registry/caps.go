package registry

import "github.com/tombola-live/tombola/internal/protocol/ticket"

// TopRateCap returns the most that any account pays, or 0 if there is none.
func (d *Registry) TopRateCap() (top ticket.Rate) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, account := range d.accounts {
		top = max(top, ticket.Rate(account.GetRateCap()))
	}
	return top
}
