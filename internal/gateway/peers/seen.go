package peers

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file lets a gateway that cannot read a playlist learn of a listing from one that has seen it.

const (
	seenPath = "/seen/1"
	// currentHeader has the group's clock when the view was current.
	currentHeader = "Tombola-Current-At"
	// epochHeader has the restore epoch of the ledger that the view is from. A gateway of version 6 sends none.
	epochHeader = "Tombola-Restore-Epoch"
	// asksPerSecond bounds what viewers can make this gateway ask of others, since they may ask for positions that nobody has seen.
	asksPerSecond = 500
	// A search ends after searchLimit, and gives each gateway answerLimit.
	searchLimit, answerLimit = 6 * time.Second, 2 * time.Second
	// A search has a connection to every gateway, and waits for none of them. So those are pinged seldom, and replaced late.
	searchPingAfter, searchSilence = 3 * time.Second, 6 * time.Second
	// However slow they are, all have been asked after askedWithin. A viewer may leave after 2 s.
	askedWithin = 500 * time.Millisecond
	// While the ledger is in touch its answer is probably near, so only a few are asked before widenAfter, and that is extra work.
	widenAfter, widenPoll = 500 * time.Millisecond, 25 * time.Millisecond
	// When much is late, questions make it later. So while the gateway's budget for extra work is spent, each counts as spentCost.
	spentCost = 10
)

// A Search asks the other gateways for views of playlists. See journal/decisions/gateways/all-to-all.md for what bounds it.
type Search struct {
	restoreEpoch uint64
	names        func() []string
	forward      func(name string, r *http.Request) (*http.Response, error)
	// inTouch reports whether the leader of a channel's group is heard.
	inTouch func(channel string) bool
	extra   *extra.Budget
	pacer   *rate.Limiter

	mu sync.Mutex
	// running is by question.
	running map[string]*sharedSearch
}

// A sharedSearch goes on while it has waiters. found is set before done is closed.
type sharedSearch struct {
	waiters int
	stop    context.CancelFunc
	done    chan struct{}
	found   *sighting
}

type sighting struct {
	view      *playview.View
	currentAt playview.Time
}

// NewSearch returns one with connections of its own, so that no question waits behind an upload.
func NewSearch(w *Watch) *Search {
	names := func() (names []string) {
		for _, peer := range w.others() {
			names = append(names, peer.GetName())
		}
		return names
	}
	inTouch := func(channel string) bool {
		inTouch, _ := w.Playlists.Reach(w.Playlists.Group(channel))
		return inTouch
	}
	return &Search{
		restoreEpoch: w.Playlists.RestoreEpoch(), names: names, forward: newForwarder(w, searchPingAfter, searchSilence).Forward, inTouch: inTouch,
		extra: w.Extra, pacer: rate.NewLimiter(asksPerSecond, asksPerSecond), running: map[string]*sharedSearch{},
	}
}

// Seen returns a view of any age that reaches a point, and when it was current. It is nil if no gateway that answers has one.
func (s *Search) Seen(ctx context.Context, channel string, reach playview.Cursor) (*playview.View, playview.Time) {
	question := fmt.Sprintf("%s?channel=%s&position=%d&parts=%d", seenPath, url.QueryEscape(channel), reach.Position, reach.Parts)
	search := s.join(channel, question)
	defer s.leave(question, search)
	select {
	case <-search.done:
		return search.found.view, search.found.currentAt
	case <-ctx.Done():
		return nil, 0
	}
}

func (s *Search) join(channel, question string) *sharedSearch {
	s.mu.Lock()
	defer s.mu.Unlock()
	search := s.running[question]
	if search == nil {
		ctx, stop := context.WithTimeout(context.Background(), searchLimit)
		search = &sharedSearch{stop: stop, done: make(chan struct{})}
		s.running[question] = search
		go func() {
			search.found = s.askAll(ctx, channel, question)
			close(search.done)
		}()
	}
	search.waiters++
	return search
}

func (s *Search) leave(question string, search *sharedSearch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if search.waiters--; search.waiters == 0 {
		search.stop()
		delete(s.running, question)
	}
}

// askAll asks a few gateways at a time, until one has an answer. Any may be the only one that a viewer has read from.
func (s *Search) askAll(ctx context.Context, channel, question string) *sighting {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found atomic.Pointer[sighting]
	found.Store(new(sighting))
	var asks sync.WaitGroup
	names, widenAt := s.names(), time.Now().Add(widenAfter)
	answered := make(chan struct{}, len(names))
	for asked, i := range rand.Perm(len(names)) {
		cost := 1
		for s.inTouch(channel) && time.Now().Before(widenAt) && ctx.Err() == nil && (asked >= askedPeers || !s.extra.Spend(extra.Search)) {
			pace.Sleep(ctx, widenPoll)
		}
		if asked >= askedPeers {
			select {
			case <-answered:
			case <-time.After(askedWithin / time.Duration(len(names))):
			}
			if s.extra.Spent() {
				cost = spentCost
			}
		}
		if s.pacer.WaitN(ctx, cost) != nil {
			break
		}
		asks.Go(func() {
			if seen, _ := s.ask(ctx, names[i], question); seen != nil { // Without an answer, the viewer waits for the ledger.
				found.Store(seen)
				cancel()
			}
			answered <- struct{}{}
		})
	}
	asks.Wait()
	return found.Load()
}

func (s *Search) ask(ctx context.Context, name, question string) (*sighting, error) {
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, question, nil)
	if err != nil {
		return nil, err
	}
	response, err := s.forward(name, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, err
	}
	if epoch := response.Header.Get(epochHeader); epoch != "" && epoch != fmt.Sprint(s.restoreEpoch) {
		return nil, nil
	}
	whole, err := playview.DecodeChange(body)
	if err != nil {
		return nil, err
	}
	view, _ := whole.Merge(nil)
	currentAt, err := strconv.ParseUint(response.Header.Get(currentHeader), 10, 64)
	return &sighting{view, playview.Time(currentAt)}, err
}

// WithSeen adds to a link port's handler the answers to other gateways' searches. lastSeen may return nil.
func WithSeen(next http.Handler, restoreEpoch uint64, lastSeen func(channel string) (*playview.View, playview.Time)) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("GET "+seenPath, func(w http.ResponseWriter, r *http.Request) {
		if identity.PeerOf(*r.TLS).Role != proof.RoleGateway {
			http.Error(w, "only a gateway may ask for playlists", http.StatusForbidden)
			return
		}
		position, _ := strconv.ParseUint(r.FormValue("position"), 10, 64) // The caller checks the view that it gets.
		parts, _ := strconv.ParseUint(r.FormValue("parts"), 10, 8)
		view, currentAt := lastSeen(r.FormValue("channel"))
		if view == nil || view.End().Compare(playview.Cursor{Position: proof.Position(position), Parts: uint8(parts)}) < 0 {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		w.Header().Set(epochHeader, fmt.Sprint(restoreEpoch))
		w.Header().Set(currentHeader, fmt.Sprint(currentAt))
		_, _ = w.Write(view.Since(playview.Cursor{})) // It fails only if the caller has left.
	})
	return mux
}
