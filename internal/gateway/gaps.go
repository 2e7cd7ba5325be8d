package gateway

// This file says why a segment became a gap, in words for its broadcaster.

// decidedElsewhere is the cause of a gap that the playlist had before this gateway offered anything.
const decidedElsewhere = "it did not reach a gateway that could list it within 6 s; check the encoder's uplink"

// gapCause explains a segment that the scheduler is done with, and that is a gap in all of its renditions or in some.
func (g *gateway) gapCause(t *transcoding, all, abandoned bool) string {
	switch {
	case abandoned:
		return "this gateway lost touch with the ledger or with the other gateways"
	case all && len(t.Outputs) > 0:
		return "its renditions were made, but the ledger or a second gateway did not take them within 6 s"
	}
	return g.fleet.Cause(t.posted())
}
