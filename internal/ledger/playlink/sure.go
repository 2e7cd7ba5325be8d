package playlink

import (
	"context"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
)

// sureEvery is how often a claim that is in doubt is looked at. That is rare, and a segment waits for it.
const sureEvery = 2 * time.Millisecond

// AwaitSure reports whether the claim is Sure, or has become so by a deadline.
func (cl *Claim) AwaitSure(ctx context.Context, deadline time.Time) bool {
	for !cl.sureOnceAnswered() {
		select {
		case <-time.After(sureEvery):
		case <-cl.lost:
			return false
		case <-ctx.Done():
			return false
		}
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// sureOnceAnswered waits for an answer that is being given to the leader, which may rest on what was so before this call.
func (cl *Claim) sureOnceAnswered() bool {
	cl.group.claimsMu.Lock()
	defer cl.group.claimsMu.Unlock()
	return cl.Sure()
}

// Lapsed reports whether the leader may have taken this gateway for gone, since it last granted the position.
func (cl *Claim) Lapsed() bool {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	return !cl.group.heardSince(cl.asked, time.Now())
}

// Sole reports whether outputs of this segment cannot have failed a check at another gateway. Its publisher's word is not enough for that.
func (cl *Claim) Sole() bool {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	return cl.sole && cl.held()
}

// held needs cl.mu, as does open.
func (cl *Claim) held() bool { return cl.alone && cl.group.heardSince(cl.asked, time.Now()) }

func (cl *Claim) open() *pb.Command {
	cmd := cl.client.command(cl.header.Channel, cl.ended)
	cmd.Op = &pb.Command_Open{Open: &pb.Open{Segment: cl.whole, Sole: cl.sole && cl.held()}}
	return cmd
}
