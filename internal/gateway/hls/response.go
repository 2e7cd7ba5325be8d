package hls

import (
	"net/http"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
)

var (
	// An answer to _HLS_msn=N stays right, for as long as the segments that it lists can be fetched.
	awaitedPlaylist = viewers.NewKind("blocking_playlist", viewers.PlaylistType, "public, max-age=6")
	// A browser must not answer Chromium's reload with the copy that it has.
	chromiumPlaylist = viewers.NewKind("playlist", viewers.PlaylistType, "public, max-age=0, s-maxage=1")
	partKind         = viewers.NewKind("part", "video/mp2t", viewers.MayBeWithdrawn)
	segmentOfParts   = viewers.NewKind("segment", "video/mp2t", viewers.MayBeWithdrawn)
)

var (
	errBadDirective    = viewers.Refuse(http.StatusBadRequest, "_HLS_msn must be one media sequence number, under just that name, and _HLS_part needs it and must be one part's index")
	errTooFarAhead     = viewers.Refuse(http.StatusBadRequest, "_HLS_msn is more than two past the last segment; reload without it")
	errOffAir          = viewers.RefuseEverywhere(http.StatusNotFound, "the channel is not on air")
	errNoRendition     = viewers.RefuseEverywhere(http.StatusNotFound, "the channel has no such rendition; see index.m3u8")
	errNoSegment       = viewers.Refuse(http.StatusNotFound, "the playlist lists no such segment")
	errLate            = viewers.RefuseEverywhere(http.StatusServiceUnavailable, "the channel's next segment is late; reload without _HLS_msn")
	errTooShortToStart = viewers.Refuse(http.StatusServiceUnavailable, "the broadcast has too few segments for this player; ask without Prefer to wait for more")
	errNoPart          = viewers.Refuse(http.StatusNotFound, "the playlist lists no such part")
	errLatePart        = viewers.Refuse(http.StatusServiceUnavailable, "the part is late; reload the playlist")
	errWithdrawn       = viewers.RefuseEverywhere(http.StatusGone, "this video was withdrawn, because a referee found that its worker had made it wrongly")
	errNoHolder        = viewers.Refuse(http.StatusServiceUnavailable, "the gateways that hold the segment did not answer; try again, or try another gateway")
)
