// Package vod serves recordings under /vod/ID/, and thumbnails. The recorders make the files, and a gateway decides who may have them.
package vod

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path"
	"regexp"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/hls"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/thumbnail"
)

const (
	// currentFile, under a channel's name, gives the ID of its live recording.
	currentFile = "current.json"
	// answerLimit is how long one try waits for a recorder, or for the ledger.
	answerLimit = 6 * time.Second
	// A fetch from a recorder costs CPU too, so a segment takes its turn before its size is known.
	usualSegmentBytes = 1 << 20
)

// Caches keep a recording for less time than its files stay right, so that a takedown reaches them.
var (
	eventPlaylist = viewers.NewKind("recorded_playlist", viewers.PlaylistType, "public, max-age=0, s-maxage=1")
	readyPlaylist = viewers.NewKind("recorded_playlist", viewers.PlaylistType, "public, max-age=60")
	segment       = viewers.NewKind("recorded_segment", "video/mp2t", "public, max-age=600, immutable")
	manifest      = viewers.NewKind("manifest", "application/octet-stream", "public, max-age=0, s-maxage=1")
	current       = viewers.NewKind("manifest", "application/json", "public, max-age=1")
)

var (
	errNotFound     = viewers.RefuseEverywhere(http.StatusNotFound, "there is no such recording, or it has no such file; start from index.m3u8")
	errNotRecorded  = viewers.RefuseEverywhere(http.StatusNotFound, "the channel is not being recorded now")
	errDamaged      = viewers.Refuse(http.StatusInternalServerError, library.ErrDamaged.Error())
	errInaccessible = viewers.Refuse(http.StatusInternalServerError, recording.ErrInaccessible.Error())
	errNoRecorder   = viewers.Refuse(http.StatusServiceUnavailable, "no recorder could read the recording in time; try again")
)

var acceptsGzip = regexp.MustCompile(`(?i)(^|,)\s*gzip\s*(,|$|;\s*q=(1|0\.\d*[1-9]))`)

// A Library is the recorders'.
type Library interface {
	File(ctx context.Context, r library.FileRequest, admit func(bytes int) error) (library.File, error)
	Current(ctx context.Context, channel recording.Channel) (library.Summary, error)
	CutOff(ctx context.Context, channel string) bool
}

// A Route implements viewers.Route.
type Route struct {
	// Hold must be set before the route is used.
	Hold HoldPolicy

	registry   Registry
	library    Library
	memory     *budget.Budget
	thumbnails Thumbnails
	turns      *channelTurns
	warn       rate.Sometimes
	held       atomic.Int64
	probes     singleflight.Group
}

// New returns a route whose downloads count against the budget.
func New(registry Registry, recorders Library, thumbnails Thumbnails, memory *budget.Budget) *Route {
	return &Route{
		registry: registry, library: recorders, thumbnails: thumbnails, turns: newChannelTurns(),
		memory: memory, warn: rate.Sometimes{Interval: 10 * time.Second},
	}
}

// Subject takes a recording's ID, or a channel's name.
func (route *Route) Subject(ctx context.Context, name string) (viewers.Subject, error) {
	subject := viewers.Subject{Channel: name}
	if channel, _, ok := recording.ParseID(name); ok {
		subject = viewers.Subject{Channel: channel, Recording: name}
	}
	if !route.registry.MayExist(ctx, subject.Channel) {
		return subject, errNotFound
	}
	return subject, nil
}

// Serve implements viewers.Route.
func (route *Route) Serve(r *viewers.Request) error {
	err := route.serve(r)
	if isOutage(err) && wantsHold(r) {
		err = route.serveAfterOutage(r, err)
	}
	return route.explain(r, err)
}

func (route *Route) serve(r *viewers.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), answerLimit)
	defer cancel()
	of, err := recordingOf(ctx, route.registry, r.Subject)
	switch {
	case err != nil:
	case r.Subject.Recording != "" && r.File == library.MP4File:
		err = route.serveMP4(r, of)
	case r.Subject.Recording != "" && thumbnail.IsFile(r.File):
		err = route.serveRecordedThumbnail(r, of)
	case r.Subject.Recording != "":
		err = route.serveFile(ctx, r, of)
	case r.File == currentFile:
		err = route.serveCurrent(ctx, r, of.Channel)
	default:
		err = errNotFound
	}
	return err
}

func (route *Route) explain(r *viewers.Request, err error) error {
	switch {
	case errors.Is(err, library.ErrWithdrawn):
		return errWithdrawn
	case errors.Is(err, recording.ErrNotFound):
		return errNotFound
	case errors.Is(err, library.ErrDamaged):
		return errDamaged
	case errors.Is(err, recording.ErrInaccessible):
		return errInaccessible
	case errors.As(err, new(library.InvalidError)):
		return viewers.RefuseEverywhere(http.StatusUnprocessableEntity, err.Error())
	case errors.Is(err, library.ErrUnavailable):
		if r.Context().Err() == nil {
			route.warn.Do(func() {
				slog.Warn("a recording or a thumbnail could not be served", "channel", r.Subject.Channel, "error", err)
			})
		}
		return errNoRecorder
	}
	return err
}

func (route *Route) serveFile(ctx context.Context, r *viewers.Request, of library.Recording) error {
	request, expectedBytes := library.FileRequest{Recording: of, Name: r.File}, 0
	if r.File == library.IndexFile {
		request.Name = hls.IndexFor(r.Request)
	}
	switch path.Ext(r.File) {
	case ".m3u8":
		r.ResponseHeader().Set("Vary", "Accept-Encoding")
		request.Gzip = acceptsGzip.MatchString(r.Header.Get("Accept-Encoding"))
	case ".ts":
		expectedBytes = usualSegmentBytes
	}
	if isChromiumRendition(r.File) {
		route.awaitGrowth(ctx, request)
	}
	if err := r.AwaitTurn(expectedBytes); err != nil {
		return err
	}
	download := route.memory.Download()
	defer download.End()
	file, err := route.library.File(ctx, request, download.Admit)
	if err != nil {
		return err
	}
	if file.Gzipped {
		r.ResponseHeader().Set("Content-Encoding", "gzip")
	}
	download.Sending(r.LimitSending())
	return r.Send(viewers.Answer{Kind: route.briefIfWithdrawable(kindOf(r.File, file.Ready), of.Channel.Name, &file), Public: !file.Private, Body: file.Body, Hash: file.Hash})
}

func kindOf(name string, ready bool) *viewers.Kind {
	switch extension := path.Ext(name); {
	case extension == ".ts":
		return segment
	case extension == ".m3u8" && ready:
		return readyPlaylist
	case extension == ".m3u8":
		return eventPlaylist
	case name == library.ManifestFile:
		return manifest
	}
	return viewers.Proof
}
