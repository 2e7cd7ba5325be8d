package history

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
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

// CallEach calls these nodes at once, and returns when all have answered or run out of time. It reports how long the quickest took, if there was any.
func CallEach(ctx context.Context, nodes Nodes, addresses []string, call func(ctx context.Context, address string, node tombolav1connect.AudienceServiceClient)) (quickest time.Duration, called bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var first sync.Once
	began := time.Now()
	for _, address := range addresses {
		calls.Go(func() {
			call(ctx, address, nodes.AudienceNode(address))
			first.Do(func() { quickest = time.Since(began) })
		})
	}
	calls.Wait()
	return quickest, len(addresses) > 0
}

// A Sender takes records to every node that keeps the history, and holds them for one that is away. Its zero value is ready.
type Sender struct {
	mu   sync.Mutex
	news backlog
	// untaken has what no node has yet. file is where Keep puts that, and isKept says that it may have some.
	untaken backlog
	file    string

	keeping sync.Mutex
	isKept  bool
}

// Resume takes up what an earlier run has kept in a file.
func (s *Sender) Resume(file string) {
	var kept pb.BroadcastRecords
	data, err := os.ReadFile(file)
	if s.file, s.isKept = file, err == nil; s.isKept && proto.Unmarshal(data, &kept) == nil {
		for _, r := range kept.Records {
			s.Add(r)
		}
	}
}

// Keep writes the news that no node has taken to that file. It must come before a snapshot replaces the entries that would tell that again.
func (s *Sender) Keep() error {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	s.mu.Lock()
	records := slices.Collect(maps.Values(s.untaken))
	s.mu.Unlock()
	if len(records) == 0 && !s.isKept {
		return nil
	}
	err := durable.WriteFile(s.file, pbconv.Append(nil, &pb.BroadcastRecords{Records: records}), 0o600)
	s.isKept = err != nil || len(records) > 0
	return err
}

func (s *Sender) noteTaken(page []*pb.BroadcastRecord) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range page {
		if key := (recordKey{r.Channel, r.Number}); s.untaken[key] != nil && !addsTo(merge(r, s.untaken[key]), r) {
			delete(s.untaken, key)
		}
	}
}

// Add is quick, and any goroutine may call it. The record must not change afterwards.
func (s *Sender) Add(r *pb.BroadcastRecord) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.news == nil {
		s.news, s.untaken = backlog{}, backlog{}
	}
	s.news.add(r)
	s.untaken.add(r)
}

func (s *Sender) takeNews() []*pb.BroadcastRecord {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.news.take(anyRecord)
}

// Run sends until ctx ends.
func (s *Sender) Run(ctx context.Context, nodes Nodes) {
	unsent := map[string]backlog{}
	pace.RepeatCall(ctx, sendEvery, func() (time.Duration, bool) {
		news, addresses := s.takeNews(), nodes.MoneyNodes()
		for _, address := range addresses {
			if unsent[address] == nil {
				unsent[address] = backlog{}
			}
			unsent[address].add(news...)
		}
		maps.DeleteFunc(unsent, func(address string, b backlog) bool { return len(b) == 0 || !slices.Contains(addresses, address) })
		return CallEach(ctx, nodes, slices.Collect(maps.Keys(unsent)), func(ctx context.Context, address string, node tombolav1connect.AudienceServiceClient) {
			page := unsent[address].take(onePage())
			if _, err := node.MergeBroadcasts(ctx, &pb.BroadcastRecords{Records: page}); err != nil {
				unsent[address].add(page...)
			} else {
				s.noteTaken(page)
			}
		})
	})
}
