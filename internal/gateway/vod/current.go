package vod

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
)

var errNoVideoYet = viewers.RefuseEverywhere(http.StatusNotFound, "the channel's recording has no video yet; try again")

func (route *Route) serveCurrent(ctx context.Context, r *viewers.Request, channel recording.Channel) error {
	if c := route.registry.Channel(channel.Name); c == nil || !money.IsRecorded(c.Settings) {
		return errNotRecorded
	}
	live, err := route.library.Current(ctx, channel)
	if errors.Is(err, recording.ErrNotFound) {
		return errNotRecorded
	} else if err != nil {
		return err
	}
	if onlyGaps := live.Gaps == live.Segments; onlyGaps {
		return errNoVideoYet // It has no playlists until then.
	}
	body, _ := json.Marshal(map[string]string{"id": live.ID})
	return r.Send(viewers.Answer{Kind: current, Public: !live.Private, Body: body})
}
