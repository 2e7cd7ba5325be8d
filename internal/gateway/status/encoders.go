package status

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// encoders returns a channel's, wherever they are connected, or none if the ledger does not answer.
func (c *Channels) encoders(name string) (encoders []vitals.Encoder) {
	if c.AskEncoders == nil {
		return nil
	}
	answer, _ := c.AskEncoders(context.Background(), &pb.EncoderReports{Reports: []*pb.EncoderReport{{Channel: name}}})
	for _, status := range answer.GetStatuses() {
		for _, e := range status.Encoders {
			encoders = append(encoders, vitals.Encoder{
				Role: playlist.EncoderRole(e.Backup), OnAir: e.Broadcast == status.Broadcast && !status.Over,
				Protocol: e.Protocol, Remote: e.Remote, SilentMs: e.SilentMs,
			})
		}
	}
	return encoders
}
