package playlink

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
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

// Posted returns the cues that were posted for the position. It has none until the position is taken, and for a nil claim.
func (cl *Claim) Posted() playlist.PostedCues {
	if cl == nil || cl.posted.Load() == nil {
		return playlist.PostedCues{}
	}
	return *cl.posted.Load()
}
