package disputes

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// askEvery is the pace of lists, and of filings that a node did not take.
	askEvery = 250 * time.Millisecond
	// The first is for a list, and the second for a call with evidence.
	listTimeout, evidenceTimeout = 3 * time.Second, 30 * time.Second
)

// Nodes are some ledger nodes, which may come and go.
type Nodes struct {
	Addresses func() []string
	Client    func(address string) api.DocketServiceClient
}

// each runs a loop for every node, until that is no longer named or ctx ends.
func (n Nodes) each(ctx context.Context, loop func(ctx context.Context, address string)) {
	var loops sync.WaitGroup
	defer loops.Wait()
	stops := map[string]func(){}
	for again := true; again; again = pace.Sleep(ctx, pace.Until(askEvery)) {
		named := n.Addresses()
		for address, stop := range stops {
			if !slices.Contains(named, address) {
				stop()
				delete(stops, address)
			}
		}
		for _, address := range named {
			if stops[address] != nil {
				continue
			}
			ctx, cancel := context.WithCancel(ctx)
			ended := make(chan struct{})
			stops[address] = func() { cancel(); <-ended }
			loops.Go(func() {
				defer close(ended)
				loop(ctx, address)
			})
		}
	}
}

// follow lists a node's disputes until ctx ends. take gets all of them, or those that have changed since a list that it took.
func (n Nodes) follow(ctx context.Context, address string, take func(list *pb.ListDisputesResponse, all bool, err error) (taken bool)) {
	node, request := n.Client(address), new(pb.ListDisputesRequest)
	var backoff pace.Backoff
	var gap time.Duration
	for again := true; again; again = pace.Sleep(ctx, pace.After(gap-askEvery, askEvery)) {
		call, cancel := context.WithTimeout(ctx, listTimeout)
		began := time.Now()
		list, err := node.ListDisputes(call, request)
		gap = backoff.Gap(askEvery, time.Since(began))
		if cancel(); take(list, list.GetEra() != request.Era, err) && err == nil {
			request = &pb.ListDisputesRequest{Era: list.Era, Serial: list.Serial}
		}
	}
}

// filedAt returns when a listed dispute was filed, by this machine's clock.
func filedAt(listed *pb.Dispute) time.Time {
	return time.Now().Add(-time.Duration(min(listed.AgeMs, uint64(2*keptFor.Milliseconds()))) * time.Millisecond)
}
