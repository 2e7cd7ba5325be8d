package work

import (
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A BanNotice is a Verdict that a gateway cannot file. It gives one to its workers, and each passes it to its other gateways.
//
// The gateway signs it, since the Verdict's own signatures prove no guilt. A referee signs the same receipt for a spot
// check, and for a damaged source on which honest runs differ.
type BanNotice struct {
	Verdict Verdict
	// Gateway certifies the key that has signed.
	Gateway proof.Certificate
	proof.Signed
}

// Tag implements proof.Statement.
func (*BanNotice) Tag() string { return "tombola/ban-notice/1" }

// Fields implements canon.Value.
func (m *BanNotice) Fields(c *canon.Codec) {
	m.Verdict.Fields(c)
	m.Gateway.Fields(c)
	c.Fixed(m.Signature[:])
}

// Authentic reports whether a gateway of this network has signed it.
func (m *BanNotice) Authentic(network proof.Key) bool {
	return m.Gateway.Role == proof.RoleRun && network.Signs(network, &m.Gateway) && m.Gateway.Key.Signs(network, m)
}
