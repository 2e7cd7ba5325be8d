package gateway

import (
	"context"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// reportEncoders passes those of this cell's channels on to the playlist groups, and adds to their answers what a standby must know of the engine.
func (g *gateway) reportEncoders(ctx context.Context, reports *pb.EncoderReports) (*pb.AirStatuses, error) {
	reports.Reports = slices.DeleteFunc(reports.Reports, func(r *pb.EncoderReport) bool { _, elsewhere := g.Registry.Elsewhere(r.Channel); return elsewhere })
	answer, err := g.Playlists.ReportEncoders(ctx, reports)
	for _, status := range answer.GetStatuses() {
		status.NeedsKeyframe = g.Network.Engine == engine.Builtin
	}
	return answer, err
}
