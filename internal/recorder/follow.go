package recorder

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/ledger/takedowns"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	callLimit       = roster.CallLimit
	urgentCallAfter = roster.CallEvery / 5
	// The feed comes from a node that has answered within answeredWithin, and whose replica is at most lagMs behind the best.
	answeredWithin = 3 * roster.CallEvery
	lagMs          = 2000
)

// A Follower calls every ledger node, so that each knows all recorders, and takes the feed from one.
type Follower struct {
	Recorder *Recorder
	// These are told to the nodes.
	LinkAddress string
	Store       *StoreClaim
	// Nodes returns those of the network file, in an order that all recorders share.
	Nodes func() []string
	Call  func(ctx context.Context, node string, r *v1.FollowRequest) (*v1.FollowResponse, error)
	// Fed is given each feed before the recorder is.
	Fed func(*v1.Feed)

	mu      sync.Mutex
	answers map[string]answer
	everFed bool
	// memberLists outlast the answers that they came in.
	memberLists map[string]memberList
	// others has the other recorders, as last heard by any node.
	others map[string]heardRecorder
}

type heardRecorder struct {
	*v1.Recorder
	at time.Time
}

type answer struct {
	at      time.Time
	leading bool
	clock   uint64
}

// Run follows until ctx ends. It fails if the recorder's key is refused, or at the start if its store is not the network's.
func (f *Follower) Run(ctx context.Context) error {
	f.answers, f.others, f.memberLists = map[string]answer{}, map[string]heardRecorder{}, map[string]memberList{}
	calls, ctx := errgroup.WithContext(ctx)
	var known []string
	for again := true; again; again = pace.Sleep(ctx, roster.CallEvery) {
		for _, node := range f.nodesToCall() {
			if !slices.Contains(known, node) {
				known = append(known, node)
				calls.Go(func() error { return f.follow(ctx, node) })
			}
		}
	}
	return calls.Wait()
}

func (f *Follower) nodesToCall() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.nodes()
}

func (f *Follower) follow(ctx context.Context, node string) error {
	var last exchange
	for again := true; again; again = f.awaitNextCall(ctx, node, last.urgent) {
		if last.urgent = false; !slices.Contains(f.nodesToCall(), node) {
			continue
		}
		reply, err := f.call(ctx, node, &last)
		f.mu.Lock()
		if delete(f.answers, node); err == nil {
			f.answers[node] = answer{time.Now(), reply.Leading, reply.Clock}
			f.memberLists[node] = memberList{reply.Node, reply.Members, time.Now()}
		}
		f.mu.Unlock()
		switch {
		case ctx.Err() != nil:
		case connect.CodeOf(err) == connect.CodePermissionDenied, errors.As(err, new(wrongStoreError)):
			return err
		case err != nil:
			slog.Debug("a ledger node gave no feed", "node", node, "error", err)
		}
	}
	return nil
}

// An exchange is what the last call to a node has left for the next.
type exchange struct {
	present   []string
	presentID uint64
	// urgent says that a lease or the copy of the takedowns waits for the next call.
	urgent bool
}

// awaitNextCall is quick while a lease changes hands, since viewers wait for that.
func (f *Follower) awaitNextCall(ctx context.Context, node string, urgent bool) bool {
	for due := time.Now().Add(roster.CallEvery); pace.Sleep(ctx, urgentCallAfter); {
		if urgent || !time.Now().Before(due) || f.isSource(node) && f.Recorder.feedIsOutdated() {
			return true
		}
	}
	return false
}

func (f *Follower) isSource(node string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.everFed && f.source() == node
}

func (f *Follower) call(ctx context.Context, node string, last *exchange) (*v1.FollowResponse, error) {
	request := &v1.FollowRequest{Recorder: f.Recorder.Describe(), LastPresent: last.present, LastPresentId: last.presentID, Takedowns: f.Recorder.Store.Takedowns.End()}
	request.StoredWhole = f.Recorder.StoredWhole()
	storeID := f.Store.told()
	request.Recorder.LinkAddress, request.Recorder.Store, request.Recorder.StoreId = f.LinkAddress, f.Store.Location, storeID
	f.mu.Lock()
	starting := !f.everFed
	request.Silent = f.silent()
	request.WantsFeed = f.source() == node
	request.HasProgress = request.WantsFeed || !f.answers[node].leading
	f.mu.Unlock()
	if request.HasProgress {
		request.Progress = f.Recorder.Progress()
	}
	limited, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	asked := time.Now()
	reply, err := f.Call(limited, node, request)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition && starting {
		if err := f.Store.refused(ctx, storeID, err); err != nil {
			return nil, wrongStoreError{err}
		}
	}
	if f.note(reply); err != nil {
		return reply, err
	}
	changed := f.Recorder.noteView(reply, asked)
	*last = exchange{reply.Present, reply.PresentId, changed || len(reply.Present) > 0 && !reply.MayLease || takedowns.HasMore(reply.Feed.GetTakedowns())}
	if reply.Feed == nil {
		return reply, nil
	}
	return reply, f.takeFeed(ctx, reply, asked)
}

// A wrongStoreError ends a recorder that is starting.
type wrongStoreError struct{ error }

func (f *Follower) takeFeed(ctx context.Context, reply *v1.FollowResponse, asked time.Time) error {
	feed := reply.Feed
	if err := f.Recorder.Store.Takedowns.Apply(feed.Takedowns); err != nil { // The store can be read only from the next step on.
		return err
	}
	self := slices.IndexFunc(feed.Recorders, func(r *v1.Recorder) bool { return r.Name == f.Recorder.Identity.Certificate.Name })
	storeID := feed.Recorders[self].StoreId
	if err := f.Store.settle(ctx, storeID); err != nil {
		return wrongStoreError{err}
	}
	if storeID == "" {
		return nil // The ledger has yet to accept the new label.
	}
	f.mu.Lock()
	f.everFed = true
	f.mu.Unlock()
	f.Fed(feed)
	return f.Recorder.Apply(reply, asked)
}

// note takes what a reply, which may be nil, says of recorders.
func (f *Follower) note(reply *v1.FollowResponse) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range slices.Concat(reply.GetSilent(), reply.GetFeed().GetRecorders()) {
		heard := time.Now().Add(-time.Duration(r.SilentMs) * time.Millisecond)
		if r.Name != f.Recorder.Identity.Certificate.Name && heard.After(f.others[r.Name].at) {
			f.others[r.Name] = heardRecorder{r, heard}
		}
	}
}

// silent needs f.mu.
func (f *Follower) silent() (all []*v1.Recorder) {
	for _, other := range f.others {
		all = append(all, &v1.Recorder{
			Name: other.Name, LinkAddress: other.LinkAddress, StoreIsFolder: other.StoreIsFolder, SilentMs: uint64(time.Since(other.at).Milliseconds()),
			Region: other.Region, Zone: other.Zone, KeepsSources: other.KeepsSources,
		})
	}
	return roster.Silent(all)
}

// source returns the node to take the feed from: the leader only if no other will do. It needs f.mu.
func (f *Follower) source() (leader string) {
	answering := slices.DeleteFunc(f.nodes(), func(node string) bool { return time.Since(f.answers[node].at) > answeredWithin })
	var newest uint64
	for _, node := range answering {
		newest = max(newest, f.answers[node].clock)
	}
	for _, node := range answering {
		switch a := f.answers[node]; {
		case a.clock+lagMs < newest:
		case a.leading:
			leader = node
		default:
			return node
		}
	}
	return leader
}
