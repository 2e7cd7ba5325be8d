package vod

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
)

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
	body, _ := json.Marshal(map[string]string{"id": live.ID})
	return r.Send(viewers.Answer{Kind: current, Public: !live.Private, Body: body})
}
