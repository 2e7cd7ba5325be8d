package readers

import (
	"crypto/rsa"
	"math/big"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type arrivals struct {
	net.Listener
	conns chan net.Conn
}

func (a arrivals) Accept() (net.Conn, error) {
	if conn, open := <-a.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

type caller struct {
	net.Conn
	closed bool
}

func (c *caller) Close() error {
	c.closed = true
	return nil
}

func TestTheNewestConnectionGetsTheNextHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, kernel := New(), arrivals{conns: make(chan net.Conn)}
		q.acceptCredit = time.Hour
		l, callers := q.SecureListener(kernel, nil, 3), make([]caller, 5)
		for i := range callers {
			kernel.conns <- &callers[i]
		}
		synctest.Wait()
		for _, want := range []int{4, 3} {
			conn, err := l.Accept()
			require.NoError(t, err)
			require.Same(t, &callers[want], conn)
		}
		require.Equal(t, []caller{{closed: true}, {closed: true}, {}, {}, {}}, callers)

		close(kernel.conns)
		synctest.Wait()
		_, err := l.Accept()
		require.ErrorIs(t, err, net.ErrClosed)
		require.True(t, callers[2].closed)
	})
}

func TestAHandshakeWithALargeRSAKeyTakesMoreOfABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, kernel := New(), arrivals{conns: make(chan net.Conn, 1)}
		defer close(kernel.conns)
		q.acceptCredit = time.Second
		kernel.conns <- new(caller)
		key := &rsa.PrivateKey{PublicKey: rsa.PublicKey{N: new(big.Int).Lsh(big.NewInt(1), 4095)}}
		_, err := q.SecureListener(kernel, key, 1).Accept()
		require.NoError(t, err)
		require.Greater(t, time.Second-q.acceptCredit, 8*time.Millisecond)
	})
}

func TestACrowdThatIsAboutToHangUpIsRefusedBeforeAnyIsServed(t *testing.T) {
	now := time.Now()
	l := laneOf(2*crowd, now.Add(-2*holdFor))
	l.ageLead = 0
	for len(l.byArrival) >= crowd {
		turn, refusal := l.next(now)
		require.ErrorIs(t, refusal, errBusy)
		l.remove(turn)
	}
	_, refusal := l.next(now)
	require.NoError(t, refusal)
}

func TestAHandshakeThatCostsSeveralBatchesWaitsForThemAll(t *testing.T) {
	q := New()
	q.accept(3 * forAccepts(leastBatch))
	for range 2 {
		<-q.spent
		q.round(time.Now(), leastBatch)
		require.LessOrEqual(t, q.acceptCredit, time.Duration(0))
	}
	<-q.spent
	q.round(time.Now(), leastBatch)
	require.Equal(t, forAccepts(leastBatch), q.acceptCredit)
}
