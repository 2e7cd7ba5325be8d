package vod

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
)

func (route *Route) serveCurrent(ctx context.Context, r *viewers.Request, channel recording.Channel) error {
	if c := route.registry.Channel(channel.Name); c == nil || !money.IsRecorded(c.Settings) {
		return errNotRecorded
	}
	id, private, err := route.liveRecording(ctx, channel)
	if err != nil {
		return err
	}
	body, _ := json.Marshal(map[string]string{"id": id})
	return r.Send(viewers.Answer{Kind: current, Public: !private, Body: body})
}

// liveRecording first asks whether the last one is still live, which its recorder knows without the store.
func (route *Route) liveRecording(ctx context.Context, channel recording.Channel) (id string, private bool, _ error) {
	if id, ok := route.lastLive.Get(channel); ok {
		request := library.FileRequest{Recording: library.Recording{Channel: channel, ID: id}, Name: library.ManifestFile}
		if file, err := route.library.File(ctx, request, library.AnySize); !file.Ready && !errors.Is(err, recording.ErrNotFound) {
			return id, file.Private, err
		}
		route.lastLive.Remove(channel)
	}
	newest, err := route.library.List(ctx, library.ListRequest{Channel: channel, Limit: 1})
	if err != nil {
		return "", false, err
	}
	if len(newest) == 0 || !newest[0].Live() {
		return "", false, errNotRecorded
	}
	route.lastLive.Add(channel, newest[0].ID)
	return newest[0].ID, newest[0].Private, nil
}
