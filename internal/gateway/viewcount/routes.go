package viewcount

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const (
	// cacheHeader is in every request of a cache that reports its viewers' fetches. Its own are then not counted.
	cacheHeader = "Tombola-Counts-Viewers"
	// playerAccepts is the Accept of our player, which reports for itself. No other header could say so without a preflight.
	playerAccepts = "video/mp2t, */*;tombola=counted"
	// A player may be mostBehind segments behind the playlist, and ask for parts that are mostAhead past it.
	mostBehind, mostAhead = 30, 2
	// readLimit is well under the second after which a cache takes this gateway for frozen.
	readLimit = 300 * time.Millisecond
	// These bound what one report can do to an average.
	longestStartMs, longestStallMs = 60_000, 60_000
)

// A cache keeps the answer to a report that is not wanted, and so absorbs all others of its segment and level.
var (
	wantedReport   = viewers.NewKind("audience", "text/plain", "no-store")
	unwantedReport = viewers.NewKind("audience", "text/plain", "public, max-age=60")
)

// Live is the route for /hls/.
type Live interface {
	viewers.Route
	LastSeen(channel string) (*playview.View, playview.Time)
	TryCurrent(ctx context.Context, channel string) (*playview.View, error)
}

// Reports is the route for /audience/CHANNEL/POSITION.LEVEL.cache, and for the same with .player.
type Reports struct {
	Live
	Counter *Counter
}

// Serve implements viewers.Route.
func (route Reports) Serve(r *viewers.Request) error {
	number, rest, _ := strings.Cut(r.File, ".")
	levelText, reporter, _ := strings.Cut(rest, ".")
	position, counted := countedPosition(number)
	level, err := strconv.ParseUint(levelText, 10, 8)
	if !counted || err != nil || level > topLevel || reporter != "cache" && reporter != "player" {
		return viewers.ErrNoFile
	}
	query := r.URL.Query()
	ms := func(name string, most uint64) uint64 {
		n, _ := strconv.ParseUint(query.Get(name), 10, 64) // What is no number counts as none.
		return min(n, most)
	}
	f := fetch{position: position, byPlayer: reporter == "player", level: uint8(level), startMs: ms("start_ms", longestStartMs), stallMs: ms("stall_ms", longestStallMs)}
	if route.count(r, f) {
		return r.Send(viewers.Answer{Kind: wantedReport, Public: true})
	}
	return r.Send(viewers.Answer{Kind: unwantedReport, Public: true})
}

// count is Counter.count, for a position near the end of a playlist. Made-up ones would take memory.
func (route Reports) count(r *viewers.Request, f fetch) (wanted bool) {
	view, _ := route.LastSeen(r.Name)
	if view == nil || view.Ended || f.position > view.Next()+mostAhead {
		ctx, cancel := context.WithTimeout(r.Context(), readLimit)
		defer cancel()
		view, _ = route.TryCurrent(ctx, r.Name) // In an outage there is nothing new to watch.
	}
	if view == nil || view.Ended || f.position > view.Next()+mostAhead || f.position+mostBehind < view.Next() {
		return true
	}
	peer, _ := netip.ParseAddrPort(r.RemoteAddr) // Those with no address share one.
	f.channel, f.broadcast, f.from = r.Name, view.Broadcast, peer.Addr()
	return route.Counter.count(f, time.Now())
}

// Counting returns a route for /hls/ that counts the segments which viewers fetch from this gateway itself.
func (route Reports) Counting(live viewers.Route) viewers.Route { return counting{live, route} }

type counting struct {
	viewers.Route
	reports Reports
}

func (c counting) Serve(r *viewers.Request) error {
	err := c.Route.Serve(r)
	if position, counted := countedFile(r.File); counted && err == nil && r.Method == http.MethodGet && !isReported(r.Header) {
		c.reports.count(r, fetch{position: position, level: uint8(bits.TrailingZeros32(rand.Uint32() | 1<<topLevel))})
	}
	return err
}

func isReported(header http.Header) bool {
	return header[cacheHeader] != nil || header.Get("Accept") == playerAccepts
}

// countedFile takes RENDITION/POSITION-HASH.ts, or RENDITION/POSITION.0.ts from a player that fetches segments in parts.
func countedFile(file string) (proof.Position, bool) {
	_, name, _ := strings.Cut(file, "/")
	number, isFirstPart := strings.CutSuffix(name, ".0.ts")
	if !isFirstPart {
		number, _, _ = strings.Cut(name, "-")
	}
	return countedPosition(number)
}

func countedPosition(number string) (proof.Position, bool) {
	if number == "" || strings.Trim(number, "0123456789") != "" {
		return 0, false // Parsing would make an error for most of a gateway's requests.
	}
	n, err := strconv.ParseUint(number, 10, 63)
	return proof.Position(n), err == nil && n%countEvery == 0
}
