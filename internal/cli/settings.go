package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/media/slate"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// Settings holds the flags that `channel create` and `channel set` share. One that was not given is nil.
type Settings struct {
	CheckPercent     *uint32       `help:"The share of jobs that run again under another operator, from 5 to 100. The default is 5, or 100 with low latency." placeholder:"N"`
	SourceRendition  *bool         `help:"Also list the source itself, from the next broadcast." negatable:""`
	AudioRendition   *bool         `help:"Also list the sound alone, from the next broadcast." negatable:""`
	LowLatency       *bool         `help:"Also list each segment in parts, while it is made. Turning it on checks every job, at twice the price, unless you give --check-percent." negatable:""`
	OnDemand         *bool         `help:"Make a rung only while it is watched or recorded, and the lowest always. The default is the account's." negatable:""`
	ReconnectWindowS *uint32       `name:"reconnect-window-s" help:"Keep the playlist open for this many seconds after the encoder has left, up to 1800. The default is 0." placeholder:"SECONDS"`
	Slate            *bool         `help:"Show a still picture during the reconnect window." negatable:""`
	SlatePicture     *slatePicture `help:"A PNG or a JPEG for that, or 'default'." placeholder:"FILE"`
	MetadataTrack    *bool         `help:"Declare a track of ID3 in every segment, for players that look for it only at their start." negatable:""`
	RecordingSettings
	Meta *meta `help:"Your own strings, as a JSON object of up to 1,024 bytes. It replaces all that the channel had." placeholder:"JSON"`

	PlaybackPolicy *manage.PlaybackPolicy `help:"public, the default, or signed: viewers then need a playback token. Workers still see the video." enum:"public,signed" placeholder:"POLICY"`
	AllowedOrigins *allowedOrigins        `help:"The only sites whose pages may play it, such as https://example.com,https://*.example.com. The default is 'any'." placeholder:"ORIGINS"`
	Limits
}

// Limits holds the flags by which staff bind an owner.
type Limits struct {
	Priority     *int32  `help:"When capacity is short, channels of a lower priority step down first. The default is 0." placeholder:"N"`
	MaxPixels    *pixels `help:"Refuse a source with more pixels, such as 1920x1080. 0, the default, is no cap." placeholder:"WxH"`
	MaxFrameRate *uint32 `help:"Refuse a source with more frames a second. 0, the default, is no cap." placeholder:"N"`
	MaxKbps      *uint32 `help:"Refuse a source with more kbit/s of video and sound. 0, the default, is no cap." placeholder:"N"`
}

func (s Settings) record() *tombolav1.ChannelSettings {
	return &tombolav1.ChannelSettings{
		CheckPercent:     s.CheckPercent,
		SourceRendition:  s.SourceRendition,
		AudioRendition:   s.AudioRendition,
		LowLatency:       s.LowLatency,
		OnDemand:         s.OnDemand,
		ReconnectWindowS: s.ReconnectWindowS,
		Slate:            s.Slate,
		SlatePicture:     s.SlatePicture.keyframe(),
		MetadataTrack:    s.MetadataTrack,
		AllowedOrigins:   (*string)(s.AllowedOrigins),
		Private:          s.PlaybackPolicy.Private(),
		Priority:         s.Priority,
		MaxPixels:        (*uint32)(s.MaxPixels),
		MaxFrameRate:     s.MaxFrameRate,
		MaxKbps:          s.MaxKbps,
		Recording:        s.change().Record(),
		Meta:             (*manage.Meta)(s.Meta).Record(),
	}
}

func printSettings(w io.Writer, r manage.Channel) {
	lines(w,
		"Playback policy", r.PlaybackPolicy,
		"Playback ID", r.PlaybackID,
		"Checked", fmt.Sprintf("%d%% of jobs", r.CheckPercent),
		"Source rendition", r.SourceRendition,
		"Audio rendition", r.AudioRendition,
		"Low latency", r.LowLatency,
		"On demand", r.OnDemand,
		"Reconnect window", fmt.Sprintf("%d s", r.ReconnectWindowS),
		"Slate", fmt.Sprintf("%t, with the %s picture", r.Slate, r.SlatePicture),
		"Metadata track", r.MetadataTrack,
		"Recording", describeRecordingSettings(r.Recording),
		"Priority", r.Priority,
		"Most pixels", orNoCap(r.MaxPixels),
		"Most frames a second", orNoCap(r.MaxFrameRate),
		"Most kbit/s", orNoCap(r.MaxKbps),
	)
	if len(r.Meta) > 0 {
		lines(w, "Meta", r.Meta)
	}
}

func orNoCap(most uint32) any {
	if most == 0 {
		return "no cap"
	}
	return most
}

type meta manage.Meta

func (m *meta) UnmarshalText(text []byte) error {
	if json.Unmarshal(text, (*manage.Meta)(m)) != nil {
		return errors.New(`write a JSON object of strings, such as '{"title": "The news"}'`)
	}
	return nil
}

// A slatePicture is the keyframe that is made of an image file. It is empty for the default.
type slatePicture struct{ encoded []byte }

func (p *slatePicture) UnmarshalText(path []byte) error {
	if p.encoded = []byte{}; string(path) == "default" {
		return nil
	}
	file, err := os.ReadFile(string(path))
	if err == nil {
		p.encoded, err = slate.Encode(file, money.MaxSlatePictureBytes)
	}
	return err
}

func (p *slatePicture) keyframe() []byte {
	if p == nil {
		return nil
	}
	return p.encoded
}

// pixels is a number, or a width and a height.
type pixels uint32

func (p *pixels) UnmarshalText(text []byte) error {
	first, second, two := strings.Cut(string(text), "x")
	if !two {
		second = "1"
	}
	width, errWidth := strconv.ParseUint(first, 10, 32)
	height, errHeight := strconv.ParseUint(second, 10, 32)
	switch count := width * height; {
	case errWidth != nil || errHeight != nil || count > math.MaxUint32:
		return fmt.Errorf("%q is no size; write one such as 1920x1080, a number of pixels, or 0 for no cap", text)
	case !two && count > 0 && count <= validate.MaxSide:
		return fmt.Errorf("%d looks like one side; write both, such as 1920x1080", count)
	default:
		*p = pixels(count)
		return nil
	}
}

type channelSet struct {
	Name name `arg:"" help:"The channel."`
	Settings
	Owned
}

func (c channelSet) Run(ctx context.Context, w io.Writer) error {
	if c.Settings == (Settings{}) {
		return misuse("name a setting to change, such as --check-percent 100; add --help for all of them")
	}
	return c.update(ctx, w, &tombolav1.UpdateChannelRequest{Name: string(c.Name), Settings: c.record()})
}
