package playlink

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/transport"
)

// This file carries reports of encoders to the leaders' rosters. Nothing is logged, and nothing is sent twice, since the next report follows soon.

const (
	// maxReports fit in one frame.
	maxReports = 2048
	// reportTimeout is how long a silent leader may hold up the other groups' answers.
	reportTimeout = 500 * time.Millisecond
)

// ReportEncoders gives each report to its group's leader, and returns the answers that come in time.
// If any does not, it returns ErrUnavailable with the rest.
func (c *Client) ReportEncoders(ctx context.Context, all *pb.EncoderReports) (*pb.AirStatuses, error) {
	byGroup := map[*remote][]*pb.EncoderReport{}
	for _, report := range all.Reports {
		g := c.group(report.Channel)
		byGroup[g] = append(byGroup[g], report)
	}
	answers, asked := make(chan []*pb.AirStatus, len(byGroup)+len(all.Reports)/maxReports), 0
	var leaderless error
	for g, reports := range byGroup {
		leader := g.following.Load()
		if leader == nil {
			leaderless = ErrUnavailable
			continue
		}
		for part := range slices.Chunk(reports, maxReports) {
			payload, err := proto.Marshal(&pb.EncoderReports{Reports: part})
			if err != nil {
				return nil, err
			}
			id := c.lastReport.Add(1)
			c.reports.Store(id, answers)
			defer c.reports.Delete(id)
			c.writeBatcher.send(leader.conn, kindEncoders, &ref{g.index, id}, payload)
			asked++
		}
	}
	statuses, err := gatherStatuses(ctx, answers, asked)
	return statuses, cmp.Or(err, leaderless)
}

func gatherStatuses(ctx context.Context, answers <-chan []*pb.AirStatus, asked int) (all *pb.AirStatuses, err error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	all = new(pb.AirStatuses)
	for range asked {
		select {
		case statuses := <-answers:
			all.Statuses = append(all.Statuses, statuses...)
		case <-ctx.Done():
			err = ErrUnavailable
		}
	}
	return all, err
}

func (c *Client) reportAnswered(id uint64, payload []byte) error {
	var answer pb.AirStatuses
	if err := proto.Unmarshal(payload, &answer); err != nil {
		return fmt.Errorf("the answer to a report of encoders: %w", err)
	}
	if waiting, found := c.reports.LoadAndDelete(id); found {
		waiting.(chan []*pb.AirStatus) <- answer.Statuses
	}
	return nil
}

// takeReports reads a frame's reports, and answers them if this node leads the group.
func (g *hosted) takeReports(conn *transport.Conn, r ref) error {
	payload, err := conn.Payload()
	if err != nil || leadingTerm(g.server.node.Status(g.id)) == 0 {
		return err
	}
	var all pb.EncoderReports
	if err := proto.Unmarshal(payload, &all); err != nil {
		return fmt.Errorf("a report of encoders: %w", err)
	}
	g.mu.Lock()
	statuses := g.roster.Take(time.Now(), g.machine, all.Reports)
	g.mu.Unlock()
	answer, err := proto.Marshal(&pb.AirStatuses{Statuses: statuses})
	if err != nil {
		return err
	}
	return conn.Send(kindAirStatuses, &r, answer)
}

// lostHolder returns the clock of a gateway that is gone, and whose segment a standby's Start would have to wait behind, or 0.
func (g *hosted) lostHolder(cmd *pb.Command) uint64 {
	if playlist.SwitchOf(cmd.GetStart().GetSender().GetSwitch()).Reason != playlist.Failover {
		return 0
	}
	g.mu.Lock()
	holder := g.machine.FirstHolder(cmd.Channel)
	g.mu.Unlock()
	if holder == 0 || !g.server.gone(holder) {
		return 0
	}
	return holder
}
