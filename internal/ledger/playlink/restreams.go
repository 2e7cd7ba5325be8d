package playlink

import (
	"context"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
)

// LeaseRestreams gives each lease to its group's leader, and returns the answers that come in time.
func (c *Client) LeaseRestreams(ctx context.Context, leases []*pb.RestreamLease) []*pb.RestreamLease {
	byGroup := map[*remote][]*pb.RestreamLease{}
	for _, lease := range leases {
		g := c.group(lease.Channel)
		byGroup[g] = append(byGroup[g], lease)
	}
	answers, asked := make(chan *pb.AirStatuses, len(byGroup)+len(leases)/maxReports), 0
	for g, ofGroup := range byGroup {
		if leader := g.following.Load(); leader != nil {
			for part := range slices.Chunk(ofGroup, maxReports) {
				defer c.sendReports(g, leader.conn, &pb.EncoderReports{Restreams: part}, answers)()
				asked++
			}
		}
	}
	answered, _ := gatherStatuses(ctx, answers, asked) // The next call follows soon.
	return answered.Restreams
}
