package vod

import (
	"net/http"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/recording/library"
)

var errWithdrawn = viewers.RefuseEverywhere(http.StatusGone, library.ErrWithdrawn.Error())

// briefKinds has one for each kind that a withdrawal changes, and that caches would keep for long.
var briefKinds = map[*viewers.Kind]*viewers.Kind{
	readyPlaylist: viewers.NewKind("recorded_playlist", viewers.PlaylistType, viewers.MayBeWithdrawn),
	segment:       viewers.NewKind("recorded_segment", "video/mp2t", viewers.MayBeWithdrawn),
	finalPicture:  changingPicture,
	mp4:           viewers.NewKind("clip", "video/mp4", viewers.MayBeWithdrawn),
}

// briefIfWithdrawable does not go by the video's age, since a dispute waits for a referee however long that takes.
func (route *Route) briefIfWithdrawable(kind *viewers.Kind, name string, file *library.File) *viewers.Kind {
	channel := route.registry.Channel(name)
	if brief := briefKinds[kind]; brief != nil && (file.InParts || channel != nil && channel.Settings.GetLowLatency()) {
		return brief
	}
	return kind
}
