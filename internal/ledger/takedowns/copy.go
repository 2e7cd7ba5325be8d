package takedowns

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// A Copy is a recorder's. The zero value is that of a network before version 8, which keeps no takedowns. Any goroutine may call it.
type Copy struct {
	mu sync.RWMutex
	// end is nil until a feed has had takedowns.
	end     *pb.TakedownCursor
	batches map[uint64]*batch
	state   State
}

// A State says how far a copy has come.
type State struct {
	// Kept says that the ledger keeps takedowns.
	Kept bool
	// Loading says that the copy has yet to reach the newest batch for the first time.
	Loading bool
	// Oldest and Newest are the numbers of the ledger's batches.
	Oldest, Newest uint64
}

type batch struct {
	deleted   map[Key]struct{}
	withdrawn map[Key][]proof.Withdrawn
}

// End returns where the next feed should begin.
func (c *Copy) End() *pb.TakedownCursor {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.end
}

// State is as of the last feed.
func (c *Copy) State() State {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state
}

// Apply takes a feed, which may be nil, or late.
func (c *Copy) Apply(feed *pb.TakedownFeed) error {
	var added pb.CommitTakedownsRequest
	if err := proto.Unmarshal(feed.GetTakedowns(), &added); err != nil {
		return fmt.Errorf("the ledger's takedowns: %w", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if feed == nil { // A restore can go back to before version 8.
		c.state.Kept, c.state.Loading = false, false
		return nil
	}
	from := feed.From
	if c.end == nil || c.end.RestoreEpoch != from.RestoreEpoch {
		c.batches, c.state = map[uint64]*batch{}, State{Kept: true, Loading: true}
	}
	if c.batches[from.Batch] == nil {
		c.batches[from.Batch] = &batch{map[Key]struct{}{}, map[Key][]proof.Withdrawn{}}
	}
	for _, t := range added.Takedowns {
		c.batches[from.Batch].add(t)
	}
	c.end = &pb.TakedownCursor{RestoreEpoch: from.RestoreEpoch, Batch: from.Batch, Offset: from.Offset + uint32(len(feed.Takedowns))}
	c.state = State{true, c.state.Loading && HasMore(feed), max(c.state.Oldest, feed.OldestBatch), max(c.state.Newest, feed.NewestBatch)}
	maps.DeleteFunc(c.batches, func(number uint64, _ *batch) bool { return number < c.state.Oldest })
	return nil
}

func (b *batch) add(t *pb.Takedown) {
	key := Key(t.Recording)
	if t.Rendition == "" {
		b.deleted[key] = struct{}{}
	} else {
		b.withdrawn[key] = append(b.withdrawn[key], proof.Withdrawn{Entry: t.Entry, Rendition: proof.RenditionName(t.Rendition)})
	}
}

// Of returns a recording's.
func (c *Copy) Of(id string) (deleted bool, withdrawn []proof.Withdrawn) {
	key := KeyOf(id)
	c.mu.RLock()
	defer c.mu.RUnlock()
	for number := c.state.Oldest; number <= c.state.Newest; number++ {
		b := c.batches[number]
		if b == nil {
			continue
		}
		_, here := b.deleted[key]
		deleted = deleted || here
		for _, w := range b.withdrawn[key] {
			if !slices.Contains(withdrawn, w) {
				withdrawn = append(withdrawn, w)
			}
		}
	}
	return deleted, withdrawn
}
