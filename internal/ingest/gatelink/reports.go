package gatelink

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/reportlink"
	"github.com/tombola-live/tombola/internal/rendezvous"
)

const pathReports, reportHedge = "/reports", 150 * time.Millisecond

// ReportEncoders is for the field of that name in an ingest.Server.
func (c *Client) ReportEncoders(ctx context.Context, reports *pb.EncoderReports) (*pb.AirStatuses, error) {
	byLink := c.splitReports(reports)
	if len(byLink) == 0 && len(reports.Reports) > 0 {
		return nil, ingest.ErrUnavailable
	}
	type answer struct {
		statuses *pb.AirStatuses
		err      error
	}
	answers := make(chan answer, len(byLink))
	for link, part := range byLink {
		go func() {
			statuses, err := link.Report(ctx, part)
			answers <- answer{statuses, err}
		}()
	}
	all, err := new(pb.AirStatuses), error(nil)
	for range byLink {
		a := <-answers
		if err = errors.Join(err, a.err); a.statuses != nil {
			proto.Merge(all, a.statuses)
		}
	}
	return all, err
}

// splitReports gives each cell its channels'. One whose cell is unknown goes to all, since a gateway passes over those of other cells.
func (c *Client) splitReports(all *pb.EncoderReports) map[*reportlink.Client]*pb.EncoderReports {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.cells) == 1 {
		return map[*reportlink.Client]*pb.EncoderReports{c.reportLink(c.cells[0]): all}
	}
	byLink := map[*reportlink.Client]*pb.EncoderReports{}
	for _, report := range all.Reports {
		cells := c.cells
		if cell, known := c.cellOf(report.Channel); known {
			cells = []uint32{cell}
		}
		for _, cell := range cells {
			link := c.reportLink(cell)
			if byLink[link] == nil {
				byLink[link] = new(pb.EncoderReports)
			}
			byLink[link].Reports = append(byLink[link].Reports, report)
		}
	}
	return byLink
}

// reportLink needs the client's lock.
func (c *Client) reportLink(cell uint32) *reportlink.Client {
	if c.reports[cell] == nil {
		c.reports[cell] = &reportlink.Client{HTTP: c.http, URLs: func() []string { return c.reportURLs(cell) }, Hedge: reportHedge}
	}
	return c.reports[cell]
}

func (c *Client) reportURLs(cell uint32) (urls []string) {
	c.mu.Lock()
	ranked := c.targetsIn(cell)
	c.mu.Unlock()
	rendezvous.Sort(ranked, c.ownRoute, func(t Target) rendezvous.Node { return rendezvous.NodeOf(t.Name) })
	for _, t := range ranked {
		urls = append(urls, t.forSender().Base+pathReports)
	}
	return urls
}
