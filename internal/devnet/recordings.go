package devnet

import (
	"context"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// The demo never ends, so no retention would bound its recordings.
const demoRecordingBytes, trimEvery = 500e6, 30 * time.Second

// boundDemoRecordings runs until ctx ends.
func boundDemoRecordings(ctx context.Context, c *cluster.Cluster) {
	for pace.Sleep(ctx, trimEvery) {
		if err := trimDemoRecordings(ctx, c); err != nil {
			slog.Debug("the demo's recordings were not trimmed", "error", err) // A user may have killed the recorders.
		}
	}
}

// trimDemoRecordings keeps the newest that fit. If the live one alone is too large, the demo goes on in a new one.
func trimDemoRecordings(ctx context.Context, c *cluster.Cluster) error {
	id, err := identity.Load(c.AdminKey())
	if err != nil {
		return err
	}
	admin := manage.New(c.Network, id)
	defer admin.Close()
	ctx, cancel := context.WithTimeout(ctx, trimEvery)
	defer cancel()
	listed, err := admin.Recordings(ctx, demoAccount, demoChannel, manage.Page{})
	var total uint64
	for _, r := range listed.Recordings {
		if total += r.Bytes; err == nil && total > demoRecordingBytes {
			_, err = admin.DeleteRecording(ctx, demoAccount, r.ID)
		}
	}
	return err
}
