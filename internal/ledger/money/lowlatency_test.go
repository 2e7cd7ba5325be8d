package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestTurningLowLatencyOnChecksEveryJobUnlessThatCallNamesARate(t *testing.T) {
	on, off := new(true), new(false)
	percent := func(p uint32) *uint32 { return &p }
	for name, c := range map[string]struct {
		// The first creates the channel, and the others change it.
		calls []*pb.ChannelSettings
		want  uint32
	}{
		"created with it":         {[]*pb.ChannelSettings{{LowLatency: on}}, 100},
		"created with a rate":     {[]*pb.ChannelSettings{{LowLatency: on, CheckPercent: percent(5)}}, 5},
		"created without it":      {[]*pb.ChannelSettings{{LowLatency: off}}, 0},
		"turned on":               {[]*pb.ChannelSettings{nil, {LowLatency: on}}, 100},
		"turned on with a rate":   {[]*pb.ChannelSettings{nil, {LowLatency: on, CheckPercent: percent(20)}}, 20},
		"turned on after a rate":  {[]*pb.ChannelSettings{{CheckPercent: percent(20)}, {LowLatency: on}}, 100},
		"on already":              {[]*pb.ChannelSettings{{LowLatency: on, CheckPercent: percent(5)}, {LowLatency: on}}, 5},
		"another setting changes": {[]*pb.ChannelSettings{{LowLatency: on, CheckPercent: percent(5)}, {OnDemand: on}}, 5},
		"back to the default":     {[]*pb.ChannelSettings{{LowLatency: on, CheckPercent: percent(5)}, {CheckPercent: percent(0)}}, 100},
		"turned off":              {[]*pb.ChannelSettings{{LowLatency: on}, {LowLatency: off}}, 100},
		"off, with the default":   {[]*pb.ChannelSettings{{LowLatency: on}, {LowLatency: off, CheckPercent: percent(0)}}, 0},
	} {
		w := newWorld(t, shortRules())
		channel := w.must(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("k"), Settings: c.calls[0]}).(*pb.Channel)
		for _, settings := range c.calls[1:] {
			channel = w.must(as("acme"), w.settingsUpdate(settings)).(*pb.Channel)
		}
		require.Equal(t, c.want, channel.Settings.GetCheckPercent(), name)
	}
}
