package manage

import (
	"context"
	"math"
	"math/rand/v2"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// PostMetadata returns once the text is sure to be listed, if the channel's encoder goes on.
func (c Client) PostMetadata(ctx context.Context, channel, text string) error {
	_, err := c.PostCue(ctx, &pb.PostCueRequest{Channel: channel, Id: rand.Uint64() | 1, Cue: &pb.PostCueRequest_Metadata{Metadata: text}})
	return err
}

// An AdBreak is one that has been posted.
type AdBreak struct {
	EventID uint32 `json:"splice_event_id" doc:"As in the SCTE-35 of its start and its end."`
}

// PostAdBreak has a break start with the channel's next segment.
func (c Client) PostAdBreak(ctx context.Context, channel string, seconds float64) (AdBreak, error) {
	id, ms := rand.Uint64()|1, uint32(min(max(math.Round(1000*seconds), 0), math.MaxUint32))
	_, err := c.PostCue(ctx, &pb.PostCueRequest{Channel: channel, Id: id, Cue: &pb.PostCueRequest_AdBreakMs{AdBreakMs: ms}})
	return AdBreak{uint32(id)}, err
}
