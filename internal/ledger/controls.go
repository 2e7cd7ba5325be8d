package ledger

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const controlPoll = 20 * time.Millisecond

// controlForwarder carries each end, suspension and change of access or of recording from the money group to the channel's playlist group, which enforces it.
// Every node does so from its own copy of both, so neither a crash nor an election between the two commits loses one.
type controlForwarder struct {
	// control is playlink.Server.Control.
	control func(channel string, control playlist.ChannelControl) (applied bool)

	mu      sync.Mutex
	pending map[string]playlist.ChannelControl
	// next is the channel whose next order is fresh, if any.
	next string
}

func (b *controlForwarder) ending(channel string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.next = channel
}

func (b *controlForwarder) add(channel string, ends uint32, suspended bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if ends == 0 { // The channel is being forgotten.
		delete(b.pending, channel)
		return
	}
	order := b.pending[channel]
	order.Ends, order.Suspended, order.Fresh = uint64(ends), suspended, order.Fresh || b.next == channel
	b.pending[channel], b.next = order, ""
}

func (b *controlForwarder) setAccess(c *pb.Channel, version uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	order := b.pending[c.Name]
	order.Access, order.Recording = playview.AccessOf(c, version), playlist.RecordingOrderOf(c.Settings.GetRecording())
	b.pending[c.Name] = order
}

func (b *controlForwarder) waiting() map[string]playlist.ChannelControl {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.pending)
}

// push passes orders on, and takes out those that have been applied.
func (b *controlForwarder) push(orders map[string]playlist.ChannelControl) {
	for channel, o := range orders {
		if b.control(channel, o) {
			delete(orders, channel)
			b.mu.Lock()
			if b.pending[channel] == o {
				delete(b.pending, channel)
			}
			b.mu.Unlock()
		}
	}
}

func (b *controlForwarder) run(ctx context.Context) {
	for pace.Sleep(ctx, controlPoll) {
		b.push(b.waiting())
	}
}

// await returns once the playlist group enforces all that this node has applied of a channel, or with none of every channel.
func (b *controlForwarder) await(ctx context.Context, channel string) error {
	orders := b.waiting()
	maps.DeleteFunc(orders, func(name string, _ playlist.ChannelControl) bool { return channel != "" && name != channel })
	for b.push(orders); len(orders) > 0; b.push(orders) {
		if !pace.Sleep(ctx, controlPoll) {
			return fmt.Errorf("the change is made, but its playlist group has not taken it up yet: %w", ctx.Err())
		}
	}
	return nil
}
