package segmentstore

import "github.com/tombola-live/tombola/internal/gateway/extra"

// A request that is also put to a second peer moves its bytes twice. That cures one frozen peer. But when all are busy any of them may be
// silent for a moment, and repeats make them busier. So each draws on the gateway's budget for extra work.

// suspect reports whether one request may go to another peer in this one's place.
func (l *link) suspect() bool { return l.silence() >= lostAfter || l.extra.Spend(extra.Copy) }

// patient reports whether a peer's silence may well be this gateway's own trouble, or everybody's. To send anything again would only add to that.
func (l *link) patient() bool { return l.ownLink.full() || l.extra.Spent() }
