package manage

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// askTimeout is how long a gateway has to answer for itself.
const askTimeout = 2 * time.Second

// Health is what the gateways say of a channel.
type Health struct {
	Channel   string            `json:"channel"`
	State     string            `json:"state" enum:"idle,live,suspended,unknown"`
	Broadcast uint64            `json:"broadcast"`
	Gateway   string            `json:"gateway,omitempty" doc:"The one that had its newest segment."`
	Feed      *vitals.Feed      `json:"feed,omitempty" doc:"Its last minute at that gateway. Absent if no segment came."`
	Encoders  []vitals.Encoder  `json:"encoders,omitempty" doc:"The one on air and the standbys, if they send by RTMP or SRT."`
	Restreams []vitals.Restream `json:"restreams,omitempty"`
	Troubles  []Trouble         `json:"troubles" doc:"The causes of its gaps and refusals in the last 10 minutes, newest first."`
	Incidents []Incident        `json:"incidents" doc:"Its slow and incomplete segments of the last day, newest first, and up to 64 from each gateway."`
	Frames    *vitals.Frames    `json:"frames,omitempty" doc:"Summed over the gateways that cut its stream. Absent if none has in 10 minutes."`
	Drops     []Drop            `json:"dropped" doc:"All that came and does not reach viewers, but for gaps, by cause and newest first."`
	Silent    []string          `json:"silent_gateways,omitempty" doc:"Those that did not answer, so what they know is missing."`
}

// A Trouble is a cause of gaps or refusals at one gateway.
type Trouble struct {
	Gateway string `json:"gateway"`
	vitals.Trouble
}

// A Drop is what one gateway has dropped for one cause.
type Drop struct {
	Gateway string `json:"gateway"`
	vitals.Drop
}

// An Incident is a slow or incomplete segment at one gateway.
type Incident struct {
	Gateway string `json:"gateway"`
	vitals.Incident
}

// Health asks every gateway at once. It needs the admin's key.
func (c Client) Health(ctx context.Context, gateways *vitals.Client, account, name string) (Health, error) {
	channel, listed, err := c.channel(ctx, account, name)
	if err != nil {
		return Health{}, err
	}
	h := AskHealth(ctx, gateways, gatewaysOf(channel.Cell, listed.Gateways), name)
	h.State, h.Broadcast = channel.State, channel.Broadcast
	return h, nil
}

// AskHealth returns the part of a channel's health that needs no ledger.
func AskHealth(ctx context.Context, gateways *vitals.Client, all []*pb.Gateway, name string) Health {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers := make([]*vitals.Channel, len(all))
	var asking sync.WaitGroup
	for i, g := range all {
		asking.Go(func() { answers[i], _ = gateways.AskChannel(ctx, g.LinkAddress, name) }) // Its absence says enough.
	}
	asking.Wait()

	h := Health{Channel: name, Troubles: []Trouble{}, Incidents: []Incident{}, Drops: []Drop{}}
	for i, answer := range answers {
		if answer == nil {
			h.Silent = append(h.Silent, all[i].Name)
			continue
		}
		if answer.Feed != nil && (h.Feed == nil || answer.Feed.AgeMs < h.Feed.AgeMs) {
			h.Gateway, h.Feed = all[i].Name, answer.Feed
		}
		if h.Encoders == nil {
			h.Encoders = answer.Encoders
		}
		if h.Restreams == nil {
			h.Restreams = answer.Restreams
		}
		for _, t := range answer.Troubles {
			h.Troubles = append(h.Troubles, Trouble{all[i].Name, t})
		}
		for _, incident := range answer.Incidents {
			h.Incidents = append(h.Incidents, Incident{all[i].Name, incident})
		}
		h.addFrames(all[i].Name, answer)
	}
	slices.SortStableFunc(h.Incidents, func(a, b Incident) int { return b.Time.Compare(a.Time) })
	slices.SortStableFunc(h.Troubles, func(a, b Trouble) int { return cmp.Compare(a.AgeMs, b.AgeMs) })
	slices.SortStableFunc(h.Drops, func(a, b Drop) int { return cmp.Compare(a.AgeMs, b.AgeMs) })
	return h
}

func (h *Health) addFrames(gateway string, answer *vitals.Channel) {
	for _, drop := range answer.Drops {
		h.Drops = append(h.Drops, Drop{gateway, drop})
	}
	if f := answer.Frames; f != nil {
		sum := cmp.Or(h.Frames, new(vitals.Frames))
		h.Frames = &vitals.Frames{
			VideoIn: sum.VideoIn + f.VideoIn, VideoOut: sum.VideoOut + f.VideoOut,
			AudioIn: sum.AudioIn + f.AudioIn, AudioOut: sum.AudioOut + f.AudioOut,
		}
	}
}
