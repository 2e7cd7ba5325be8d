package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/wallet"
	"github.com/tombola-live/tombola/proof"
)

func TestResultIsKeptForTheNextLinkUntilItIsRead(t *testing.T) {
	w := newWorker(t)
	g := w.gateway("gateway-1")
	w.start()
	s := g.welcome()
	s.assign(1)
	read, _ := s.result()
	o := s.assign(1)
	lost, _ := s.result()
	s.send(work.KindRead, &work.Cancel{ID: read.ID})
	s.send(work.KindRecall, &work.Cancel{ID: read.ID})
	s.declined(work.Cancelled, "")
	s.conn.Close()

	next := g.welcome()
	next.assign(1)
	later, _ := next.result()
	next.send(work.KindRead, &work.Cancel{ID: later.ID})
	next.send(work.KindRecall, &work.Cancel{ID: lost.ID})
	again, output := next.result()
	require.Equal(t, lost.Receipt, again.Receipt)
	require.Equal(t, lost.Receipt.Output, proof.Sum(output))

	next.send(work.KindRepay, &work.Repay{Task: lost.ID, Pay: *s.pay(o, o.Tasks[0].Profile, 2000)})
	require.Eventually(t, func() bool { return w.summary().Pending == 4 }, time.Minute, time.Millisecond)
}

func TestAResultThatIsHandedInAgainCountsOnce(t *testing.T) {
	w := newWorker(t)
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()
	o := s.assign(1)
	lost, _ := s.result()
	for range 2 {
		s.conn.Close()
		s = g.welcome()
		s.send(work.KindRecall, &work.Cancel{ID: lost.ID})
		s.result()
	}
	stop()
	require.NoError(t, wait())
	require.Equal(t, wallet.Totals{Jobs: 1, Expected: o.price(o.Tasks[0].Profile, 2000)}, w.summary().Totals)
}

func TestResultThatNeverLeftIsKeptThroughItsGatewaysAbsence(t *testing.T) {
	for name, closes := range map[string]bool{"its link ends": true, "the end of its link is not heard": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorker(t)
			held, linked := w.holdRenditions(), false
			w.cfg.WrapLink = func(_ string, conn *transport.Conn) Link {
				if linked {
					return wideLink{conn}
				}
				linked = true
				return &fullLink{Conn: conn}
			}
			g := w.gateway("gateway-1")
			w.start()
			s := g.welcome()
			id := s.assign(1).Tasks[0].ID
			receive(t, held).release()

			// A new address ends the worker's route, as an absence does.
			back := w.gateway("gateway-1")
			back.incarnation = g.incarnation
			next := back.accept()
			if closes {
				s.conn.Close()
			}
			next.send(work.KindWelcome, &work.Welcome{Incarnation: *g.incarnation.Certificate})
			next.send(work.KindRecall, &work.Cancel{ID: id})
			result, output := next.result()
			require.Equal(t, id, result.ID)
			require.Equal(t, result.Receipt.Output, proof.Sum(output))
			s.conn.Close()
		})
	}
}
