package transport_test

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
)

func roundTrip(t *testing.T, conn *transport.Conn, size int) {
	t.Helper()
	sent := make([]byte, size)
	rand.Read(sent)
	require.NoError(t, conn.Send(1, nil, sent))
	_, err := conn.Next()
	require.NoError(t, err)
	came, err := conn.Payload()
	require.NoError(t, err)
	require.Equal(t, sent, came)
}

// widened returns an echoed link, once both directions have left its first connection.
func widened(t *testing.T, serve func(context.Context, *transport.Conn) error) (server, client *transport.Conn) {
	conns := make(chan *transport.Conn)
	client = dialWith(t, func(ctx context.Context, conn *transport.Conn) error {
		defer conn.AcceptLanes()()
		conns <- conn
		return serve(ctx, conn)
	})
	server = <-conns
	require.NoError(t, client.LimitUnsent())
	opened := make(chan error, 1)
	go func() { opened <- client.Widen(t.Context()) }()
	for size := 1; !server.ReadsLanes(); size = size*7%50_000 + 1 {
		roundTrip(t, client, size)
	}
	require.NoError(t, <-opened)
	return server, client
}

func dialWith(t *testing.T, handle func(context.Context, *transport.Conn) error) *transport.Conn {
	return serve(t, handle).dial(t, identity.New())
}

func TestLinkMovesToLanesInMidStreamAndEndsOnThem(t *testing.T) {
	ended := make(chan error, 1)
	server, client := widened(t, func(ctx context.Context, conn *transport.Conn) error {
		ended <- echo(ctx, conn)
		return nil
	})
	for _, size := range []int{0, 1, 5599, 5600, 90_000, 4 << 20} {
		roundTrip(t, client, size)
		asOf := time.Now()
		require.Eventually(t, func() bool { return server.CaughtUp(asOf) }, time.Minute, time.Millisecond)
		require.Eventually(t, func() bool { return server.Arrived() == server.Consumed() }, time.Minute, time.Millisecond)
	}
	client.Finish()
	require.ErrorIs(t, <-ended, io.EOF)
}

func TestWhatHasComeOnLanesCountsAsArrivedThoughItIsUnread(t *testing.T) {
	resume, read := make(chan struct{}), make(chan int)
	server, client := widened(t, func(ctx context.Context, conn *transport.Conn) error {
		for frame, err := conn.Next(); frame.Kind != 2; frame, err = conn.Next() {
			if payload, _ := conn.Payload(); err != nil || conn.Send(1, nil, payload) != nil {
				return err
			}
		}
		<-resume
		payload, _ := conn.Payload()
		read <- len(payload)
		return ctx.Err()
	})
	const size = 200_000
	before := server.Arrived()
	require.NoError(t, client.Send(2, nil, make([]byte, size)))
	client.Finish()
	require.Eventually(t, func() bool { return server.Arrived() >= before+size }, time.Minute, time.Millisecond)
	require.False(t, server.CaughtUp(time.Now()))
	close(resume)
	require.Equal(t, size, <-read)
}

func TestLinkStaysAsItIsWhenItsLanesAreRefused(t *testing.T) {
	s := serve(t, echo)
	client := s.dial(t, identity.New())
	require.NoError(t, client.Widen(t.Context()))
	stranger, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	defer stranger.Close()
	_, err = stranger.Write(make([]byte, 18))
	require.NoError(t, err)
	_, err = stranger.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	roundTrip(t, client, 1<<20)
}
