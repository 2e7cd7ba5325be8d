package gatelink

import (
	"context"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/rendezvous"
)

const pathReports, reportHedge = "/reports", 150 * time.Millisecond

// ReportEncoders is for the field of that name in an ingest.Server.
func (c *Client) ReportEncoders(ctx context.Context, reports *pb.EncoderReports) (*pb.AirStatuses, error) {
	return c.reports.Report(ctx, reports)
}

func (c *Client) reportURLs() (urls []string) {
	c.mu.Lock()
	ranked := slices.Clone(c.targets)
	c.mu.Unlock()
	rendezvous.Sort(ranked, c.ownRoute, func(t Target) rendezvous.Node { return rendezvous.NodeOf(t.Name) })
	for _, t := range ranked {
		urls = append(urls, t.forSender().Base+pathReports)
	}
	return urls
}
