package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
)

const (
	// RevocationLease is how long the leader's list of revoked keys may be used, counted from when it was asked for.
	// A revocation returns no sooner after its commit, so a list in use has every one that has returned.
	RevocationLease = time.Second
	// listTimeout is how long the leader has to give its list.
	listTimeout = 2 * time.Second
	// OutagePatience is how long a call that must be answered in an outage waits for the list.
	OutagePatience = 250 * time.Millisecond
)

// Revocations judges keys for a node whose own copy of the ledger may be behind. It is safe for concurrent use.
type Revocations struct {
	// List asks the leader.
	List func(context.Context, *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error)

	mu   sync.Mutex
	last *revokedList
}

// A revokedList is one call of List, which callers share. Its result is set once done is closed.
type revokedList struct {
	asked   time.Time
	done    chan struct{}
	holders []*pb.Holder
	err     error
}

// Revoked reports true if the peer's revocation had returned before the call. It fails if the leader does not answer.
func (r *Revocations) Revoked(ctx context.Context, peer identity.Peer) (bool, error) {
	return r.current().has(ctx, peer)
}

// KnownRevoked is Revoked for a call that must be answered in an outage. It reports false if the leader does not answer soon.
func (r *Revocations) KnownRevoked(ctx context.Context, peer identity.Peer) bool {
	list := r.current()
	select {
	case <-list.done:
	default:
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, list.asked.Add(OutagePatience))
		defer cancel()
	}
	revoked, _ := list.has(ctx, peer)
	return revoked
}

func (l *revokedList) has(ctx context.Context, peer identity.Peer) (_ bool, err error) {
	select {
	case <-l.done:
		err = l.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return false, fmt.Errorf("the ledger's leader has not said whether this key is revoked: %w", err)
	}
	return slices.ContainsFunc(l.holders, func(h *pb.Holder) bool { return h.Role == peer.Role.String() && h.Name == peer.Name }), nil
}

// current returns a list whose lease has not run out. It may be on its way.
func (r *Revocations) current() *revokedList {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last == nil || time.Since(r.last.asked) >= RevocationLease {
		r.last = &revokedList{asked: time.Now(), done: make(chan struct{})}
		go r.fetch(r.last)
	}
	return r.last
}

func (r *Revocations) fetch(list *revokedList) {
	defer close(list.done)
	ctx, cancel := context.WithTimeout(context.Background(), listTimeout)
	defer cancel()
	reply, err := r.List(ctx, &pb.ListRevokedRequest{})
	if err == nil {
		list.holders = reply.GetRevoked()
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if list.err = err; r.last == list {
		r.last = nil
	}
}
