package registry

import "bytes"

// OwnerReplaced reports whether staff have given a channel's account another owner since the channel was created.
// Its certificate still names the old key, which may have been stolen.
func (d *Registry) OwnerReplaced(c *Channel) bool {
	account := d.view.Load().accounts[c.Account]
	return len(account.GetFormerOwners()) > 0 && !bytes.Equal(account.GetOwner(), c.Certificate.Broadcaster[:])
}
