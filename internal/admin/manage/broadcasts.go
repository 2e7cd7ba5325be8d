package manage

import (
	"context"
	"strconv"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

const (
	// listedGaps keeps a page of a thousand troubled broadcasts to a few MB.
	listedGaps = 50
	// broadcastsPerRead is the ledger's largest page.
	broadcastsPerRead = 1000
)

// A PastBroadcast is one of a channel's last 30 days, or the one on air.
type PastBroadcast struct {
	Broadcast   uint64         `json:"broadcast" doc:"Its number, as in events."`
	StartedAt   time.Time      `json:"started_at"`
	EndedAt     time.Time      `json:"ended_at,omitzero" doc:"Absent while it is on air. For one that was lost, it is when its last segment came."`
	Reason      string         `json:"reason,omitempty" enum:"finished,stopped,replaced,lost" doc:"Why it ended, as in the event broadcast.ended."`
	Encoder     string         `json:"encoder" enum:"primary,backup"`
	Reconnects  uint32         `json:"reconnects" doc:"How often its encoder connected again within the reconnect window."`
	Format      *EncoderFormat `json:"format,omitempty" doc:"As measured over its first 30 s, or those after its last reconnect. Absent if no segment came."`
	GapSegments uint64         `json:"gap_segments" doc:"How many of its segments were gaps."`
	Gaps        []GapRun       `json:"gaps" doc:"The first 50 runs of those."`
	MoreGaps    bool           `json:"more_gaps,omitempty" doc:"It had over 500 runs, and gap_segments counts only those."`
	PeakViewers uint32         `json:"peak_viewers"`
}

// An EncoderFormat describes a broadcast's source.
type EncoderFormat struct {
	Codecs     string  `json:"codecs" doc:"As RFC 6381 names them."`
	Width      uint32  `json:"width"`
	Height     uint32  `json:"height"`
	FrameRate  float64 `json:"frame_rate"`
	Kbps       uint32  `json:"kbps"`
	KeyframeMs uint32  `json:"keyframe_interval_ms" doc:"0 until two keyframes have come."`
}

// A GapRun is some gaps in a row.
type GapRun struct {
	Time     time.Time `json:"time" doc:"When the first was listed."`
	Position uint64    `json:"position"`
	Segments uint64    `json:"segments"`
}

// Broadcasts is one page of them, newest first.
type Broadcasts struct {
	Broadcasts []PastBroadcast `json:"broadcasts"`
	Next       string          `json:"next,omitempty" doc:"The after of the next page, if there is one."`
}

// Broadcasts lists a channel's. If an account is named, another's channel is not found.
func (c Client) Broadcasts(ctx context.Context, account, channel string, page Page) (result Broadcasts, err error) {
	result.Broadcasts = []PastBroadcast{}
	request := &pb.ListBroadcastsRequest{Account: account, Channel: channel, Limit: broadcastsPerRead}
	if page.After != "" {
		if request.Before, err = strconv.ParseUint(page.After, 10, 64); err != nil || request.Before == 0 {
			return result, refuse(connect.CodeInvalidArgument, "after must be a broadcast's number, such as the next of the page before")
		}
	}
	for {
		if page.Limit > 0 {
			request.Limit = min(page.Limit-uint32(len(result.Broadcasts)), broadcastsPerRead)
		}
		listed, err := c.History.ListBroadcasts(ctx, request)
		if err != nil {
			return result, err
		}
		for i, record := range listed.Broadcasts {
			result.Broadcasts = append(result.Broadcasts, describeBroadcast(record, listed.Reconnects[i]))
		}
		if request.Before = listed.Next; listed.Next == 0 {
			return result, nil
		} else if len(result.Broadcasts) == int(page.Limit) {
			result.Next = strconv.FormatUint(listed.Next, 10)
			return result, nil
		}
	}
}

func describeBroadcast(r *pb.BroadcastRecord, reconnects uint32) PastBroadcast {
	b := PastBroadcast{
		Broadcast: r.Number, StartedAt: time.UnixMilli(r.Start.GetUnixMs()).UTC(), Reason: r.State.GetEndReason(), Encoder: playlist.EncoderRole(r.Start.GetBackup()),
		Reconnects: reconnects, Gaps: []GapRun{}, MoreGaps: r.MoreGaps, PeakViewers: r.PeakViewers,
	}
	if b.Reason != "" {
		b.EndedAt = time.UnixMilli(max(r.State.HeardUnixMs, r.Start.GetUnixMs())).UTC()
	}
	if f := r.Format; f != nil {
		b.Format = &EncoderFormat{f.Codecs, f.Width, f.Height, f.FrameRate, f.Kbps, f.KeyframeIntervalMs}
	}
	for _, gap := range r.Gaps {
		if b.GapSegments += gap.Segments; len(b.Gaps) < listedGaps {
			b.Gaps = append(b.Gaps, GapRun{time.UnixMilli(gap.UnixMs).UTC(), gap.Position, gap.Segments})
		}
	}
	return b
}
