package ledger

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/proof"
)

// This file bounds what a caller can make a node store or hold.

// knownFields is protobuf's codec, less the fields that this build does not know. No check sees those,
// so they would reach the log and the records at any size. JSON's codec drops them already.
type knownFields struct{}

func (knownFields) Name() string { return "proto" }

func (knownFields) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (knownFields) Unmarshal(data []byte, message any) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, message.(proto.Message))
}

const (
	// A key without a role has longReadsPerKey answers made or unread at a time, and answerTimeout to read each.
	longReadsPerKey = 2
	answerTimeout   = time.Minute
)

// longReads are open to keys without a role, and their answers grow with what the caller owns.
var longReads = []string{
	api.LedgerServiceGetAccountProcedure, api.LedgerServiceListChannelsProcedure, api.AudienceServiceListBroadcastsProcedure,
	api.LedgerServiceGetOperatorProcedure, api.LedgerServiceGetEvidenceProcedure, api.LedgerServicePollProcedure,
	api.EnrolmentServiceListEnrolmentTokensProcedure,
}

// turns has a queue for each key that has a long read under way. A call that waits holds only its request.
type turns struct {
	mu     sync.Mutex
	queues map[proof.Key]*turnQueue
}

type turnQueue struct {
	taken chan struct{}
	calls int
}

// An exchange is one call, from its request until its answer has been written.
type exchange struct {
	turns    *turns
	response *http.ResponseController
	// end gives back the call's turn, if it has asked for one.
	end func()
}

type exchangeKey struct{}

// serve lets a handler call awaitTurn.
func (t *turns) serve(next http.Handler, w http.ResponseWriter, r *http.Request) {
	e := &exchange{turns: t, response: http.NewResponseController(w), end: func() {}}
	defer func() { e.end() }()
	next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), exchangeKey{}, e)))
}

// awaitTurn returns once a call's answer may be made.
func awaitTurn(ctx context.Context, procedure string) error {
	peer := peerOf(ctx)
	if peer.Role != proof.RoleNone || !slices.Contains(longReads, procedure) {
		return nil
	}
	e := ctx.Value(exchangeKey{}).(*exchange)
	queue := e.turns.count(peer.Key, 1)
	select {
	case queue.taken <- struct{}{}:
		e.end = func() { <-queue.taken; e.turns.count(peer.Key, -1) }
		_ = e.response.SetWriteDeadline(time.Now().Add(answerTimeout)) // It fails only if the caller has left.
		return nil
	case <-ctx.Done():
		e.turns.count(peer.Key, -1)
		return fmt.Errorf("a key is given %d answers at a time, and has not read them: %w", longReadsPerKey, ctx.Err())
	}
}

// count adds to the calls in a key's queue.
func (t *turns) count(key proof.Key, calls int) *turnQueue {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue := t.queues[key]
	if queue == nil {
		queue = &turnQueue{taken: make(chan struct{}, longReadsPerKey)}
		t.queues[key] = queue
	}
	if queue.calls += calls; queue.calls == 0 {
		delete(t.queues, key)
	}
	return queue
}
