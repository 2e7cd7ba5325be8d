package playlist

import (
	"encoding/binary"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file reads snapshots of versions 1 to 4, which match logs 2 to 5. It also writes version 4, for
// as long as a group has applied only such logs, since the next entry may be of one too. It is frozen.

const lastOldSnapshot = 4

// An oldHeader is followed by the outbox, the last batch's date, and then the channels, in order of name.
type oldHeader struct {
	now        playview.Time
	epoch      uint64
	epochBegan playview.Time
	channels   uint32
}

func (h *oldHeader) Fields(c *canon.Codec) {
	canon.U64(c, &h.now)
	canon.U64(c, &h.epoch)
	canon.U64(c, &h.epochBegan)
	canon.U32(c, &h.channels)
}

func (m *Machine) oldHeader() []byte {
	buf := canon.Append([]byte{lastOldSnapshot}, &oldHeader{m.now, m.epoch, m.epochBegan, uint32(len(m.channels))})
	return binary.BigEndian.AppendUint64(canon.Append(buf, fields(m.outbox.fields)), m.date)
}

func appendOldChannel(to []byte, ch *channel) []byte {
	return canon.Append(to, fields(func(c *canon.Codec) { ch.fields(c, lastOldSnapshot) }))
}

// fields makes a function a canon.Value.
type fields func(*canon.Codec)

func (f fields) Fields(c *canon.Codec) { f(c) }

// list is canon.List for elements that have several encodings.
func list[T any](c *canon.Codec, all *[]T, limit int, one func(*T, *canon.Codec)) {
	n := uint32(len(*all))
	if canon.U32(c, &n); c.Decoding() {
		c.Require(int64(n) <= int64(limit))
		*all = make([]T, min(int(n), limit))
	}
	for i := range *all {
		one(&(*all)[i], c)
	}
}

func (m *Machine) restoreOld(snapshot []byte) error {
	version := snapshot[0]
	return canon.Unmarshal(snapshot[1:], fields(func(c *canon.Codec) {
		var h oldHeader
		h.Fields(c)
		m.now, m.epoch, m.epochBegan = h.now, h.epoch, h.epochBegan
		if version >= 4 {
			m.outbox.fields(c)
			canon.U64(c, &m.date)
		} else if version > 1 {
			list(c, &m.outbox.letters[broadcastQueue], maxNotices, (*letter).fieldsV3)
			m.outbox.fieldsV3(c)
		}
		for last := ""; h.channels > 0; h.channels-- {
			ch := new(channel)
			ch.fields(c, version)
			if c.Require(ch.name > last && ch.inOrder()); ch.name <= last {
				return
			}
			m.channels[ch.name], last = ch, ch.name
		}
	}))
}

func (ch *channel) fields(c *canon.Codec, version uint8) {
	c.String(&ch.name)
	list(c, &ch.nonces, rememberedNonces, func(n *nonce, c *canon.Codec) { c.Fixed(n[:]) })
	canon.U64(c, &ch.broadcast.Number)
	canon.U64(c, &ch.broadcast.Next)
	canon.List(c, &ch.ladder, proof.MaxRenditions)
	canon.U8(c, &ch.phase)
	canon.U64(c, &ch.heard)
	canon.U64(c, &ch.lifetime)
	ch.shownFields(c, version)
	list(c, &ch.pending, playview.MaxAhead, func(s *slot, c *canon.Codec) { s.fields(c, version) })
	if version >= 2 {
		canon.List(c, &ch.old.uploads, rememberedUploads)
		canon.U8(c, &ch.announced)
		canon.U32(c, &ch.resumes)
		ch.usage.fields(c)
	}
	if version >= 3 {
		ch.control.fields(c)
		c.Bool(&ch.beganUnderControl)
		canon.List(c, &ch.old.doubts, maxDoubts)
		list(c, &ch.sessions, rememberedSessions, func(s *session, c *canon.Codec) { canon.U64(c, s) })
	}
	if version >= 4 {
		ch.senders.fields(c)
		c.Bool(&ch.announcesGaps)
		list(c, &ch.debuts, playview.MaxAhead, (*debut).fields)
	}
	c.Require(ch.phase <= ended)
}

// shownFields handles a whole Change, and then the sources of the listed entries.
func (ch *channel) shownFields(c *canon.Codec, version uint8) {
	whole, _ := playview.DecodeChange(ch.shown.change(playview.Cursor{})) // A window encodes none but sound changes.
	sources := pbconv.Slice(ch.shown.listed(), func(e entryInfo) proof.Hash { return e.source })
	canon.U64(c, &whole.Revision)
	canon.U64(c, &whole.First)
	canon.U64(c, &whole.Discontinuities)
	canon.List(c, &whole.Ladder, proof.MaxRenditions)
	c.Bool(&whole.Ended)
	canon.U64(c, &whole.Oldest)
	canon.U64(c, &whole.From.Position)
	if version == 1 {
		whole.Broadcast = ch.broadcast.Number
		list(c, &whole.Added, 2*MaxEntries, entryFieldsV1)
	} else {
		canon.U64(c, &whole.Broadcast)
		ch.old.firstUpload.Fields(c)
		list(c, &whole.Added, 2*MaxEntries, func(e *playview.Entry, c *canon.Codec) { entryFieldsV1(e, c); listingDetails(&e.Listing, c) })
	}
	if canon.List(c, &sources, MaxEntries); c.Decoding() {
		c.Require(ch.shown.restore(whole, sources))
	}
}

func (s *slot) fields(c *canon.Codec, version uint8) {
	entryFieldsV1(&s.entry, c)
	c.Bool(&s.decided)
	s.source.Fields(c)
	canon.U64(c, &s.deadline)
	s.ingested.Fields(c)
	if c.Bool(&s.ageUnknown); version == 1 {
		s.holder = s.ingested.Clock
		return
	}
	listingDetails(&s.entry.Listing, c)
	canon.U64(c, &s.holder)
	c.Bool(&s.contested)
	canon.U32(c, &s.old.sentMs)
	canon.U64(c, &s.disputer)
	s.old.retried.Fields(c)
	s.lease.header.Fields(c)
	canon.U64(c, &s.lease.broadcast)
	if canon.U64(c, &s.lease.expires); version == 2 {
		s.exposed = s.contested
		return
	}
	c.Bool(&s.exposed)
	if s.old.upload.Fields(c); version >= 4 {
		s.old.file.Fields(c)
	}
}

func entryFieldsV1(e *playview.Entry, c *canon.Codec) {
	canon.U64(c, &e.Position)
	canon.U32(c, &e.DurationMs)
	c.Bool(&e.Discontinuity)
	listingFieldsV1(&e.Listing, c)
	canon.U64(c, &e.Until)
}

func listingFieldsV1(l *playview.Listing, c *canon.Codec) {
	list(c, &l.Renditions, proof.MaxRenditions, func(r *playview.Rendition, c *canon.Codec) {
		c.String(&r.Name)
		r.Hash.Fields(c)
		canon.U32(c, &r.Bytes)
		canon.U16(c, &r.Width)
		canon.U16(c, &r.Height)
		c.String(&r.Codecs)
	})
	l.Proof.Fields(c)
	c.String(&l.Holders[0])
	c.String(&l.Holders[1])
}

// listingDetails are the fields that log 3 and snapshot 2 added.
func listingDetails(l *playview.Listing, c *canon.Codec) {
	canon.U64(c, &l.Time)
	canon.U8(c, &l.Captions)
	for i := range l.Renditions {
		canon.U16(c, &l.Renditions[i].FrameRate)
		canon.U8(c, &l.Renditions[i].Flags)
	}
}

func (b *ChannelControl) fields(c *canon.Codec) {
	canon.U64(c, &b.Ends)
	c.Bool(&b.Suspended)
}

func (d *debut) fields(c *canon.Codec) {
	canon.U64(c, &d.broadcast)
	canon.U64(c, &d.from)
	canon.U64(c, &d.to)
	canon.U8(c, &d.end)
}

func (h *History) fields(c *canon.Codec) {
	h.old.fields(c)
	h.newest.fields(c)
	list(c, &h.closed, oldKeptHours, (*Usage).fields)
}

func (u *Usage) fields(c *canon.Codec) {
	canon.U32(c, &u.Hour)
	canon.U64(c, &u.Ms)
	canon.U64(c, &u.Price)
}

func (s *senders) fields(c *canon.Codec) {
	s.connected.Fields(c)
	canon.U64(c, &s.since)
	canon.U64(c, &s.ends)
	s.uploadFields(c)
	// No release has read this list of uploaders that were ordered off.
	const most, bytesEach = 4, 25
	list(c, new([][bytesEach]byte), most, func(unused *[bytesEach]byte, c *canon.Codec) { c.Fixed(unused[:]) })
}

func (s *senders) uploadFields(c *canon.Codec) {
	const hasUploaders = 1 << 7
	canon.List(c, &s.fates, rememberedUploads)
	both := s.earlier | uint8(count(len(s.uploaders) > 0))*hasUploaders
	if canon.U8(c, &both); c.Decoding() {
		s.earlier = both &^ hasUploaders
	}
	if both&hasUploaders != 0 {
		canon.List(c, &s.uploaders, maxUploaders)
		s.tie.Fields(c)
		c.Require(len(s.uploaders) > 0)
	}
	c.Require(int(s.earlier) <= len(s.fates))
}

func (o *outbox) fields(c *canon.Codec) {
	for q := range gapQueue + 1 {
		list(c, &o.letters[q], maxNotices, (*letter).fields)
	}
	o.fieldsV3(c)
	canon.U64(c, &o.dropped)
	list(c, &o.mentions, maxNotices, func(m *mention, c *canon.Codec) {
		c.String(&m.subject)
		canon.U8(c, &m.turn)
		canon.U32(c, &m.times)
		canon.U64(c, &m.until)
	})
}

func (o *outbox) fieldsV3(c *canon.Codec) {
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
