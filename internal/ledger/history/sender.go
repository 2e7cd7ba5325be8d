package history

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	sendEvery = 500 * time.Millisecond
	// A node that does not answer holds the others' news up for callTimeout.
	callTimeout = 2 * time.Second
)

// Nodes are the money group's.
type Nodes interface {
	MoneyNodes() (addresses []string)
	AudienceNode(address string) tombolav1connect.AudienceServiceClient
}

// CallEach calls these nodes at once, and returns when all have answered or run out of time.
func CallEach(ctx context.Context, nodes Nodes, addresses []string, call func(ctx context.Context, address string, node tombolav1connect.AudienceServiceClient)) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() { call(ctx, address, nodes.AudienceNode(address)) })
	}
	calls.Wait()
}

// A Sender takes records to every node that keeps the history, and holds them for one that is away. Its zero value is ready.
type Sender struct {
	mu   sync.Mutex
	news backlog
}

// Add is quick, and any goroutine may call it. The record must not change afterwards.
func (s *Sender) Add(r *pb.BroadcastRecord) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.news == nil {
		s.news = backlog{}
	}
	s.news.add(r)
}

func (s *Sender) takeNews() []*pb.BroadcastRecord {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.news.take(anyRecord)
}

// Run sends until ctx ends.
func (s *Sender) Run(ctx context.Context, nodes Nodes) {
	unsent := map[string]backlog{}
	pace.Repeat(ctx, sendEvery, func() {
		news, addresses := s.takeNews(), nodes.MoneyNodes()
		for _, address := range addresses {
			if unsent[address] == nil {
				unsent[address] = backlog{}
			}
			unsent[address].add(news...)
		}
		maps.DeleteFunc(unsent, func(address string, b backlog) bool { return len(b) == 0 || !slices.Contains(addresses, address) })
		CallEach(ctx, nodes, slices.Collect(maps.Keys(unsent)), func(ctx context.Context, address string, node tombolav1connect.AudienceServiceClient) {
			page := unsent[address].take(onePage())
			if _, err := node.MergeBroadcasts(ctx, &pb.BroadcastRecords{Records: page}); err != nil {
				unsent[address].add(page...)
			}
		})
	})
}
