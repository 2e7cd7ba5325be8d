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
	mp4:           viewers.NewKind("clip", "video/mp4", viewers.MayBeWithdrawn),
}

func (route *Route) briefIfRerunsMayBeOpen(kind *viewers.Kind, of library.Recording, file *library.File) *viewers.Kind {
	channel := route.registry.Channel(of.Channel.Name)
	if brief := briefKinds[kind]; brief != nil && file.Recent && channel != nil && channel.Settings.GetLowLatency() {
		return brief
	}
	return kind
}
