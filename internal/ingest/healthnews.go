package ingest

import (
	"slices"
	"sync"
)

// This file carries what an ingest process sees of its channels to the gateways, which answer for their health.

// HealthNews is what has happened to one channel since its last news.
type HealthNews struct {
	// Troubles has the oldest first.
	Troubles []Trouble  `json:"troubles,omitempty"`
	Frames   FrameCount `json:"frames"`
}

// A HealthOutbox gathers news until it is taken.
type HealthOutbox struct {
	// Urgent is signalled when there is a new trouble.
	Urgent chan struct{}

	mu       sync.Mutex
	channels map[string]*HealthNews
}

// Forward has all later troubles and frame counts copied to an outbox. Call it before the server is used.
func (t *Troubles) Forward() *HealthOutbox {
	outbox := &HealthOutbox{Urgent: make(chan struct{}, 1), channels: map[string]*HealthNews{}}
	t.outbox, t.Frames.outbox = outbox, outbox
	return outbox
}

// change does nothing for a nil outbox.
func (o *HealthOutbox) change(channel string, apply func(*HealthNews)) {
	if o == nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.channels[channel] == nil {
		o.channels[channel] = new(HealthNews)
	}
	apply(o.channels[channel])
}

func (o *HealthOutbox) addTrouble(channel string, t Trouble) {
	o.change(channel, func(n *HealthNews) {
		n.addTrouble(t)
		select {
		case o.Urgent <- struct{}{}:
		default:
		}
	})
}

func (n *HealthNews) addTrouble(t Trouble) {
	if last := len(n.Troubles) - 1; last >= 0 && n.Troubles[last].Cause == t.Cause {
		n.Troubles[last].Count += t.Count
		return
	}
	n.Troubles = append(n.Troubles, t)
	n.Troubles = slices.Delete(n.Troubles, 0, max(len(n.Troubles)-keptCauses, 0))
}

// Take empties the outbox, and returns its news by channel.
func (o *HealthOutbox) Take() map[string]*HealthNews {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := o.channels
	o.channels = map[string]*HealthNews{}
	return taken
}

// PutBack returns news that could not be sent. It goes before any that has come since.
func (o *HealthOutbox) PutBack(channel string, unsent *HealthNews) {
	o.change(channel, func(since *HealthNews) {
		for _, t := range since.Troubles {
			unsent.addTrouble(t)
		}
		unsent.Frames.merge(since.Frames)
		*since = *unsent
	})
}

// Merge takes in an ingest process's news of a channel. That process has logged it.
func (t *Troubles) Merge(channel string, news HealthNews) {
	for _, trouble := range news.Troubles {
		t.record(channel, trouble)
	}
	if !news.Frames.empty() {
		t.Frames.merge(channel, news.Frames)
	}
}
