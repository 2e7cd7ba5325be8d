package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// Settings holds the flags that `channel create` and `channel set` share. One that was not given is nil.
type Settings struct {
	CheckPercent    *uint32 `help:"The share of jobs that run again under another operator, from 5, which is the default, to 100." placeholder:"N"`
	SourceRendition *bool   `help:"Also list the source itself, from the next broadcast." negatable:""`
	AudioRendition  *bool   `help:"Also list the sound alone, from the next broadcast." negatable:""`
	Priority        *int32  `help:"When capacity is short, channels of a lower priority step down first. The default is 0." placeholder:"N"`
}

func (s Settings) record() *tombolav1.ChannelSettings {
	return &tombolav1.ChannelSettings{
		CheckPercent:    s.CheckPercent,
		SourceRendition: s.SourceRendition,
		AudioRendition:  s.AudioRendition,
		Priority:        s.Priority,
	}
}

// A settingsResult holds the settings in force, with their defaults.
type settingsResult struct {
	CheckPercent    uint32 `json:"check_percent"`
	SourceRendition bool   `json:"source_rendition"`
	AudioRendition  bool   `json:"audio_rendition"`
	Priority        int32  `json:"priority"`
}

func describeSettings(s *tombolav1.ChannelSettings) settingsResult {
	return settingsResult{
		CheckPercent:    cmp.Or(s.GetCheckPercent(), money.LeastCheckPercent),
		SourceRendition: s.GetSourceRendition(),
		AudioRendition:  s.GetAudioRendition(),
		Priority:        s.GetPriority(),
	}
}

func (r settingsResult) Print(w io.Writer) {
	lines(w,
		"Checked", fmt.Sprintf("%d%% of jobs", r.CheckPercent),
		"Source rendition", r.SourceRendition,
		"Audio rendition", r.AudioRendition,
		"Priority", r.Priority,
	)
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
