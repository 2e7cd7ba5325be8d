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
	return binary.BigEndian.AppendUint64(canon.Append(buf, fields(m.outbox.FieldsV5)), m.date)
}

func appendOldChannel(to []byte, ch *channel) []byte {
	return canon.Append(to, fields(func(c *canon.Codec) { ch.fields(c, lastOldSnapshot) }))
}

// fields makes a function a canon.Value.
type fields func(*canon.Codec)

func (f fields) Fields(c *canon.Codec) { f(c) }

func (m *Machine) restoreOld(snapshot []byte) error {
	version := snapshot[0]
	return canon.Unmarshal(snapshot[1:], fields(func(c *canon.Codec) {
		var h oldHeader
		h.Fields(c)
		m.now, m.epoch, m.epochBegan = h.now, h.epoch, h.epochBegan
		if version >= 4 {
			m.outbox.FieldsV5(c)
			canon.U64(c, &m.date)
		} else if version > 1 {
			m.outbox.FieldsV3(c)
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
	canon.ListOf(c, &ch.nonces, rememberedNonces, func(n *nonce, c *canon.Codec) { c.Fixed(n[:]) })
	canon.U64(c, &ch.broadcast.Number)
	canon.U64(c, &ch.broadcast.Next)
	canon.List(c, &ch.ladder, proof.MaxRenditions)
	canon.U8(c, &ch.phase)
	canon.U64(c, &ch.heard)
	canon.U64(c, &ch.lifetime)
	ch.shownFields(c, version)
	canon.ListOf(c, &ch.pending, playview.MaxAhead, func(s *slot, c *canon.Codec) { s.fields(c, version) })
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
		canon.ListOf(c, &ch.sessions.seen, rememberedSessions, func(s *session, c *canon.Codec) { canon.U64(c, s) })
	}
	if version >= 4 {
		ch.senderFields(c)
		c.Bool(&ch.announcesGaps)
		canon.ListOf(c, &ch.debuts, playview.MaxAhead, (*debut).fields)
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
		canon.ListOf(c, &whole.Added, 2*MaxEntries, entryFieldsV1)
	} else {
		canon.U64(c, &whole.Broadcast)
		ch.old.firstUpload.Fields(c)
		canon.ListOf(c, &whole.Added, 2*MaxEntries, func(e *playview.Entry, c *canon.Codec) { entryFieldsV1(e, c); listingDetails(&e.Listing, c) })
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
	canon.ListOf(c, &l.Renditions, proof.MaxRenditions, func(r *playview.Rendition, c *canon.Codec) {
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
	canon.ListOf(c, &h.closed, oldKeptHours, (*Usage).fields)
}

func (u *Usage) fields(c *canon.Codec) {
	canon.U32(c, &u.Hour)
	canon.U64(c, &u.Ms)
	canon.U64(c, &u.Price)
}

func (ch *channel) senderFields(c *canon.Codec) {
	s := &ch.arbiter
	s.connected.Fields(c)
	canon.U64(c, &s.since)
	canon.U64(c, &s.ends)
	ch.oldSenders.uploadFields(c)
	// No release has read this list of uploaders that were ordered off.
	const most, bytesEach = 4, 25
	canon.ListOf(c, new([][bytesEach]byte), most, func(unused *[bytesEach]byte, c *canon.Codec) { c.Fixed(unused[:]) })
}

func (s *oldSenders) uploadFields(c *canon.Codec) {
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
