package money

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/restream"
	"github.com/tombola-live/tombola/internal/version"
)

// maxRestreamBytes is for one account. Nothing else that an owner can put in all of its channels' records is as large as their URLs.
const maxRestreamBytes = 64 << 20

func restreamBytes(restreams ...*pb.Restream) (bytes int) {
	for _, r := range restreams {
		bytes += len(r.SealedUrl) + len(r.Server)
	}
	return bytes
}

// changeRestreams applies a request to the restreams of a channel's new record. A deleted channel keeps none.
func (s *catalog) changeRestreams(c *pb.Channel, r *pb.UpdateChannelRequest) error {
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
		if s.since(version.V9) && s.accounts[c.Account].restreamBytes+restreamBytes(added) > maxRestreamBytes {
			return Refuse(Full, "the restreams of account %q have their limit of %d MB of URLs; remove some first", c.Account, maxRestreamBytes>>20)
		}
		c.Restreams = append(c.Restreams, added)
	}
	if r.Delete {
		c.Restreams = nil
	}
	return nil
}
