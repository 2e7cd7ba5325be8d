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
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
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
	answers, asked := make(chan *pb.AirStatuses, len(byGroup)+len(all.Reports)/maxReports), 0
	var leaderless error
	for g, reports := range byGroup {
		leader := g.following.Load()
		if leader == nil {
			leaderless = ErrUnavailable
			continue
		}
		for part := range slices.Chunk(reports, maxReports) {
			defer c.sendReports(g, leader.conn, &pb.EncoderReports{Reports: part}, answers)()
			asked++
		}
	}
	statuses, err := gatherStatuses(ctx, answers, asked)
	return statuses, cmp.Or(err, leaderless)
}

// sendReports has the answer sent to a channel with room for it, until forget is called.
func (c *Client) sendReports(g *remote, leader *transport.Conn, reports *pb.EncoderReports, answers chan *pb.AirStatuses) (forget func()) {
	id := c.lastReport.Add(1)
	c.reports.Store(id, answers)
	c.writeBatcher.send(leader, kindEncoders, &ref{g.index, id}, pbconv.Append(nil, reports))
	return func() { c.reports.Delete(id) }
}

func gatherStatuses(ctx context.Context, answers <-chan *pb.AirStatuses, asked int) (all *pb.AirStatuses, err error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	all = new(pb.AirStatuses)
	for range asked {
		select {
		case answer := <-answers:
			all.Statuses, all.Slates = append(all.Statuses, answer.Statuses...), append(all.Slates, answer.Slates...)
			all.Restreams = append(all.Restreams, answer.Restreams...)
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
		waiting.(chan *pb.AirStatuses) <- &answer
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
	statuses := &pb.AirStatuses{Statuses: g.roster.Take(time.Now(), g.machine, all.Reports)}
	statuses.Restreams = g.roster.LeaseRestreams(time.Now(), g.machine, all.Restreams)
	if all.SlateMaker != 0 {
		statuses.Slates = g.roster.SlateOrders(time.Now(), g.machine, all.SlateMaker)
	}
	g.mu.Unlock()
	answer, err := proto.Marshal(statuses)
	if err != nil {
		return err
	}
	return conn.Send(kindAirStatuses, &r, answer)
}

// lostHolder returns the clock of a gateway that is gone, and whose segment a standby's Start would have to wait behind, or 0.
// For a slate, it is not 0 if the channel's sender is gone.
func (g *hosted) lostHolder(cmd *pb.Command) uint64 {
	if cmd.GetAddSlate() != nil {
		return g.vouchForSlate(cmd)
	}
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
