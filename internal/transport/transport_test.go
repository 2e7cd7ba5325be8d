package transport_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

const protocol = "test/1"

var limits = transport.Limits{Head: 64, Payload: 4 << 20, Backlog: 16 << 20, Linger: time.Minute}

type server struct {
	network *proof.Signer
	address string
}

func serve(t testing.TB, handle func(context.Context, *transport.Conn) error) server {
	tier.System(t)
	listener, err := transport.Listen("127.0.0.1:0")
	require.NoError(t, err)
	network, done := proof.NewSigner(), make(chan error)
	config := identity.Issue(network, proof.RoleGateway, "gateway").ServerTLS(network.Key())
	go func() {
		done <- transport.Serve(t.Context(), listener, config, nil, transport.Protocol{Name: protocol, Limits: limits, Serve: handle})
	}()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return server{network, listener.Addr().String()}
}

func (s server) dial(t testing.TB, id *identity.Identity) *transport.Conn {
	conn, err := transport.Dial(t.Context(), s.address, id.ClientTLS(s.network.Key(), proof.RoleGateway, protocol), limits)
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	return conn
}

// echo returns each payload, with the sender's key for a head.
func echo(_ context.Context, conn *transport.Conn) error {
	key := conn.Peer().Key
	for {
		frame, err := conn.Next()
		if err != nil {
			return err
		}
		payload, err := conn.Payload()
		if err != nil {
			return err
		}
		if err := conn.Send(frame.Kind, &key, payload); err != nil {
			return err
		}
	}
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	id := identity.New()
	conn := serve(t, echo).dial(t, id)
	require.Equal(t, "gateway", conn.Peer().Name)
	var sent [][]byte
	for i, size := range []int{0, 1, 40 << 10, 3, 3 << 20, 16 << 10, 0, 1 << 20, 5} {
		payload := make([]byte, size)
		rand.Read(payload)
		sent = append(sent, payload)
		require.NoError(t, conn.Send(transport.Kind(i), nil, payload[:size/3], payload[size/3:]))
	}
	for i, want := range sent {
		frame, err := conn.Next()
		require.NoError(t, err)
		require.Equal(t, transport.Kind(i), frame.Kind)
		var key proof.Key
		require.NoError(t, frame.Decode(&key))
		require.Equal(t, id.Key(), key)
		if i == 2 {
			continue // Next skips a payload that was not read.
		}
		got, err := conn.Payload()
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got))
	}
}

func TestOversizedFrameEndsTheLink(t *testing.T) {
	conn := serve(t, echo).dial(t, identity.New())
	require.NoError(t, conn.Send(1, nil, make([]byte, limits.Payload+1)))
	_, err := conn.Next()
	require.Error(t, err)
}

func TestSendNeverBlocksOnAPeerThatDoesNotRead(t *testing.T) {
	conn := serve(t, func(ctx context.Context, _ *transport.Conn) error { <-ctx.Done(); return nil }).dial(t, identity.New())
	payload := make([]byte, 1<<20)
	var err error
	for i := 0; i < 100 && err == nil; i++ {
		err = conn.Send(1, nil, payload)
	}
	require.ErrorIs(t, err, transport.ErrBacklog)
}

func TestFalseIdentitiesAreRefused(t *testing.T) {
	s := serve(t, echo)
	_, err := transport.Dial(t.Context(), s.address, identity.New().ClientTLS(proof.NewSigner().Key(), proof.RoleGateway, protocol), limits)
	require.ErrorContains(t, err, "another network")
	_, err = transport.Dial(t.Context(), s.address, identity.New().ClientTLS(s.network.Key(), proof.RoleLedger, protocol), limits)
	require.ErrorContains(t, err, "not a ledger")

	borrowed := identity.New()
	borrowed.Certificate = identity.Issue(s.network, proof.RoleReferee, "referee").Certificate
	for _, id := range []*identity.Identity{borrowed, identity.Issue(proof.NewSigner(), proof.RoleReferee, "referee")} {
		conn := s.dial(t, id) // In TLS 1.3 a client learns of its refusal at its first read.
		_ = conn.Send(1, nil)
		_, err := conn.Next()
		require.Error(t, err)
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for name, size := range map[string]int{"4KB": 4 << 10, "1MB": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			conn, payload := serve(b, echo).dial(b, identity.New()), make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				require.NoError(b, conn.Send(1, nil, payload))
				_, err := conn.Next()
				require.NoError(b, err)
				require.NoError(b, conn.ReadPayload(payload))
			}
		})
	}
}

// accepted returns both ends of a link. Nothing reads the accepted one.
func accepted(t *testing.T) (server, client *transport.Conn) {
	conns := make(chan *transport.Conn)
	client = serve(t, func(ctx context.Context, conn *transport.Conn) error {
		conns <- conn
		<-ctx.Done()
		return nil
	}).dial(t, identity.New())
	return <-conns, client
}

func TestExpiredFrameNeverLeaves(t *testing.T) {
	for _, size := range []int{10, 1 << 20} {
		var server, client *transport.Conn
		// A frame that is in time leaves. A busy machine needs a longer life for that.
		for life, left := 100*time.Millisecond, false; !left; life *= 2 {
			server, client = accepted(t)
			expiry := time.Now().Add(life)
			server.HoldUntil(expiry, 1, nil)
			server.Flush()
			_, err := client.Next()
			left = err == nil
			require.True(t, left || time.Now().After(expiry), err)
			time.Sleep(time.Until(expiry) + 100*time.Millisecond)
		}
		require.NoError(t, server.Send(2, nil))
		_, err := client.Next()
		require.NoError(t, err, "the expiry of a frame that has left binds no other")

		server.HoldUntil(time.Now(), 3, nil, make([]byte, size))
		server.Flush()
		_, err = client.Next()
		require.Error(t, err)
	}
}

func TestFrameThatExpiresBehindOthersNeverLeaves(t *testing.T) {
	server, client := accepted(t)
	for range 4 {
		require.NoError(t, server.Send(1, nil, make([]byte, 4<<20-100)))
	}
	server.HoldUntil(time.Now().Add(50*time.Millisecond), 2, nil)
	server.Flush()
	time.Sleep(100 * time.Millisecond)
	for frame, err := client.Next(); err == nil; frame, err = client.Next() {
		require.EqualValues(t, 1, frame.Kind)
	}
}

// deliver returns once a frame of kind 7 has reached the server's machine, where nothing reads it.
func deliver(t *testing.T, client, server *transport.Conn, payload []byte) {
	before := server.Arrived()
	require.NoError(t, client.Send(7, nil, payload))
	require.Eventually(t, func() bool { return server.Arrived() > before }, time.Minute, time.Millisecond)
}

func TestWhatAPeerSentIsReadThoughWritingToItHasFailed(t *testing.T) {
	server, client := accepted(t)
	deliver(t, client, server, nil)
	client.Close()
	require.Eventually(t, func() bool { return server.Send(1, nil) != nil }, 10*time.Second, 10*time.Millisecond)
	frame, err := server.Next()
	require.NoError(t, err)
	require.EqualValues(t, 7, frame.Kind)
	_, err = server.Next()
	require.Error(t, err)
}

func TestWhatHadComeIsReadAfterTheLinkIsGivenUp(t *testing.T) {
	for name, giveUp := range map[string]func(*transport.Conn){
		"aborted": (*transport.Conn).Abort,
		"backlog": func(server *transport.Conn) {
			for server.Send(1, nil, make([]byte, 1<<20)) == nil {
				continue
			}
		},
	} {
		server, client := accepted(t)
		deliver(t, client, server, []byte("earned"))
		giveUp(server)
		require.Error(t, server.Send(1, nil), name)
		_, err := server.Next()
		require.NoError(t, err, name)
		payload, err := server.Payload()
		require.NoError(t, err, name)
		require.Equal(t, "earned", string(payload), name)
		_, err = server.Next()
		require.Error(t, err, name)
	}
}

func TestPeerThatSendsWithoutPauseCannotKeepALinkFromCatchingUp(t *testing.T) {
	server, client := accepted(t)
	const ahead = 200
	send := func() { require.NoError(t, client.Send(1, nil, make([]byte, 1000))) }
	for range ahead {
		send()
	}
	_, err := server.Next()
	require.NoError(t, err)
	// The socket is never empty, since each frame that is read is replaced.
	asOf, read := time.Now(), 0
	for ; !server.CaughtUp(asOf); read++ {
		require.Less(t, read, 2*ahead)
		send()
		_, err := server.Next()
		require.NoError(t, err)
	}
	require.Positive(t, read)
}

func TestLinkIsCaughtUpOnlyWhenItsReaderHasAskedForMore(t *testing.T) {
	server, client := accepted(t)
	caughtUp := func() bool { return server.CaughtUp(time.Now()) }
	read, handled := make(chan struct{}), make(chan struct{})
	go func() {
		for _, err := server.Next(); err == nil; _, err = server.Next() {
			read <- struct{}{}
			<-handled
		}
	}()
	require.Eventually(t, caughtUp, time.Minute, time.Millisecond)
	for range 2 {
		require.NoError(t, client.Send(1, nil))
	}
	for range 2 {
		<-read
		require.False(t, caughtUp())
		handled <- struct{}{}
	}
	require.Eventually(t, caughtUp, time.Minute, time.Millisecond)

	for range 3 {
		require.NoError(t, server.Send(1, nil, make([]byte, 4<<20)))
	}
	require.Eventually(t, server.Full, time.Minute, time.Millisecond, "a peer that does not read is not this end's lag")
	// The writer is soon parked in the socket, and asking must not wait for it.
	for range 100 {
		server.Full()
		time.Sleep(time.Millisecond)
	}
}
