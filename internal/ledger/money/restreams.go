package money

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/restream"
)

// changeRestreams applies a request to the restreams of a channel's new record. A deleted channel keeps none.
func changeRestreams(c *pb.Channel, r *pb.UpdateChannelRequest) error {
	index := func(id string) int {
		return slices.IndexFunc(c.Restreams, func(known *pb.Restream) bool { return known.Id == id })
	}
	if id := r.RemoveRestream; id != "" {
		i := index(id)
		if i < 0 {
			return Refuse(Unknown, "channel %q has no restream %.32q", c.Name, id)
		}
		c.Restreams = slices.Delete(c.Restreams, i, i+1)
	}
	if added := r.AddRestream; added != nil && index(added.Id) < 0 {
		if len(c.Restreams) >= restream.MaxPerChannel {
			return Refuse(Full, "channel %q has its limit of %d restreams; remove one first", c.Name, restream.MaxPerChannel)
		}
		c.Restreams = append(c.Restreams, added)
	}
	if r.Delete {
		c.Restreams = nil
	}
	return nil
}
