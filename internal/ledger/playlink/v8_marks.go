package playlink

import "time"

// v8ReportsTake is how long the gateways of version 8 give each other to report their gaps, once a group is back.
const v8ReportsTake = time.Second

// A v8Peer is a gateway or a leader that sends no marks.
type v8Peer struct{ back, heard time.Time }

// hasReported is called whenever the peer is heard.
func (p *v8Peer) hasReported(now time.Time) bool {
	if now.Sub(p.heard) > timeout {
		p.back = now
	}
	p.heard = now
	return now.Sub(p.back) >= v8ReportsTake
}
