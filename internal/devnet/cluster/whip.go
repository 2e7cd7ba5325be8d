package cluster

import "github.com/tombola-live/tombola/internal/ingest/whip"

// WHIPURL is where a sender posts its offer to this node, or "" if it takes none.
func (n *Node) WHIPURL() string {
	if !n.WHIP {
		return ""
	}
	return n.URL() + whip.Path
}

// CameraURL is the page that goes live there from a camera, or "".
func (n *Node) CameraURL(streamKey string) string {
	if n.WHIPURL() == "" {
		return ""
	}
	return n.URL() + "/camera/#" + streamKey
}
