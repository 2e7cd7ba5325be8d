package registry

import (
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Holders returns the gateways among which this one keeps second copies. If all others are absent it returns those that
// are not revoked, so it is never taken for a network of one: they may come back, and list what only it had.
func (d *Registry) Holders(self string) []*v1.Gateway {
	present := d.Gateways()
	if slices.ContainsFunc(present, func(g *v1.Gateway) bool { return g.GetName() != self }) {
		return present
	}
	return slices.DeleteFunc(inOrder(d.view.Load().gateways), func(g *v1.Gateway) bool { return g.GetCell() != d.ownCell || d.Revoked(proof.RoleGateway, g.GetName()) })
}

// Rival returns the link address of another process that has taken over the name of this gateway, or "".
func (d *Registry) Rival(self string) string {
	if newest := d.view.Load().gateways[self].GetLinkAddress(); newest != d.address {
		return newest
	}
	return ""
}
