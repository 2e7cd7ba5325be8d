package srt

import (
	"context"
	"reflect"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// An admitter is enough of a pipeline for a caller that sends no frame.
type admitter struct{ ingest.Pipeline }

func (admitter) Authorize(context.Context, ingest.Request) (string, error) { return "show", nil }
func (admitter) Admit(context.Context, ingest.Start) (uint64, error)       { return 0, nil }

func TestACKsThatACallerNeverAnswersAreForgotten(t *testing.T) {
	tier.System(t)
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	done := make(chan error)
	go func() { done <- Serve(t.Context(), ingest.NewServer(admitter{}), listener) }()
	t.Cleanup(func() { assert.NoError(t, <-done) })
	config := gosrt.DefaultConfig()
	config.StreamId = "show.key"
	conn, err := gosrt.Dial("srt", listener.Addr().String(), config)
	require.NoError(t, err)
	defer conn.Close()

	var acks unansweredACKs
	require.Eventually(t, func() bool {
		peer, found := listener.log.peers.Load(conn.PeerSocketId())
		if found {
			acks = unansweredACKsOf(peer.(*caller).conn)
		}
		return found
	}, time.Minute, time.Millisecond)

	// These stand for a minute's. The caller answers only lower numbers, so it does not seem deaf.
	acks.lock.Lock()
	for number := range uint32(6000) {
		acks.numbers.SetMapIndex(reflect.ValueOf(1<<30+number), reflect.Zero(acks.numbers.Type().Elem()))
	}
	acks.lock.Unlock()
	require.Eventually(t, func() bool {
		acks.lock.Lock()
		defer acks.lock.Unlock()
		return acks.numbers.Len() <= maxUnansweredACKs
	}, ingest.IdleTimeout, time.Millisecond)
}
