package manage

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/ingest/whip"
)

// BackupURLs are for a second encoder, which is on air only while the first is not.
type BackupURLs struct {
	BackupRTMPS        string `json:"backup_rtmps_url,omitempty" doc:"The backup URLs are for a second encoder, which goes on air when the first fails."`
	BackupEncryptedSRT string `json:"backup_srt_encrypted_url,omitempty"`
	BackupRTMP         string `json:"backup_rtmp_url,omitempty"`
	BackupSRT          string `json:"backup_srt_url,omitempty"`
	BackupWHIP         string `json:"backup_whip_url,omitempty"`
}

// backupURLs lead to the channel's second ingest process, so that no one process holds both encoders.
func backupURLs(at addresses, ingests []*pb.Ingest, channel *pb.Channel, key string) (urls BackupURLs) {
	if len(ingests) > 1 {
		at.preferIngests(slices.Concat(ingests[1:], ingests[:1]))
	}
	const app = ingest.BackupApp + "/"
	if at.rtmp != "" {
		urls.BackupRTMP = "rtmp://" + at.rtmp + "/" + app + key
	}
	if at.rtmps != "" {
		urls.BackupRTMPS = "rtmps://" + at.rtmps + "/" + app + key
	}
	if at.srt != "" {
		urls.BackupSRT, urls.BackupEncryptedSRT = srt.URL(at.srt, app+key), srt.EncryptedURL(at.srt, app+channel.Name, channel.SrtPassphrase)
	}
	if at.whip != "" {
		urls.BackupWHIP = at.whip + whip.BackupPath
	}
	return urls
}
