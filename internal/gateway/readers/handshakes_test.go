package readers

import (
	"crypto/rsa"
	"math/big"
	"net"
	"slices"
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
	host   byte
}

func (c *caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.host)} }

func (c *caller) Close() error {
	c.closed = true
	return nil
}

func nobody(string) bool { return false }

// lobbyOf has all the CPU that it wants, and dial returns once a connection waits in it.
func lobbyOf(t *testing.T, most int, sender func(string) bool) (dial func(net.Conn), accept func() net.Conn) {
	q, kernel := New(), arrivals{conns: make(chan net.Conn)}
	t.Cleanup(func() { close(kernel.conns) })
	q.acceptCredit = time.Hour
	l := q.SecureListener(kernel, nil, most, sender)
	dial = func(conn net.Conn) {
		kernel.conns <- conn
		synctest.Wait()
	}
	return dial, func() net.Conn {
		conn, err := l.Accept()
		require.NoError(t, err)
		return conn
	}
}

func TestTheNewestConnectionGetsTheNextHandshakeOnceSomeAreTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, kernel := New(), arrivals{conns: make(chan net.Conn)}
		q.acceptCredit = time.Hour
		l, callers := q.SecureListener(kernel, nil, 3, nobody), make([]caller, 5)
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

func TestCallersThatAllWaitAreServedInTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial, accept := lobbyOf(t, 1000, nobody)
		callers := make([]caller, 400)
		for i := range 200 {
			dial(&callers[2*i])
			dial(&callers[2*i+1])
			time.Sleep(50 * time.Millisecond)
			require.Same(t, &callers[i], accept())
		}
	})
}

// A socket is a real one, whose peer can hang up.
type socket struct{ *net.UnixConn }

func (socket) RemoteAddr() net.Addr { return new(caller).RemoteAddr() }

func TestACallerThatOutwaitsACrowdIsServedAndNoneThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial, accept := lobbyOf(t, 1000, nobody)
		for range 20 {
			client, server := dialled(t, "hello")
			require.NoError(t, client.Close())
			dial(server)
		}
		uploader := new(caller)
		dial(uploader)
		time.Sleep(2 * time.Second)
		for range 10 {
			newest := new(caller)
			dial(newest)
			require.Same(t, newest, accept())
		}
		time.Sleep(patient)
		dial(new(caller))
		dial(new(caller))
		require.True(t, slices.Contains([]net.Conn{accept(), accept()}, net.Conn(uploader)))
	})
}

func TestASendersAddressGoesAheadOfACrowdFromManyOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial, accept := lobbyOf(t, 100, func(origin string) bool { return origin == "127.0.0.255" })
		for i := range 200 {
			dial(&caller{host: byte(i)})
			if i%20 == 19 {
				uploader := &caller{host: 255}
				dial(uploader)
				dial(&caller{host: byte(i + 1)})
				require.True(t, slices.Contains([]net.Conn{accept(), accept()}, net.Conn(uploader)))
			}
		}
	})
}

func TestAHandshakeWithALargeRSAKeyTakesMoreOfABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, kernel := New(), arrivals{conns: make(chan net.Conn, 1)}
		defer close(kernel.conns)
		q.acceptCredit = time.Second
		kernel.conns <- new(caller)
		key := &rsa.PrivateKey{PublicKey: rsa.PublicKey{N: new(big.Int).Lsh(big.NewInt(1), 4095)}}
		_, err := q.SecureListener(kernel, key, 1, nobody).Accept()
		require.NoError(t, err)
		require.Greater(t, time.Second-q.acceptCredit, 8*time.Millisecond)
	})
}

func TestACrowdThatIsAboutToHangUpIsRefusedBeforeAnyIsServed(t *testing.T) {
	now := time.Now()
	l := impatientLaneOf(2*crowd, now.Add(-2*hangsUpAfter))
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

// handshakesUntilServed has others dial that many times for each handshake, before and after a viewer who dials once.
func handshakesUntilServed(t *testing.T, viewer *caller, dials int, other func() *caller) (count int) {
	synctest.Test(t, func(t *testing.T) {
		dial, accept := lobbyOf(t, 100, nobody)
		for count = -100; count < 2000; count++ {
			if count == 0 {
				dial(viewer)
			}
			for range dials {
				dial(other())
			}
			if accept() == viewer {
				return
			}
		}
	})
	return count
}

func TestAFewAddressesThatDialWithoutPauseKeepNoOtherOut(t *testing.T) {
	for _, c := range []struct{ addresses, dials int }{{1, 1}, {1, 3}, {1, 150}, {3, 3}, {3, 150}} {
		dialled := 0
		flood := func() *caller { dialled++; return &caller{host: byte(dialled % c.addresses)} }
		require.Less(t, handshakesUntilServed(t, &caller{host: 200}, c.dials, flood), 2, "%+v", c)
	}
}

// A handshake names no channel, so a viewer of another channel cannot be told from the crowd, and has its odds.
// One gives up after 2 s, in which a core makes about 1,000 handshakes with an RSA key, and dials again.
func TestAViewerOfAnotherChannelHasTheOddsOfTheCrowdThatItComesAmong(t *testing.T) {
	const dials, rounds = 3, 900
	synctest.Test(t, func(t *testing.T) {
		dial, accept := lobbyOf(t, 100, nobody)
		viewers, served := map[net.Conn]bool{}, 0
		for round := range rounds {
			for place := range dials {
				c := new(caller)
				viewers[c] = place == round%dials
				dial(c)
			}
			if viewers[accept()] {
				served++
			}
		}
		require.InEpsilon(t, rounds/dials, served, 0.1, "a third of the calls get a third of the handshakes")
	})
}

func TestAnAnswerThatCostsSeveralBatchesIsPaidForBeforeTheNext(t *testing.T) {
	q := New()
	require.NoError(t, q.wait(t.Context(), "news", connection{number: 1}, 3*leastBatch))
	for range 2 {
		<-q.spent
		q.round(time.Now(), leastBatch)
		require.LessOrEqual(t, q.credit, time.Duration(0))
	}
	<-q.spent
	q.round(time.Now(), leastBatch)
	require.Equal(t, leastBatch, q.credit)
}
