package registry

import "github.com/tombola-live/tombola/internal/ledger/money"

// SenderTerms returns a channel's, as the copy has them.
func (d *Registry) SenderTerms(c *Channel) money.SenderTerms {
	account := d.view.Load().accounts[c.Account]
	return money.SenderTerms{
		CreationID: c.CreationID, Ends: c.ends + account.GetEnds(), StreamKeyHash: c.StreamKeyHash[:], Owner: account.GetOwner(), Recording: c.Settings.GetRecording(),
	}
}
