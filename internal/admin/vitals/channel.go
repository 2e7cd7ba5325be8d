package vitals

import (
	"context"
	"net/http"
	"net/url"

	"github.com/tombola-live/tombola/proof"
)

const channelPath = "/vitals/1/channels/"

// A Channel is what one gateway has lately seen of a channel.
type Channel struct {
	// Feed is nil if no segment was decided here in the last minute.
	Feed *Feed `json:"feed,omitempty"`
	// Both have the newest first.
	Troubles  []Trouble  `json:"troubles,omitempty"`
	Incidents []Incident `json:"incidents,omitempty"`
	// Frames is nil unless a stream was cut into segments here in the last 10 minutes.
	Frames *Frames `json:"frames,omitempty"`
	Drops  []Drop  `json:"dropped,omitempty"`
	// Restreams and Encoders are the whole network's.
	Restreams []Restream `json:"restreams,omitempty"`
	Encoders  []Encoder  `json:"encoders,omitempty"`
}

// An Encoder is connected by RTMP or SRT, to the network or to a publisher.
type Encoder struct {
	Role     string `json:"role" enum:"primary,backup" doc:"By the URL that it uses."`
	OnAir    bool   `json:"on_air" doc:"Otherwise it is a standby."`
	Protocol string `json:"protocol" enum:"rtmp,srt,whip,push"`
	Remote   string `json:"remote" doc:"Its address."`
	SilentMs uint32 `json:"silent_ms" doc:"Since its last frame, in steps of 250."`
}

// Frames counts a channel's frames, from when its input last began after a pause of 10 minutes.
type Frames struct {
	VideoIn  int `json:"video_in"`
	VideoOut int `json:"video_out" doc:"Those that were cut into segments. The rest were dropped, or belong to the next segment."`
	AudioIn  int `json:"audio_in"`
	AudioOut int `json:"audio_out"`
}

// A Drop is all of one kind that a channel has lost for one cause.
type Drop struct {
	What  string `json:"what" enum:"video,audio,data,rendition"`
	Cause string `json:"cause"`
	Count int    `json:"count" doc:"Frames of video or audio, messages or packets of data, or segments of a rendition."`
	AgeMs int64  `json:"age_ms" doc:"Since the last was dropped."`
}

// A Feed describes a channel's segments of about the last minute.
type Feed struct {
	AgeMs      int64   `json:"age_ms" doc:"Since the last segment was decided."`
	Codecs     string  `json:"codecs" doc:"The source's, as RFC 6381 names them."`
	Width      int     `json:"width"`
	Height     int     `json:"height"`
	FrameRate  float64 `json:"frame_rate"`
	KeyframeMs int64   `json:"keyframe_interval_ms" doc:"Between the last two keyframes. 0 until two have come."`
	Kbps       int     `json:"kbps" doc:"The source's video and sound."`
	Level      string  `json:"level" doc:"How much of the ladder the last segment was given: whole, no-top or lowest-alone."`
	Segments   int     `json:"segments"`
	Gaps       int     `json:"gaps"`
	// Both leave gaps out, and are nil if there is nothing else.
	MedianWaitMs  *int64    `json:"median_wait_ms" doc:"From a segment's last byte to its listing."`
	LongestWaitMs *int64    `json:"longest_wait_ms"`
	StallMs       int64     `json:"stall_ms" doc:"The furthest that its segments fell behind real time on their way in, in the last 30 s. 0 if under a second."`
	Recent        []Segment `json:"recent" doc:"In order of position."`

	LowLatency *LowLatency `json:"low_latency,omitempty" doc:"Absent unless the channel has that setting."`
	OnDemand   *OnDemand   `json:"on_demand,omitempty" doc:"Absent unless the channel has that setting."`
}

// OnDemand says what that setting saves.
type OnDemand struct {
	Resting []string `json:"resting" doc:"The rungs that the last segment left out, because nobody watched or recorded them."`
}

// LowLatency says how far a feed gets what that setting asks for.
type LowLatency struct {
	InParts int      `json:"segments_in_parts"`
	Delays  []string `json:"delays" doc:"Why segments were shown only whole, or their parts late."`
}

// A Segment is one of a feed's.
type Segment struct {
	Position uint64 `json:"position"`
	AgeMs    int64  `json:"age_ms" doc:"Since its last byte came."`
	LateMs   int64  `json:"late_ms" doc:"How much longer than its duration it took to come, after the one before. It is negative while the sender catches up."`
	WaitMs   int64  `json:"wait_ms" doc:"From its last byte to its decision."`
	Kbps     int    `json:"kbps"`
	Gap      bool   `json:"gap"`
}

// WithChannels adds an answer about one channel, for admins.
func WithChannels(next http.Handler, read func(channel string) Channel) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("GET "+channelPath+"{name}", func(w http.ResponseWriter, r *http.Request) {
		answer(proof.RoleAdmin, "only an admin may read a channel's health", func() Channel { return read(r.PathValue("name")) })(w, r)
	})
	return mux
}

// AskChannel returns what the gateway with this link address knows of a channel.
func (c *Client) AskChannel(ctx context.Context, address, channel string) (*Channel, error) {
	return get[Channel](ctx, c, address, channelPath+url.PathEscape(channel))
}
