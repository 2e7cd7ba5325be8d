package transport

import (
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"
)

// When a ledger node stalls, all of its callers dial again. Each handshake takes about a millisecond of CPU, and Go would
// run thousands of them ahead of the node's next heartbeat. It would lose its groups, and its links would time out again.
// So handshakes take turns, and each is followed by a rest as long as itself. A starved node thus starts few.

// handshakeWait is shorter than any dialler's patience, so no turn goes to one that has left.
const handshakeWait = 1500 * time.Millisecond

var errNoTurn = errors.New("too many handshakes are waiting")

// handshakeTurns has a queue for each protocol, so that other nodes do not wait behind gateways, nor those behind workers.
type handshakeTurns map[string]chan struct{}

func newHandshakeTurns(protocols []string) handshakeTurns {
	turns := handshakeTurns{"": make(chan struct{}, 1)}
	for _, name := range protocols {
		turns[name] = make(chan struct{}, runtime.GOMAXPROCS(0))
	}
	return turns
}

// take waits for the turn of a client that offers these protocols. Call end once its costly part is done.
func (t handshakeTurns) take(offered []string) (end func(), err error) {
	queue := t[""]
	if i := slices.IndexFunc(offered, func(name string) bool { return t[name] != nil }); i >= 0 {
		queue = t[offered[i]]
	}
	select {
	case queue <- struct{}{}:
	case <-time.After(handshakeWait):
		return nil, errNoTurn
	}
	began := time.Now()
	return sync.OnceFunc(func() { time.AfterFunc(time.Since(began), func() { <-queue }) }), nil
}

// await is for tls.Config.GetConfigForClient. The turn ends when the server's answer is written, so a slow client does not hold it.
func (t handshakeTurns) await(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
	if hello.Conn.(*socket).endTurn, err = t.take(hello.SupportedProtos); err != nil {
		return nil, err
	}
	return noteOffer(hello)
}
