package manage

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Playback is what our own player has reported of a channel in the last 35 s. Each reports every 10 s.
type Playback struct {
	Reports        uint32  `json:"reports" doc:"How many reports this rests on. Of a large audience, they are a sample."`
	StartMs        uint64  `json:"start_ms" doc:"The mean wait for the first frame."`
	StalledPercent float64 `json:"stalled_percent" doc:"The share of the reports that had a stall."`
	StallMs        uint64  `json:"stall_ms" doc:"The mean time that those stood still."`
}

// DescribePlayback returns nil if no player has reported.
func DescribePlayback(q *pb.PlaybackQuality) *Playback {
	if q.GetReports() == 0 {
		return nil
	}
	return &Playback{
		Reports: q.Reports, StartMs: q.StartMs / uint64(max(q.Starts, 1)), StallMs: q.StallMs / uint64(max(q.Stalled, 1)),
		StalledPercent: math.Round(1000*float64(q.Stalled)/float64(q.Reports)) / 10,
	}
}

// A rank is a channel's place in a list by viewers. As a cursor, it is VIEWERS.NAME.
type rank struct {
	viewers uint32
	name    string
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(other.viewers, r.viewers), strings.Compare(r.name, other.name))
}

func parseRank(cursor string) (rank, error) {
	if cursor == "" {
		return rank{viewers: math.MaxUint32}, nil
	}
	number, name, _ := strings.Cut(cursor, ".")
	viewers, err := strconv.ParseUint(number, 10, 32)
	if err != nil || name == "" {
		return rank{}, refuse(connect.CodeInvalidArgument, "in a list by viewers, after must be the next of the page before")
	}
	return rank{uint32(viewers), name}, nil
}

func (l listedChannel) rank() rank { return rank{viewersOf(l.record, l.activity), l.record.Name} }

// ChannelsByViewers is Channels, with the most watched first. Only live channels have viewers, and the rest follow by name.
func (c Client) ChannelsByViewers(ctx context.Context, account, state string, page Page) (Channels, error) {
	after, err := parseRank(page.After)
	if err != nil {
		return Channels{}, err
	}
	var found []listedChannel
	rest, watched := &pb.ListChannelsRequest{Account: account, OnlyLive: state == "live", OnlySuspended: state == "suspended"}, map[string]bool{}
	if after.viewers == 0 {
		rest.After = after.name
	} else {
		found, err = c.firstChannels(ctx, &pb.ListChannelsRequest{Account: account, OnlyLive: true}, 0, func(l listedChannel) bool {
			watched[l.record.Name] = l.rank().viewers > 0
			return watched[l.record.Name] && l.isIn(state) && l.rank().compare(after) > 0
		})
		slices.SortFunc(found, func(a, b listedChannel) int { return a.rank().compare(b.rank()) })
	}
	if err == nil && (page.Limit == 0 || len(found) < page.needs()) {
		var unwatched []listedChannel
		unwatched, err = c.firstChannels(ctx, rest, max(page.needs()-len(found), 0), func(l listedChannel) bool {
			return l.isIn(state) && l.rank().viewers == 0 && !watched[l.record.Name]
		})
		found = append(found, unwatched...)
	}
	return c.pageOf(ctx, found, page, func(l listedChannel) string { return fmt.Sprintf("%d.%s", l.rank().viewers, l.record.Name) }), err
}

// viewersOf is 0 off air, though the last segments' counts stand for a while.
func viewersOf(c *pb.Channel, activity *pb.Activity) uint32 {
	if stateOf(c, activity) != "live" {
		return 0
	}
	return activity.GetAudience().GetViewers()
}
