package outbox

import "slices"

// A channel's notices go with it to its next group, or that one's later events would overtake them.

// channelQueues are those whose subjects are channels.
var channelQueues = []int{BroadcastQueue, GapQueue, restreamQueue}

// ChannelNotices returns those of a channel that wait, with each lane in its order.
func (o *Outbox) ChannelNotices(channel string) (notices []Notice) {
	for _, q := range channelQueues {
		for i := range o.letters[q] {
			if l := &o.letters[q][i]; l.Subject == channel {
				notices = append(notices, l.Notice)
			}
		}
	}
	return notices
}

// TakeChannelNotices is ChannelNotices, and removes them.
func (o *Outbox) TakeChannelNotices(channel string) []Notice {
	notices := o.ChannelNotices(channel)
	for _, q := range channelQueues {
		o.letters[q] = slices.DeleteFunc(o.letters[q], func(l letter) bool { return l.Subject == channel })
	}
	return notices
}

// BroadcastNotices returns the starts and ends that wait of some channels, by channel.
func (o *Outbox) BroadcastNotices(wanted func(channel string) bool) map[string][]Notice {
	notices := map[string][]Notice{}
	for i := range o.letters[BroadcastQueue] {
		if l := &o.letters[BroadcastQueue][i]; wanted(l.Subject) {
			notices[l.Subject] = append(notices[l.Subject], l.Notice)
		}
	}
	return notices
}

// DropBroadcastNotices drops some of a channel's starts and ends.
func (o *Outbox) DropBroadcastNotices(channel string, dropped func(DeliveredEvent) bool) {
	o.letters[BroadcastQueue] = slices.DeleteFunc(o.letters[BroadcastQueue], func(l letter) bool { return l.Subject == channel && dropped(l.Delivered()) })
}

// NextNumber returns that of the next notice.
func (o *Outbox) NextNumber() uint64 { return o.next }
