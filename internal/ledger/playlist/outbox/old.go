package outbox

import (
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file has the rules and the encodings of logs before version 6. It is frozen.

// oldOutbox has the clock of the gateway that has the first notices, until the given time.
type oldOutbox struct {
	collector uint64
	until     playview.Time
}

// CollectV4 is from when a group had one queue, which one gateway at a time delivered from its start.
func (o *Outbox) CollectV4(now playview.Time, gateway, deliveredBefore uint64) {
	queue := &o.letters[BroadcastQueue]
	for len(*queue) > 0 && (*queue)[0].Number < deliveredBefore {
		*queue, o.old.until = (*queue)[1:], 0
	}
	if len(*queue) > 0 && now >= o.old.until {
		o.old = oldOutbox{gateway, now.Add(CollectorTerm)}
	}
}

// ForgetCollectorV4 drops what CollectV4 kept.
func (o *Outbox) ForgetCollectorV4() { o.old = oldOutbox{} }

// ForgetDroppedV4 is for logs before version 5, which did not count what they dropped.
func (o *Outbox) ForgetDroppedV4() { o.dropped = 0 }

// FieldsV3 is the outbox in snapshots of versions 2 and 3 of the format.
func (o *Outbox) FieldsV3(c *canon.Codec) {
	canon.ListOf(c, &o.letters[BroadcastQueue], MaxNotices, (*letter).fieldsV3)
	o.counters(c)
}

// FieldsV5 is the outbox in snapshots of versions 4 and 5 of the format.
func (o *Outbox) FieldsV5(c *canon.Codec) {
	for q := range GapQueue + 1 {
		canon.ListOf(c, &o.letters[q], MaxNotices, (*letter).fields)
	}
	o.counters(c)
	canon.U64(c, &o.dropped)
	canon.ListOf(c, &o.mentions, MaxNotices, func(m *mention, c *canon.Codec) {
		c.String(&m.subject)
		canon.U8(c, &m.turn)
		canon.U32(c, &m.times)
		canon.U64(c, &m.until)
	})
}

func (o *Outbox) counters(c *canon.Codec) {
	canon.U64(c, &o.next)
	canon.U64(c, &o.old.collector)
	canon.U64(c, &o.old.until)
}

func (l *letter) fields(c *canon.Codec) {
	l.fieldsV3(c)
	canon.U64(c, &l.Date)
	canon.U64(c, &l.Position)
	c.String(&l.Operator)
	canon.U8(c, &l.Refusals)
	canon.U64(c, &l.carrier)
	canon.U64(c, &l.again)
	canon.U64(c, &l.free)
}

func (l *letter) fieldsV3(c *canon.Codec) {
	canon.U64(c, &l.Number)
	c.String(&l.Subject)
	canon.U64(c, &l.Broadcast)
	canon.U8(c, &l.Turn)
	canon.U32(c, &l.Times)
	canon.U64(c, &l.At)
}
