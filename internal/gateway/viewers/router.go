// Package viewers is the one way from a viewer's request to any video. Its router authorises the request
// and writes the answer. A route has no other way to answer, so it cannot forget either step.
package viewers

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/origins"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
)

// TokenPrefix begins the path of a request with a playback token: /t/TOKEN/hls/news/index.m3u8.
// Relative URLs then carry the token, in any player.
const TokenPrefix = "/t/"

// checkFile is an empty file in every folder. A cache asks for it to learn whether a token opens the rest.
const checkFile = "authorise"

// headerAwait names another file of that folder, which may not exist yet. The token is then judged once that file could be sent.
// A cache that judged it first, and then waited for the file, would serve a viewer who had been shut out meanwhile.
const headerAwait = "Tombola-Await"

// errReady stops a route where it would send the file that a check waits for.
var errReady = errors.New("the file is ready")

var errUnplaced = Refuse(http.StatusServiceUnavailable, "this gateway cannot learn which cell has the channel; try again, or try another gateway")

var check = NewKind("token_check", "text/plain", "no-store")

// A Subject says whose video a path names.
type Subject struct {
	Channel string
	// Recording is the ID of one of its recordings or clips, and empty for the live channel.
	Recording string
	// ForReview says that the viewer is a moderator. It is set once the viewer is authorised.
	ForReview bool
}

// A Stamp sums up what a gateway has heard of who may watch a channel, in its copy of the ledger and in the playlist.
type Stamp struct {
	Copy, Playlist uint64
	Fresh, Current bool
}

// A Route serves the paths /ROUTE/NAME/FILE. An error that is no Refusal is shown as ErrNotCurrent.
type Route interface {
	// Subject runs before the viewer is authorised.
	Subject(ctx context.Context, name string) (Subject, error)
	// Serve answers by r.Send, or returns an error.
	Serve(r *Request) error
}

// A Router serves all routes, with and without a token.
type Router struct {
	// Routes has each by the first part of its paths, such as "hls".
	Routes map[string]Route
	// Authorise refuses a token that is not valid for the subject, and an empty one if the channel is private.
	// It returns the playback ID that a valid token is for.
	Authorise func(ctx context.Context, subject Subject, token string) (playbackID string, err error)
	// AllowedOrigins, if set, returns those of a channel, as current as Authorise is. IsOwnOrigin passes the network's own pages.
	AllowedOrigins func(ctx context.Context, channel string) (origins.List, error)
	IsOwnOrigin    func(origin string) bool
	// MayBeElsewhere, if set, reports whether a channel could be another cell's, for all that this gateway can learn.
	MayBeElsewhere func(ctx context.Context, channel string) bool
	// Stamp returns one that changes whenever Authorise may have changed its mind about a channel.
	Stamp func(channel string) Stamp
	// Date is the one by which Authorise judges a token. It is this machine's if nil.
	Date func() time.Time
	// Turn returns when there is CPU for an answer of this size.
	Turn func(r *http.Request, channel string, bytes int) error
	// Room, if set, returns when the gateway's link has room for it.
	Room func(ctx context.Context, bytes int) error
	// AvoidedSince, if set, says since when viewers would do better at another gateway, or returns zero.
	AvoidedSince func() time.Time
	// URLs has this gateway's base URLs, with spaces between them. It is empty if viewers must not learn them.
	URLs string
}

// Mount adds the router's paths to a mux.
func (router *Router) Mount(mux *http.ServeMux) {
	mux.Handle(TokenPrefix, router)
	for name := range router.Routes {
		mux.Handle("/"+name+"/", router)
	}
}

func (router *Router) date() time.Time {
	if router.Date == nil {
		return time.Now()
	}
	return router.Date()
}

func (router *Router) ServeHTTP(w http.ResponseWriter, httpRequest *http.Request) {
	r := &Request{Request: httpRequest, Arrived: time.Now(), router: router, w: w}
	if r.ProtoMajor == 2 {
		_ = r.Body.Close() // HTTP/2 would keep a body in memory, read or not.
	}
	if !r.admit() {
		return
	}
	if r.sendsAway() {
		r.refuse(errAvoided)
		return
	}
	err := router.serve(r)
	if err == nil {
		return
	}
	if r.hidesAbsence(err) {
		err = errUnplaced
	}
	if r.Context().Err() != nil || !errors.Is(err, errBusy) && r.AwaitTurn(0) != nil {
		panic(http.ErrAbortHandler) // The viewer has left, and even an empty answer would cost a write.
	}
	r.refuse(err)
}

// hidesAbsence reports whether a refusal is a 404 that another cell's gateway might not give.
func (r *Request) hidesAbsence(err error) bool {
	refusal, _ := errors.AsType[*Refusal](err)
	return refusal != nil && refusal.status == http.StatusNotFound && r.CheckCell() != nil
}

// CheckCell comes before an answer that the channel has no video. It refuses if another cell may have the channel by now.
func (r *Request) CheckCell() error {
	if r.router.MayBeElsewhere != nil && r.router.MayBeElsewhere(r.Context(), r.Subject.Channel) {
		return errUnplaced
	}
	return nil
}

func (router *Router) serve(r *Request) error {
	path := strings.TrimPrefix(r.URL.Path, "/")
	if rest, ok := strings.CutPrefix(r.URL.Path, TokenPrefix); ok {
		r.token, path, _ = strings.Cut(rest, "/")
	}
	if r.URL.RawPath != "" || !plainPath(path) {
		return errOddPath
	}
	routeName, path, _ := strings.Cut(path, "/")
	r.Name, r.File, _ = strings.Cut(path, "/")
	route := router.Routes[routeName]
	if route == nil {
		return ErrNoFile
	}
	var err error
	if r.Subject, err = route.Subject(r.Context(), r.Name); err != nil {
		return err
	}
	r.stamp = router.Stamp(r.Subject.Channel)
	playbackID, err := router.Authorise(r.Context(), r.Subject, r.token)
	if err != nil {
		return err
	}
	if r.HasToken() {
		grant, _, _ := playtoken.Read(r.token) // It has just been verified.
		r.Subject.ForReview = grant.ForReview
	}
	if err := r.checkOrigin(r.Context()); err != nil {
		return err
	}
	r.authorised = time.Now()
	if r.File == checkFile && r.HasToken() {
		// The cache files its answers under this, since a later channel may have the same paths. A moderator may see more than other viewers.
		if r.Subject.ForReview {
			playbackID += "/review"
		}
		if err := r.awaitFile(route); err != nil {
			return err
		}
		r.ResponseHeader().Set("Tombola-Playback-Id", playbackID)
		return r.Send(Answer{Kind: check})
	}
	return route.Serve(r)
}

func (r *Request) awaitFile(route Route) error {
	awaited := *r
	if awaited.File, awaited.onlyAwaits = r.Header.Get(headerAwait), true; awaited.File == "" {
		return nil
	}
	if err := route.Serve(&awaited); !errors.Is(err, errReady) {
		return err
	}
	return nil
}

// plainPath reports whether a path has only the characters that gateways put in one.
// A cache may file an answer under its own reading of a URL, with escapes undone or letter case ignored, and give it to every viewer.
// So an answer that can be kept is given only for the spelling that all readers take alike.
func plainPath(path string) bool {
	return !strings.ContainsFunc(path, func(c rune) bool {
		return (c < 'a' || c > 'z') && (c < '0' || c > '9') && !strings.ContainsRune("/._-", c)
	})
}
