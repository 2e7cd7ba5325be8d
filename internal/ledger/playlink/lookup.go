package playlink

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// LookUp says whether the source with this digest has been opened at a header's position, and how it was decided. It takes no position.
// The error is playview.ErrConflict if another source has been.
func (c *Client) LookUp(ctx context.Context, h *proof.Header, digest proof.Hash) (Opened, error) {
	result, err := c.call(ctx, &pb.Command{Channel: h.Channel, Op: &pb.Command_LookUp{LookUp: &pb.LookUp{Position: uint64(h.Position), Digest: digest[:]}}})
	return Opened{result.Entry, result.Reopened}, err
}
