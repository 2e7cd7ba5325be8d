package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestOfferAtALowerRateIsPutOffWithoutBlame(t *testing.T) {
	w := newWorker(t)
	g := w.gateway("gateway-1")
	w.start()
	s := g.welcome()
	o := s.offer(1)
	o.Rate, o.Tasks[0].Pay = ticket.DefaultRate/2, s.pay(o, o.Tasks[0].Profile, 1000)
	s.whole(o)
	s.declined(work.Full, "heard from the ledger")
	s.assign(1)
	s.result()
}

func TestBookIsInDoubtOnlyIfUnheardRoundsWouldHaveDrawnIt(t *testing.T) {
	cutOff := terms{round: 100, roundLength: time.Hour, learned: time.Now().Add(-30 * time.Hour)}
	for draw, doubt := range map[ticket.Round]bool{100: false, 110: true, 140: false} {
		require.Equal(t, doubt, cutOff.inDoubt(&work.Assign{Tasks: []work.Task{{Pay: &work.Pay{Book: ticket.Book{Draw: draw}}}}}), draw)
	}
}
