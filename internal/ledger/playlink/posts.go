package playlink

import (
	"context"
	"errors"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// Post returns once a channel's group has committed a cue, or with its refusal. It fails on a node that does not lead that group.
func (s *Server) Post(ctx context.Context, channel string, post *pb.Post) error {
	var refusal playview.Refusal
	// A post that would be refused is kept out of the log.
	result, err := s.commitIf(ctx, &pb.Command{Channel: channel, Op: &pb.Command_Post{Post: post}}, func(m *playlist.Machine) bool {
		if m.HasPost(channel, post.Id) {
			return false
		}
		refusal = m.PostRefusal(channel, post)
		return refusal == 0
	})
	if result != nil {
		refusal = result.Refusal
	}
	if refusal != 0 {
		return refusal
	}
	return err
}

// DueCues returns the group's last word on the position's cues. It has none until the position is taken, and for a nil claim.
func (cl *Claim) DueCues() playlist.DueCues {
	if cl == nil || cl.dueCues.Load() == nil {
		return playlist.DueCues{}
	}
	return *cl.dueCues.Load()
}

// OfferedCues are the fields of a pb.Decide that are about cues.
type OfferedCues struct {
	SealedItems    []uint64
	HoldsBackItems bool
	UnlistedItems  []*pb.Post
	Marks          []proof.BreakMark
}

// AddTo sets those fields.
func (c *OfferedCues) AddTo(decide *pb.Decide) {
	decide.SealedItems, decide.HoldsBackItems = c.SealedItems, c.HoldsBackItems
	decide.UnlistedItems, decide.Marks = c.UnlistedItems, pbconv.Slice(c.Marks, playview.MarkProto)
}

// PassOnCues tries every passOnEvery, for passOnFor. Metadata that is older is of little use.
const passOnEvery, passOnFor = 500 * time.Millisecond, time.Minute

// PassOnCues waits until a source's position is shown. If that is a gap, it gives the group the source's cues, for a later segment.
// It never decides a position, so another gateway may still list it.
func (c *Client) PassOnCues(source *proof.Source, told OfferedCues) {
	ctx, cancel := context.WithTimeout(context.Background(), passOnFor)
	defer cancel()
	digest := proof.Digest(c.network.Key, source)
	decide := &pb.Decide{Segment: &pb.Segment{Broadcast: source.Broadcast, Position: uint64(source.Position), Digest: digest[:], DurationMs: source.DurationMs}}
	told.AddTo(decide)
	for again := true; again; again = pace.Sleep(ctx, passOnEvery) && !c.stopped.Load() {
		view, err := c.Read(ctx, source.Channel, nil)
		if err != nil || view.Next() <= source.Position {
			continue
		}
		if entry := view.EntryAt(source.Position); entry == nil || !entry.Gap() {
			return
		}
		cmd := c.command(source.Channel, time.Now())
		cmd.Op = &pb.Command_Decide{Decide: decide}
		if _, err := c.call(ctx, cmd); !errors.Is(err, ErrUnavailable) {
			return
		}
	}
}
