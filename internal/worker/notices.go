package worker

import (
	"errors"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
)

// passNotice gives a notice to the worker's other gateways. It keeps none, since their sender repeats them.
func (l *link) passNotice(frame transport.Frame) error {
	var notice work.BanNotice
	if err := frame.Decode(&notice); err != nil {
		return err
	}
	if !notice.Authentic(l.w.network.Key) { // The others would end their links for it.
		return errors.New("the gateway sent a notice of a ban with a bad signature")
	}
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	for other := range l.w.links {
		if other != l {
			_ = other.conn.Send(work.KindBanNotice, &notice) // A broken link also fails its reader.
		}
	}
	return nil
}
