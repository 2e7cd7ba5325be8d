package recorder

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	callLimit = 5 * time.Second
	// The feed comes from a node that has answered within answeredWithin, and whose replica is at most lagMs behind the best.
	answeredWithin = 3 * roster.CallEvery
	lagMs          = 2000
)

// A Follower calls every ledger node, so that each knows all recorders, and takes the feed from one.
type Follower struct {
	Recorder *Recorder
	// These are told to the nodes. An empty StoreID is learnt from the first feed.
	LinkAddress, Store, StoreID string
	// Nodes returns their addresses, in an order that all recorders share.
	Nodes func() []string
	Call  func(ctx context.Context, node string, r *v1.FollowRequest) (*v1.FollowResponse, error)
	// Fed is given each feed before the recorder is.
	Fed func(*v1.Feed)

	mu      sync.Mutex
	answers map[string]answer
	everFed bool
}

type answer struct {
	at      time.Time
	leading bool
	clock   uint64
}

// Run follows until ctx ends. It fails if the recorder's key is refused, or at the start if its store is not that of the others.
func (f *Follower) Run(ctx context.Context) error {
	f.answers = map[string]answer{}
	calls, ctx := errgroup.WithContext(ctx)
	var known []string
	for again := true; again; again = pace.Sleep(ctx, roster.CallEvery) {
		for _, node := range f.Nodes() {
			if !slices.Contains(known, node) {
				known = append(known, node)
				calls.Go(func() error { return f.follow(ctx, node) })
			}
		}
	}
	return calls.Wait()
}

func (f *Follower) follow(ctx context.Context, node string) error {
	for again := true; again; again = pace.Sleep(ctx, roster.CallEvery) {
		if !slices.Contains(f.Nodes(), node) {
			continue
		}
		reply, err := f.call(ctx, node)
		f.mu.Lock()
		if delete(f.answers, node); err == nil {
			f.answers[node] = answer{time.Now(), reply.Leading, reply.Clock}
		}
		starting := !f.everFed
		f.mu.Unlock()
		switch code := connect.CodeOf(err); {
		case code == connect.CodePermissionDenied, code == connect.CodeFailedPrecondition && starting:
			return err
		case err != nil:
			slog.Debug("a ledger node gave no feed", "node", node, "error", err)
		}
	}
	return nil
}

func (f *Follower) call(ctx context.Context, node string) (*v1.FollowResponse, error) {
	request := &v1.FollowRequest{Recorder: f.Recorder.Describe()}
	f.mu.Lock()
	request.Recorder.LinkAddress, request.Recorder.Store, request.Recorder.StoreId = f.LinkAddress, f.Store, f.StoreID
	request.WantsFeed = f.source() == node
	request.HasProgress = request.WantsFeed || !f.answers[node].leading
	f.mu.Unlock()
	if request.HasProgress {
		request.Progress = f.Recorder.Progress()
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	reply, err := f.Call(ctx, node, request)
	if err != nil || reply.Feed == nil {
		return reply, err
	}
	f.noteFeed(reply.Feed)
	f.Fed(reply.Feed)
	return reply, f.Recorder.Apply(reply.Feed)
}

func (f *Follower) noteFeed(feed *v1.Feed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.everFed = true
	for _, r := range feed.Recorders {
		if r.Name == f.Recorder.Identity.Certificate.Name {
			f.StoreID = r.StoreId
		}
	}
}

// source returns the node to take the feed from: the leader only if no other will do. It needs f.mu.
func (f *Follower) source() (leader string) {
	answering := slices.DeleteFunc(slices.Clone(f.Nodes()), func(node string) bool { return time.Since(f.answers[node].at) > answeredWithin })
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
