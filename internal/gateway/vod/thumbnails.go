package vod

import (
	"context"
	"errors"
	"hash/maphash"
	"net/http"
	"slices"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/thumbnail"
)

// liveEvery is how many segments share a live channel's picture.
const liveEvery = 4

var (
	changingPicture = viewers.NewKind("thumbnail", "image/jpeg", "public, max-age=2")
	finalPicture    = viewers.NewKind("thumbnail", "image/jpeg", "public, max-age=60")
)

var (
	errQuery      = viewers.Refuse(http.StatusBadRequest, "a thumbnail's width and moment go in its name, as in thumbnail-640.jpg or thumbnail-640-at-90.jpg")
	errNoPicture  = viewers.RefuseEverywhere(http.StatusNotFound, "the channel is not on air, or has listed no keyframe lately")
	errLiveMoment = viewers.RefuseEverywhere(http.StatusBadRequest, "only a recording has a thumbnail of a moment; ask under /vod/ID/")
	errNoMaker    = viewers.Refuse(http.StatusServiceUnavailable, "no recorder made the thumbnail; that takes one with ffmpeg, and CPU to spare")
)

// Thumbnails are made by the recorders, since a gateway decodes no video.
type Thumbnails interface {
	Thumbnail(ctx context.Context, r library.ThumbnailRequest, admit func(bytes int) error) (library.File, error)
	LiveThumbnail(ctx context.Context, r library.LiveThumbnailRequest, admit func(bytes int) error) (library.File, error)
}

// A LiveRoute serves /hls/.
type LiveRoute interface {
	viewers.Route
	// Current returns a channel's view, or nil if it has never broadcast.
	Current(ctx context.Context, channel string) (*playview.View, error)
}

// WithThumbnails adds those of live channels to their route.
func (route *Route) WithThumbnails(live LiveRoute) viewers.Route { return liveThumbnails{live, route} }

type liveThumbnails struct {
	LiveRoute
	route *Route
}

func (l liveThumbnails) Serve(r *viewers.Request) error {
	if !thumbnail.IsFile(r.File) {
		return l.LiveRoute.Serve(r)
	}
	return l.route.serveThumbnail(r, func(ctx context.Context, options thumbnail.Options, admit func(int) error) (none library.File, _ error) {
		if options.Second != nil {
			return none, errLiveMoment
		}
		if _, err := servedChannel(ctx, l.route.registry, r.Subject); errors.Is(err, errNotFound) {
			return none, errNoPicture
		} else if err != nil {
			return none, err
		}
		view, err := l.Current(ctx, r.Name)
		if err != nil {
			return none, err
		}
		entry, rendition := pickLive(view, options.Width, r.HasToken())
		if entry == nil {
			return none, errNoPicture
		}
		request := library.LiveThumbnailRequest{Channel: r.Name, Hash: rendition.Hash, Holders: entry.Holders, Width: options.Width}
		file, err := l.route.thumbnails.LiveThumbnail(ctx, request, admit)
		file.Private = entry.Private
		return file, err
	})
}

// pickLive returns the segment for a live picture, or nil. Positions form groups of liveEvery, and it takes the first usable segment
// of the newest group that has one. So all gateways pick the same, until the next group begins.
func pickLive(view *playview.View, width int, hasToken bool) (picked *playview.Entry, rendition playview.Rendition) {
	if view == nil || view.Ended {
		return nil, rendition
	}
	for i, e := range view.Entries {
		groupHasOne := picked != nil && picked.Position/liveEvery == e.Position/liveEvery
		if groupHasOne || e.Private && !hasToken {
			continue
		}
		standing := slices.DeleteFunc(slices.Clone(e.Renditions), func(r playview.Rendition) bool { return view.Withdrawn(e.Position, r.ResultID) })
		if usable, ok := thumbnail.Rendition(standing, width); ok {
			picked, rendition = &view.Entries[i], usable
		}
	}
	return picked, rendition
}

func (route *Route) serveRecordedThumbnail(r *viewers.Request, of library.Recording) error {
	return route.serveThumbnail(r, func(ctx context.Context, options thumbnail.Options, admit func(int) error) (library.File, error) {
		done, err := route.turns.take(ctx, of.Channel.Name)
		if err != nil {
			return library.File{}, errNoMaker
		}
		defer done()
		return route.thumbnails.Thumbnail(ctx, library.ThumbnailRequest{Recording: of, Options: options, HasToken: r.HasToken()}, admit)
	})
}

type fetchThumbnail func(ctx context.Context, options thumbnail.Options, admit func(bytes int) error) (library.File, error)

func (route *Route) serveThumbnail(r *viewers.Request, fetch fetchThumbnail) error {
	options, err := thumbnail.Parse(r.File)
	if err != nil {
		return viewers.RefuseEverywhere(http.StatusBadRequest, err.Error())
	}
	if slices.ContainsFunc([]string{"width", "height", "time", "at"}, r.URL.Query().Has) {
		return errQuery
	}
	if err := r.AwaitTurn(options.Width * options.Width / 8); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), answerLimit)
	defer cancel()
	download := route.memory.Download()
	defer download.End()
	file, err := fetch(ctx, options, download.Admit)
	if err = route.explain(r, err); errors.Is(err, errNoRecorder) {
		return errNoMaker
	} else if err != nil {
		return err
	}
	kind := changingPicture
	if file.Ready {
		kind = route.briefIfWithdrawable(finalPicture, r.Subject.Channel, &file)
	}
	download.Sending(r.LimitSending())
	return r.Send(viewers.Answer{Kind: kind, Public: !file.Private, Body: file.Body, Hash: file.Hash})
}

// channelTurns lets each channel's recordings have few pictures made at once. They have a picture for every moment,
// so one viewer could otherwise fill a recorder's queue. Channels with the same hash share their turns.
type channelTurns struct {
	seed  maphash.Seed
	taken [256]chan struct{}
}

func newChannelTurns() *channelTurns {
	const atOnce = 2
	turns := &channelTurns{seed: maphash.MakeSeed()}
	for i := range turns.taken {
		turns.taken[i] = make(chan struct{}, atOnce)
	}
	return turns
}

func (turns *channelTurns) take(ctx context.Context, channel string) (done func(), _ error) {
	taken := turns.taken[uint8(maphash.String(turns.seed, channel))]
	select {
	case taken <- struct{}{}:
		return func() { <-taken }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
