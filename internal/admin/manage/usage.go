package manage

import (
	"cmp"
	"context"
	"math"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A UsageQuery selects channels, and the hours from From up to but not including To. Whatever is empty selects all.
type UsageQuery struct {
	Account, Channel string
	From             time.Time
	To               *time.Time
	Page
}

// Usage covers one page of channels, deleted ones included.
type Usage struct {
	Seconds  float64        `json:"seconds" doc:"The time that was listed with a rendition, over this page's channels. Gaps do not count."`
	Price    uint64         `json:"price" doc:"The price of those renditions."`
	Channels []ChannelUsage `json:"channels"`
	Next     string         `json:"next,omitempty" doc:"The after of the next page, if there is one."`
}

// ChannelUsage is one channel's part.
type ChannelUsage struct {
	Channel    string      `json:"channel"`
	Account    string      `json:"account"`
	Seconds    float64     `json:"seconds"`
	Price      uint64      `json:"price"`
	Hours      []HourUsage `json:"hours" doc:"Those with any usage, as far back as they are kept apart."`
	Incomplete bool        `json:"incomplete,omitempty" doc:"The period takes in only some of the hours that are kept as one sum, so the totals leave that sum out."`
}

// HourUsage is one hour's part.
type HourUsage struct {
	Hour    time.Time `json:"hour"`
	Seconds float64   `json:"seconds"`
	Price   uint64    `json:"price"`
}

// usageChannelsPerCall keeps each of the ledger's replies under 20 MB, though every channel has two months of hours.
const usageChannelsPerCall = 1000

// Usage reports what was listed.
func (c Client) Usage(ctx context.Context, q UsageQuery) (Usage, error) {
	if !q.From.Equal(q.From.Truncate(time.Hour)) || q.To != nil && (!q.To.Equal(q.To.Truncate(time.Hour)) || !q.To.After(q.From)) {
		return Usage{}, refuse(connect.CodeInvalidArgument, "from and to must be whole hours of UTC, such as 2027-01-05T09:00:00Z, and from must be the earlier")
	}
	usage, totalMs := Usage{Channels: []ChannelUsage{}, Next: q.After}, uint64(0)
	for left := cmp.Or(q.Limit, math.MaxUint32); left > 0; left -= min(left, usageChannelsPerCall) {
		listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: q.Account, Name: q.Channel, After: usage.Next, Limit: min(left, usageChannelsPerCall), Usage: true})
		if err != nil {
			return Usage{}, err
		}
		for i, channel := range listed.Channels {
			part, ms := q.sum(listed.Activities[i].Usage)
			part.Channel, part.Account = channel.Name, channel.Account
			usage.Channels, usage.Price, totalMs = append(usage.Channels, part), usage.Price+part.Price, totalMs+ms
		}
		if usage.Next = listed.Next; usage.Next == "" {
			break
		}
	}
	usage.Seconds = seconds(totalMs)
	return usage, nil
}

func (q UsageQuery) sum(hours []*pb.Activity_Usage) (sum ChannelUsage, ms uint64) {
	sum.Hours = []HourUsage{}
	for i, u := range hours {
		if u.Hour == 0 {
			// All that is known of this sum is that it comes before the next hour.
			end := hourOf(hours[i+1])
			if !q.From.IsZero() || q.To != nil && q.To.Before(end) {
				sum.Incomplete = q.From.Before(end)
				continue
			}
		} else if hour := hourOf(u); hour.Before(q.From) || q.To != nil && !hour.Before(*q.To) {
			continue
		} else {
			sum.Hours = append(sum.Hours, HourUsage{hour, seconds(u.Ms), u.Price})
		}
		ms, sum.Price = ms+u.Ms, sum.Price+u.Price
	}
	sum.Seconds = seconds(ms)
	return sum, ms
}

func hourOf(u *pb.Activity_Usage) time.Time { return time.Unix(int64(u.Hour)*3600, 0).UTC() }

func seconds(ms uint64) float64 { return float64(ms) / 1000 }
