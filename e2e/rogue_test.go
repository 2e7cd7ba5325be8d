package e2e

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
)

// A rogueLink sends a bad message when its worker is given an attempt, unless another link has.
type rogueLink struct {
	*transport.Conn
	next *atomic.Pointer[misdeed]
	done *misdeed
}

type misdeed struct {
	send func(*transport.Conn, work.TaskID) error
	// lost is closed when the link that sent it has ended.
	lost chan struct{}
}

func (l *rogueLink) Next() (transport.Frame, error) {
	frame, err := l.Conn.Next()
	var assign work.Assign
	switch {
	case err != nil && l.done != nil:
		close(l.done.lost)
		l.done = nil
	case err == nil && l.done == nil && frame.Kind == work.KindAssign && frame.Decode(&assign) == nil:
		if l.done = l.next.Swap(nil); l.done != nil {
			_ = l.done.send(l.Conn, assign.Tasks[0].ID) // A failure ends the link too soon to be told apart.
		}
	}
	return frame, err
}

func TestWorkerThatBreaksTheStreamingProtocolLosesItsLink(t *testing.T) {
	t.Parallel()
	progress := func(conn *transport.Conn, attempt, task work.TaskID, bytes int) error {
		return conn.Send(work.KindProgress, &work.Progress{Attempt: attempt, Pieces: []work.Piece{{Task: task, Bytes: uint32(bytes)}}}, make([]byte, bytes))
	}
	for name, send := range map[string]func(*transport.Conn, work.TaskID) error{
		"a result before the trailer": func(conn *transport.Conn, id work.TaskID) error {
			return conn.Send(work.KindResult, &work.Result{ID: id})
		},
		"more output than any source gives": func(conn *transport.Conn, id work.TaskID) error {
			return errors.Join(progress(conn, id, id, 188), progress(conn, id, id, proof.MaxOutputBytes))
		},
		"a task that it does not hold": func(conn *transport.Conn, id work.TaskID) error { return progress(conn, id, id+100, 188) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, cluster.Spec{Ledgers: 1})
			deed, next := &misdeed{send, make(chan struct{})}, new(atomic.Pointer[misdeed])
			next.Store(deed)
			for _, w := range n.Workers {
				n.impersonate(w, func(cfg *worker.Config) {
					cfg.WrapLink = func(_ string, conn *transport.Conn) worker.Link { return &rogueLink{Conn: conn, next: next} }
				})
			}
			b := n.broadcaster("rogue", n.Gateways[0])
			a := b.arriving(streamedBytes)
			answer := a.sendBy(b.sender)
			a.writeUntil(a.DurationMs)
			select {
			case <-deed.lost:
			default:
				t.Error("the worker kept its link")
			}
			a.finish()
			n.requireListed(<-answer)
			require.True(t, n.Gateways[0].Running())
		})
	}
}

// The source may be at fault, so the worker keeps its link, and with it its tasks for other channels.
func TestOutputOverItsBoundCostsOnlyItsTask(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	deed, next := &misdeed{lost: make(chan struct{})}, new(atomic.Pointer[misdeed])
	deed.send = func(conn *transport.Conn, id work.TaskID) error {
		const bytes = 4 * streamedBytes
		return conn.Send(work.KindProgress, &work.Progress{Attempt: id, Pieces: []work.Piece{{Task: id, Bytes: bytes}}}, make([]byte, bytes))
	}
	next.Store(deed)
	for _, w := range n.Workers {
		n.impersonate(w, func(cfg *worker.Config) {
			cfg.WrapLink = func(_ string, conn *transport.Conn) worker.Link { return &rogueLink{Conn: conn, next: next} }
		})
	}
	b := n.broadcaster("large", n.Gateways[0])
	a := b.arriving(streamedBytes)
	answer := a.sendBy(b.sender)
	a.writeUntil(a.DurationMs)
	a.finish()
	n.requireListed(<-answer)
	require.Nil(t, next.Load())
	select {
	case <-deed.lost:
		t.Error("the worker lost its link")
	default:
	}
}
