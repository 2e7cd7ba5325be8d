package playlink

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// LookUp says whether the source with this digest has been opened at a header's position, and how it was decided. It takes no position.
// The error is playview.ErrConflict if another source has been.
func (c *Client) LookUp(ctx context.Context, h *proof.Header, digest proof.Hash) (Opened, error) {
	result, err := c.call(ctx, &pb.Command{Channel: h.Channel, Op: &pb.Command_LookUp{LookUp: &pb.LookUp{Position: uint64(h.Position), Digest: digest[:]}}})
	return Opened{Entry: result.Entry, Reopened: result.Reopened}, err
}

// An Outcome is what became of a claim's position.
type Outcome struct {
	// Entry is nil unless the position was decided for the claim's source, and is still in the playlist.
	Entry *playview.Entry
	// ListedHere says that a listing by this gateway stands, whether or not the playlist still has it. It is false before version 8.
	ListedHere bool
	// Waiting says that an outage may yet take it away unseen.
	Waiting bool
}

// Outcome follows Decide, even long after Close. The error is playview.ErrConflict if another source has the position.
func (cl *Claim) Outcome(ctx context.Context) (Outcome, error) {
	cl.mu.Lock()
	lookUp := &pb.LookUp{Position: cl.whole.Position, Digest: cl.whole.Digest}
	cl.mu.Unlock()
	result, err := cl.client.call(ctx, &pb.Command{Channel: cl.header.Channel, Op: &pb.Command_LookUp{LookUp: lookUp}})
	return Outcome{result.Entry, result.Lister == cl.client.clock, result.Visibility == playlist.Waiting}, err
}

// Shown reports whether the answer to Decide said that viewers can have its entry.
func (cl *Claim) Shown() bool { return cl.shown.Load() }
