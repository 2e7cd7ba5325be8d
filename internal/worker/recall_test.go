package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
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
