package ledger

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	controlPoll = 20 * time.Millisecond
	// controlsAtOnce is for each poll. A change to an account orders all of its channels, and segments would queue behind those.
	controlsAtOnce = 1024
)

// controlForwarder carries each end, suspension and change of access or of recording from the money group to the channel's playlist group, which enforces it.
// Every node does so from its own copy of both, so neither a crash nor an election between the two commits loses one.
type controlForwarder struct {
	// control is playlink.Server.Control.
	control func(channel string, control playlist.ChannelControl) (applied bool)

	mu sync.Mutex
	// pending has controls that are replaced, and never changed in place.
	pending map[string]*playlist.ChannelControl
	// next is the channel whose next order is fresh, if any, and counted goes with the next order.
	next    string
	counted []playlist.CountedEnd
}

func (b *controlForwarder) setCounted(ends []*pb.CountedEnd) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.counted = playlist.CountedEndsOf(ends)
}

// edit needs the lock.
func (b *controlForwarder) edit(channel string) *playlist.ChannelControl {
	if b.pending == nil {
		b.pending = map[string]*playlist.ChannelControl{}
	}
	b.pending[channel] = new(*cmp.Or(b.pending[channel], new(playlist.ChannelControl)))
	return b.pending[channel]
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
	order := b.edit(channel)
	order.Ends, order.Suspended, order.Counted, order.Fresh = uint64(ends), suspended, b.counted, order.Fresh || b.next == channel
	b.next = ""
}

func (b *controlForwarder) setAccess(c *pb.Channel, version uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	order := b.edit(c.Name)
	order.Access, order.Recording = playview.AccessOf(c, version), playlist.RecordingOrderOf(c.Settings.GetRecording())
}

// waiting returns up to so many orders, from a random place among them, so that those of a group with no leader hold up no others.
func (b *controlForwarder) waiting(most int) (orders map[string]*playlist.ChannelControl, isAll bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.pending) == 0 {
		b.pending = nil // A map keeps the size that it once had.
		return nil, true
	}
	orders = map[string]*playlist.ChannelControl{}
	for channel, o := range b.pending {
		if len(orders) == most {
			return orders, false
		}
		orders[channel] = o
	}
	return orders, true
}

// waitingFor returns a channel's order, or with no channel all of them. It reports false while those are too many to push at once.
func (b *controlForwarder) waitingFor(channel string) (_ map[string]*playlist.ChannelControl, ok bool) {
	if channel == "" {
		return b.waiting(controlsAtOnce)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if o := b.pending[channel]; o != nil {
		return map[string]*playlist.ChannelControl{channel: o}, true
	}
	return nil, true
}

// push passes orders on, and takes out those that have been applied.
func (b *controlForwarder) push(orders map[string]*playlist.ChannelControl) {
	for channel, o := range orders {
		if b.control(channel, *o) {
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
		for room := controlsAtOnce; room > 0; {
			orders, isAll := b.waiting(room)
			if b.push(orders); isAll {
				break
			}
			room -= len(orders) // One that has been applied takes none.
		}
	}
}

// await returns once the playlist group enforces all that this node has applied of a channel, or with none of every channel.
func (b *controlForwarder) await(ctx context.Context, channel string) error {
	var orders map[string]*playlist.ChannelControl
	for taken := false; ; {
		if !taken {
			orders, taken = b.waitingFor(channel)
		}
		if taken {
			if b.push(orders); len(orders) == 0 {
				return nil
			}
		}
		if !pace.Sleep(ctx, controlPoll) {
			return fmt.Errorf("the change is made, but its playlist group has not taken it up yet: %w", ctx.Err())
		}
	}
}
