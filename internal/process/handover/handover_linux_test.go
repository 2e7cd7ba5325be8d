package handover

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const anyPort = "127.0.0.1:0"

// A process answers each connection with its number.
type process struct {
	*Ports
	address  string
	finished chan bool
}

func open(t *testing.T, name string, number byte) *process {
	ports, err := Open(name, true)
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	socket, err := ports.Listen(anyPort)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() {
		for conn, err := socket.Accept(); err == nil; conn, err = socket.Accept() {
			_, _ = conn.Write([]byte{number})
			conn.Close()
		}
	}()
	return &process{ports, socket.Addr().String(), make(chan bool, 8)}
}

func (p *process) serve(t *testing.T) *process {
	require.NoError(t, p.Take(func(string) error { return nil }))
	go p.AwaitSuccessor(t.Context(), func() (string, func(bool), error) { return "", func(taken bool) { p.finished <- taken }, nil })
	return p
}

func answerer(t *testing.T, address string) byte {
	conn, err := net.Dial("tcp", address)
	if !assert.NoError(t, err) {
		return 0
	}
	defer conn.Close()
	var number [1]byte
	_, err = io.ReadFull(conn, number[:])
	assert.NoError(t, err)
	return number[0]
}

func TestNoConnectionIsLostInManyHandOvers(t *testing.T) {
	name := rand.Text()
	current := open(t, name, 0).serve(t)
	address, done := current.address, make(chan struct{})
	var callers sync.WaitGroup
	defer callers.Wait()
	defer close(done)
	callers.Go(func() {
		for !t.Failed() {
			select {
			case <-done:
				return
			default:
				answerer(t, address)
			}
		}
	})
	for number := byte(1); number <= 100; number++ {
		next := open(t, name, number)
		require.Equal(t, number-1, answerer(t, address), "one that is still starting accepts nothing")
		next.serve(t)
		<-current.HandedOver()
		current.Close()
		require.Equal(t, number, answerer(t, address))
		current = next
	}
}

func TestASuccessorThatFailsChangesNothing(t *testing.T) {
	name := rand.Text()
	first := open(t, name, 1).serve(t)
	_, err := Open(name, false)
	require.ErrorIs(t, err, ErrRunning)

	open(t, name, 2).Close()
	unbound, inUse := open(t, name, 3), errors.New("in use")
	require.ErrorIs(t, unbound.Take(func(string) error { return inUse }), inUse)
	require.False(t, <-first.finished)
	require.EqualValues(t, 1, answerer(t, first.address))

	open(t, name, 4).serve(t)
	require.True(t, <-first.finished)
}
