package playlink

import (
	"context"
	"errors"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft"
)

const commitTimeout, commitPoll = 2 * time.Second, 10 * time.Millisecond

// Report returns once the subject's group has applied a report. It fails on a node that does not lead that group.
func (s *Server) Report(ctx context.Context, subject string, report outbox.Report) error {
	g := s.groups[groupOf(subject, len(s.groups))]
	if status := s.node.Status(g.id); leadingTerm(status) == 0 {
		return &raft.NotLeaderError{Leader: status.Leader}
	}
	g.proposer.submit(caller{}, &pb.Command{Channel: subject, Op: &pb.Command_Report{Report: report.Proto()}})
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for pace.Sleep(ctx, commitPoll) {
		g.mu.Lock()
		applied := g.machine.Reported(subject, report)
		g.mu.Unlock()
		if applied {
			return nil
		}
	}
	return errors.New("the playlist group has not committed the event")
}
