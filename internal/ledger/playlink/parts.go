package playlink

import (
	"context"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A PartOffer is the next part of a claim's segment. Its fields are those of a pb.AddPart.
type PartOffer struct {
	Part    playview.Part
	Input   playview.PartInput
	Checked bool
	// Price is of its renditions, from the segment's start to the part's end.
	Price uint64
	// Expires is when the part gets playview.ErrStale if the leader has not yet proposed it.
	Expires time.Time
}

// AddPart follows Take. After playview.ErrOtherParts, Committed says which parts the position has.
func (cl *Claim) AddPart(ctx context.Context, offer *PartOffer) error {
	seg := cl.client.aboutHeader(cl.header)
	seg.Discontinuity = cl.header.Discontinuity
	add := &pb.AddPart{
		Segment: seg, Part: offer.Part.Proto(), Input: offer.Input.Proto(), Checked: offer.Checked, Expires: cl.client.reading(offer.Expires).Ms,
		Price: offer.Price,
	}
	result, err := cl.client.call(ctx, &pb.Command{Channel: cl.header.Channel, Clock: cl.client.clock, Op: &pb.Command_AddPart{AddPart: add}})
	if known := cl.Committed().Parts; err == nil && len(known) == offer.Part.Index {
		result.Committed = playview.CommittedParts{Parts: append(known, offer.Part), Input: offer.Input}
	}
	cl.learn(result.Committed)
	return err
}

// Committed returns the position's parts, as far as the group's answers have told of them. Another gateway may have added some.
func (cl *Claim) Committed() playview.CommittedParts {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	return cl.committed
}

func (cl *Claim) learn(committed playview.CommittedParts) {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	if len(committed.Parts) > len(cl.committed.Parts) {
		cl.committed = committed
	}
}

// Withdraw says that renditions or parts of a position, which may have been shown, are wrong.
func (c *Client) Withdraw(ctx context.Context, channel string, position proof.Position, ids []playview.ResultID) error {
	withdraw := &pb.Withdraw{Position: uint64(position)}
	for i := range ids {
		withdraw.ResultIds = append(withdraw.ResultIds, ids[i][:])
	}
	_, err := c.call(ctx, &pb.Command{Channel: channel, Op: &pb.Command_Withdraw{Withdraw: withdraw}})
	return err
}

// ReadPart is a Read that blocks until a part is shown, or its position has been listed, or the broadcast has ended.
func (h *Relays) ReadPart(ctx context.Context, channel string, position proof.Position, index int) (*playview.View, error) {
	return h.readTo(ctx, channel, playview.Cursor{Position: position, Parts: uint8(min(index, proof.MaxParts) + 1)})
}
