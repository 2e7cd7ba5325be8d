package webhook_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/restream"
)

func TestAnEventHasTheAccountAndMetaOfNoOtherChannelOfItsName(t *testing.T) {
	own := &v1.ChannelLabels{Account: "acme", CreationId: 1, Meta: `{"user":"ann"}`}
	namesake := &v1.ChannelLabels{Account: "acme", CreationId: 2, Meta: `{"user":"bob"}`}
	others := &v1.ChannelLabels{Account: "beta", CreationId: 1, Meta: `{"user":"eve"}`}
	first := playview.Creation{Account: "acme", ID: 1}
	for name, c := range map[string]struct {
		of               playview.Creation
		registry, ledger *v1.ChannelLabels
		want             string
	}{
		"it has the name":                   {first, own, nil, "acme map[user:ann]"},
		"it is deleted":                     {first, nil, own, "acme map[user:ann]"},
		"the registry is behind":            {first, namesake, own, "acme map[user:ann]"},
		"it is deleted, and created again":  {first, namesake, namesake, "acme map[]"},
		"it is lost, and its name is taken": {first, others, others, "acme map[]"},
		"nobody can say":                    {first, nil, nil, "acme map[]"},
		"it is from before version 8":       {playview.Creation{}, own, own, "acme map[user:ann]"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, s := newGroup(t), serve(t, inTurn(200))
				g.creation, g.labels = c.of, []webhook.Labels{
					func(context.Context, string) *v1.ChannelLabels { return c.registry },
					func(context.Context, string) *v1.ChannelLabels { return c.ledger },
				}
				g.broadcast("news", "sg")
				ready := outbox.Report{Creation: c.of, Turn: outbox.RecordingReady}
				require.NoError(t, link{group: g}.Report(t.Context(), "news.000000010123456789abcdef", ready))
				events, _ := g.gateway(s.url)
				events.RestreamChanged("news", c.of, "tube", restream.Idle, "")

				got := map[string]string{}
				for _, r := range s.within(time.Minute) {
					got[r.event.Type] = fmt.Sprint(r.event.Account, " ", r.event.Meta)
				}
				require.Equal(t, map[string]string{
					"broadcast.started": c.want, "segment.gap": c.want, "broadcast.ended": c.want, "recording.ready": c.want, "restream.idle": c.want,
				}, got)
			})
		})
	}
}
