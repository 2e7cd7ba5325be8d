package standby

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	standbyv1 "github.com/tombola-live/tombola/api/tombola/standby/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// exchangeEvery is the pace while the queue is empty. A withdrawal of standby money waits about this long.
	exchangeEvery = 500 * time.Millisecond
	// batchPause leaves the money group to its other callers between two batches.
	batchPause = 25 * time.Millisecond
	// exchangeTimeout keeps a request fresh, since it says whether the queue has more.
	exchangeTimeout = 3 * time.Second
)

var queuedBytes = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tombola_ledger_standby_queued_bytes", Help: "Books, tickets and voids that the cell has taken in the money group's place, and has yet to hand over.",
})

// An Exchanger hands a State's queue over to the money group, and brings back the changes to its allowances.
type Exchanger struct {
	State *State
	// Leading reports whether this node may commit the cell's commands.
	Leading func() bool
	Propose func(ctx context.Context, command []byte) (proto.Message, error)
	// Call calls the money group, and tries again until its context ends.
	Call func(context.Context, *pb.ExchangeStandbyRequest) (*pb.ExchangeStandbyResponse, error)
}

// Run returns when ctx ends.
func (e Exchanger) Run(ctx context.Context) {
	for wait := batchPause; pace.Sleep(ctx, wait); queuedBytes.Set(float64(e.State.QueuedBytes())) {
		if wait = exchangeEvery; !e.Leading() {
			continue
		}
		if news, err := e.exchange(ctx); err != nil {
			slog.Debug("the cell will ask for standby money again", "error", err)
		} else if news {
			wait = batchPause
		}
	}
}

// exchange reports whether the answer changed anything. The money group is then told so at once.
func (e Exchanger) exchange(ctx context.Context) (news bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	answer, err := e.Call(ctx, e.State.Request())
	if news = err == nil && e.State.IsNews(answer); news {
		_, err = e.Propose(ctx, Encode(&standbyv1.Command{Change: &standbyv1.Command_Answer{Answer: answer}}))
	}
	return news, err
}

// QueuedBytes returns the size of what the money group has yet to acknowledge.
func (s *State) QueuedBytes() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.queue.bytes
}
