package outbox

import (
	"cmp"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
)

// A restore takes a group back to its backup, but the webhook's service has heard what came after. So ledger nodes
// archive what it has taken, and the restored group is given each channel's last event, and every conviction.

// A DeliveredEvent is a webhook event that the service has acknowledged: a broadcast's start or end, or a conviction.
type DeliveredEvent struct {
	// Channel is the worker's key, if Convicted.
	Channel   string `json:"channel"`
	Broadcast uint64 `json:"broadcast"`
	Times     uint32 `json:"resumes"`
	OnAir     bool   `json:"on_air"`
	Convicted bool   `json:"convicted,omitempty"`
}

// Delivered returns the notice of a start, an end or a conviction, as the service has taken it.
func (n *Notice) Delivered() DeliveredEvent {
	return DeliveredEventOf(n.Subject, n.Broadcast, n.Turn, n.Times)
}

// Compare orders two of one channel as they were made.
func (t DeliveredEvent) Compare(other DeliveredEvent) int {
	ended := func(t DeliveredEvent) int {
		if t.OnAir {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(t.Broadcast, other.Broadcast), cmp.Compare(t.Times, other.Times), ended(t)-ended(other))
}

// Command returns the one that gives it to its group.
func (t DeliveredEvent) Command() *pb.Command {
	delivered := &pb.DeliveredEvent{Broadcast: t.Broadcast, Turn: uint32(t.turn()), Times: t.Times}
	return &pb.Command{Channel: t.Channel, Op: &pb.Command_DeliveredEvent{DeliveredEvent: delivered}}
}

func (t DeliveredEvent) turn() Turn {
	switch {
	case t.OnAir:
		return Started
	case t.Convicted:
		return Convicted
	}
	return Lost
}

// DeliveredEventOf undoes Command.
func DeliveredEventOf(subject string, broadcast uint64, turn Turn, times uint32) DeliveredEvent {
	return DeliveredEvent{subject, broadcast, times, turn == Started || turn == Resumed, turn == Convicted}
}

// DropDelivered drops the notices that the service has had, up to and including this one.
func (o *Outbox) DropDelivered(now playview.Time, t DeliveredEvent) {
	queue := &o.letters[t.turn().Queue()]
	if t.Convicted {
		*queue = slices.DeleteFunc(*queue, func(l letter) bool { return l.Delivered() == t })
		o.IsNews(now, t.Channel, &Report{Turn: Convicted, Times: t.Times}) // Gateways report it again for as long as its bond is held.
		return
	}
	*queue = slices.DeleteFunc(*queue, func(l letter) bool { return l.Subject == t.Channel && l.Delivered().Compare(t) <= 0 })
}

// HasBroadcastNotice reports whether a start or an end of this channel waits.
func (o *Outbox) HasBroadcastNotice(channel string) bool {
	return slices.ContainsFunc(o.letters[BroadcastQueue], func(l letter) bool { return l.Subject == channel })
}

// Waiting returns the notices of gaps and recordings, as they were made.
func (o *Outbox) Waiting() []Notice {
	return pbconv.Slice(slices.Concat(o.letters[GapQueue], o.letters[recordingQueue]), func(l letter) Notice {
		l.Refusals = 0
		return l.Notice
	})
}

// Repost queues a notice under the number that it had, unless that has been used.
func (o *Outbox) Repost(now playview.Time, n Notice) {
	if queue := n.Turn.Queue(); n.Number >= o.next && len(o.letters[queue]) < MaxNotices {
		n.At, o.next = now, n.Number+n.Events()
		o.letters[queue] = append(o.letters[queue], letter{Notice: n})
	}
}

// Unpost drops a notice that was settled after the backup.
func (o *Outbox) Unpost(n Notice) {
	queue := &o.letters[n.Turn.Queue()]
	if n.Events() == 1 { // The rest of a run may still wait.
		*queue = slices.DeleteFunc(*queue, func(l letter) bool { return l.Number == n.Number && l.Date == n.Date })
	}
}
