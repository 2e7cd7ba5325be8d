package playlink

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// Post returns once a channel's group has committed a cue, or with its refusal. It fails on a node that does not lead that group.
func (s *Server) Post(ctx context.Context, channel string, post *pb.Post) error {
	var refusal playview.Refusal
	err := s.commitIfOwed(ctx, &pb.Command{Channel: channel, Op: &pb.Command_Post{Post: post}}, func(m *playlist.Machine) bool {
		if refusal = 0; m.HasPost(channel, post.Id) {
			return false
		}
		refusal = m.PostRefusal(channel, post)
		return refusal == 0
	})
	if err == nil && refusal != 0 {
		return refusal
	}
	return err
}

// Cues returns those that were posted for the position. It reports false until the position is taken, and for a nil claim.
func (cl *Claim) Cues() (posted []proof.Cue, taken bool) {
	if cl == nil {
		return nil, false
	}
	if cues := cl.cues.Load(); cues != nil {
		return *cues, true
	}
	return nil, false
}
