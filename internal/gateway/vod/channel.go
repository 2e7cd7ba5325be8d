package vod

import (
	"context"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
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
	SuspendedInCell(name string) bool
	ReadAt() time.Time
}

// mayLackNews reports whether the copy is on the cell's lease. That vouches for what was taken away, but not for a resumption or a new recording.
func mayLackNews(ledger Registry) bool { return time.Since(ledger.ReadAt()) >= registry.MaxAge }

// servedChannel refuses a channel that is deleted, or suspended unless a moderator asks. It waits for a fresh copy of the ledger,
// because a gateway that is cut off must not go on serving what has been taken down.
func servedChannel(ctx context.Context, ledger Registry, subject viewers.Subject) (*registry.Channel, error) {
	name := subject.Channel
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
	case !ledger.Suspended(name) || subject.ForReview:
		return channel, nil
	case mayLackNews(ledger) && !ledger.SuspendedInCell(name):
		return nil, errNoLedger
	}
	return nil, errSuspended
}

// recordingOf names the subject's recording, if it has one, to the recorders. It also refuses a channel that has no recordings.
func recordingOf(ctx context.Context, ledger Registry, subject viewers.Subject) (library.Recording, error) {
	channel, err := servedChannel(ctx, ledger, subject)
	if err != nil {
		return library.Recording{}, err
	}
	if !money.WasEverRecorded(channel.Settings) && !mayLackNews(ledger) {
		return library.Recording{}, errNotFound
	}
	inStore := recording.Channel{Account: channel.Account, Name: subject.Channel, CreationID: channel.CreationID}
	return library.Recording{Channel: inStore, ID: subject.Recording, Adopted: channel.AdoptedCreations}, nil
}
