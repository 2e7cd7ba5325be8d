package cluster

import "github.com/tombola-live/tombola/internal/ingest"

// BackupRTMPURL is RTMPURL for a backup encoder.
func (n *Node) BackupRTMPURL(streamKey string) string {
	return "rtmp://" + n.address(rtmpPort) + "/" + ingest.BackupApp + "/" + streamKey
}

// BackupSRTURL is SRTURL for a backup encoder.
func (n *Node) BackupSRTURL(streamKey string) string {
	return n.SRTURL(ingest.BackupApp + "/" + streamKey)
}
