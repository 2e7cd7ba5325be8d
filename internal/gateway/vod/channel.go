package vod

import (
	"context"
	"net/http"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
)

var errSuspended = viewers.RefuseEverywhere(http.StatusNotFound, "the channel's video is not available now")

var errNoLedger = viewers.Refuse(http.StatusServiceUnavailable, "this gateway cannot reach the ledger; try again, or try another gateway")

// A Registry is the gateway's copy of the ledger.
type Registry interface {
	MayExist(ctx context.Context, name string) bool
	Want(name string) (done func())
	Knows(name string) bool
	Refresh(ctx context.Context)
	Channel(name string) *registry.Channel
	Suspended(name string) bool
}

// servedChannel refuses a channel that is deleted or suspended. It waits for a fresh copy of the ledger,
// because a gateway that is cut off must not go on serving what has been taken down.
func servedChannel(ctx context.Context, ledger Registry, name string) (*registry.Channel, error) {
	defer ledger.Want(name)()
	for !ledger.Knows(name) {
		if ledger.Refresh(ctx); ctx.Err() != nil {
			return nil, errNoLedger
		}
	}
	channel := ledger.Channel(name)
	switch {
	case channel == nil:
		return nil, errNotFound
	case ledger.Suspended(name):
		return nil, errSuspended
	}
	return channel, nil
}

// recordedChannel also refuses one that has no recordings.
func recordedChannel(ctx context.Context, ledger Registry, name string) (recording.Channel, error) {
	channel, err := servedChannel(ctx, ledger, name)
	if err != nil {
		return recording.Channel{}, err
	}
	if !money.WasEverRecorded(channel.Settings) {
		return recording.Channel{}, errNotFound
	}
	return recording.Channel{Account: channel.Account, Name: name, CreationID: channel.CreationID}, nil
}
