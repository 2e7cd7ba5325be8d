package enrolment

import (
	"context"
	"log/slog"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
)

// leaveTimeout outlasts an election.
const leaveTimeout = 5 * time.Second

// joinGrace lets a ledger that is up answer a node that was stopped as it started.
const joinGrace = 3 * time.Second

// Joining returns the context for a node's calls to join. If the node is one that leaves, they go on for a moment after ctx ends.
// The ledger may have taken a call that was given up, and would then list a node that never leaves.
func Joining(ctx context.Context, leaves bool) (context.Context, context.CancelFunc) {
	if !leaves || ctx.Err() != nil {
		return context.WithCancel(ctx)
	}
	joining, cancel := context.WithCancel(context.WithoutCancel(ctx))
	release := context.AfterFunc(ctx, func() { time.AfterFunc(joinGrace, cancel) })
	return joining, func() { release(); cancel() }
}

// Leave tells the ledger that a node which has stopped is not expected back. run is a gateway's incarnation.
// A failure only leaves the node listed as down.
func Leave(ledger *client.Client, run []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	if _, err := ledger.Enrolment.Leave(ctx, &pb.LeaveRequest{Run: run}); err != nil {
		slog.Warn("the ledger was not told that this node has left, so it will show as down; `tombola network forget` or `tombola worker retire` ends that", "error", err)
		return
	}
	slog.Info("this node has left the network")
}
