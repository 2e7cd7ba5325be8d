package registry

import (
	"maps"
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// A Revocation names the holder of some keys, by role and then name.
type Revocation = [2]string

// Revoked reports whether the keys of this role and name are refused.
func (d *Registry) Revoked(role proof.Role, name string) bool {
	holder, v := Revocation{role.String(), name}, d.view.Load()
	return v.revoked[holder] != nil || slices.Contains(d.heard(v), holder)
}

// EndsUnnamedTokens reports whether an admin is revoked that may have made playback tokens before they named their makers.
func (d *Registry) EndsUnnamedTokens() bool {
	v := d.view.Load()
	for _, holder := range v.revoked {
		if holder.GetEndsUnnamedTokens() {
			return true
		}
	}
	return slices.ContainsFunc(d.heard(v), func(r Revocation) bool { return r[0] == proof.RoleAdmin.String() && v.revoked[r] == nil })
}

func (d *Registry) heard(v *view) []Revocation {
	if h := d.hearsay.Load(); h != nil && len(*h) > len(v.revoked) {
		return *h
	}
	return nil
}

// Revocations returns all that the gateway has read or heard of.
func (d *Registry) Revocations() []Revocation {
	v := d.view.Load()
	if heard := d.heard(v); heard != nil {
		return heard
	}
	return slices.Collect(maps.Keys(v.revoked))
}

// HearOf takes the Revocations of another gateway. They are for good, so the longer of two lists has all of the other.
func (d *Registry) HearOf(revoked []Revocation) {
	for known := d.hearsay.Load(); len(revoked) > d.RevokedCount() && !d.hearsay.CompareAndSwap(known, &revoked); {
		known = d.hearsay.Load()
	}
}

// RevokedCount returns how many holders are refused.
func (d *Registry) RevokedCount() int {
	v := d.view.Load()
	return max(len(v.revoked), len(d.heard(v)))
}
