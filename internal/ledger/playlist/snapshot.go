package playlist

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Freeze returns a function that writes the state as it is now, and may run beside later calls.
// Equal states give equal bytes. It is quick, because entries never change and need no copy.
func (m *Machine) Freeze() func(io.Writer) error {
	buf := canon.Append([]byte{snapshotVersion}, &header{m.now, m.epoch, m.epochBegan, uint32(len(m.channels))})
	buf = binary.BigEndian.AppendUint64(canon.Append(buf, &m.outbox), m.batch.date)
	channels := make([]channel, 0, len(m.channels))
	for _, ch := range m.channels {
		ch.shown.frozen = true
		frozen := *ch
		frozen.pending, frozen.uploads, frozen.doubts = slices.Clone(ch.pending), slices.Clone(ch.uploads), slices.Clone(ch.doubts)
		frozen.senders, frozen.debuts = ch.senders.clone(), slices.Clone(ch.debuts)
		channels = append(channels, frozen)
	}
	return func(w io.Writer) error {
		slices.SortFunc(channels, func(a, b channel) int { return cmp.Compare(a.name, b.name) })
		_, err := w.Write(buf)
		for i := 0; err == nil && i < len(channels); i++ {
			buf = canon.Append(buf[:0], &channels[i])
			_, err = w.Write(buf)
		}
		return err
	}
}

// Restore replaces the state with what Freeze wrote. On an error it changes nothing.
func (m *Machine) Restore(snapshot []byte) error {
	if len(snapshot) == 0 || snapshot[0] < 1 || snapshot[0] > snapshotVersion {
		return fmt.Errorf("the playlist snapshot is not of a version from 1 to %d; run the build that wrote it", snapshotVersion)
	}
	restored := NewMachine()
	if err := canon.Unmarshal(snapshot[1:], &state{restored, snapshot[0]}); err != nil {
		return fmt.Errorf("the playlist snapshot is damaged: %w", err)
	}
	for _, ch := range restored.channels {
		restored.timerHeap.schedule(ch)
	}
	*m = *restored
	return nil
}

// A header is followed by the outbox, the last batch's date, and then the channels, in order of name.
type header struct {
	now        Time
	epoch      uint64
	epochBegan Time
	channels   uint32
}

func (h *header) Fields(c *canon.Codec) {
	canon.U64(c, &h.now)
	canon.U64(c, &h.epoch)
	canon.U64(c, &h.epochBegan)
	canon.U32(c, &h.channels)
}

// state is a Machine that is being decoded.
type state struct {
	*Machine
	version uint8
}

func (s *state) Fields(c *canon.Codec) {
	var h header
	h.Fields(c)
	s.now, s.epoch, s.epochBegan = h.now, h.epoch, h.epochBegan
	if s.version >= 4 {
		s.outbox.Fields(c)
		canon.U64(c, &s.batch.date)
	} else if s.version > 1 {
		s.outbox.decodeV3(c)
	}
	for last := ""; h.channels > 0; h.channels-- {
		ch := new(channel)
		ch.fields(c, s.version)
		if c.Require(ch.name > last); ch.name <= last {
			return
		}
		s.channels[ch.name], last = ch, ch.name
	}
}

func (ch *channel) Fields(c *canon.Codec) { ch.fields(c, snapshotVersion) }

func (ch *channel) fields(c *canon.Codec, version uint8) {
	c.String(&ch.name)
	canon.List(c, &ch.nonces, rememberedNonces)
	ch.broadcast.Fields(c)
	canon.List(c, &ch.ladder, proof.MaxRenditions)
	canon.U8(c, &ch.phase)
	canon.U64(c, &ch.heard)
	canon.U64(c, &ch.lifetime)
	if version == 1 {
		ch.shown.restore(c, decodeChangeV1(c))
		ch.shown.broadcast = ch.broadcast.Number
		ch.pending = decodeSlots[slotV1](c)
	} else {
		switch ch.shown.Fields(c); version {
		case 2:
			ch.pending = decodeSlots[slotV2](c)
		case 3:
			ch.pending = decodeSlots[slotV3](c)
		default:
			canon.List(c, &ch.pending, MaxAhead)
		}
		canon.List(c, &ch.uploads, rememberedUploads)
		canon.U8(c, &ch.announced)
		canon.U32(c, &ch.resumes)
		ch.usage.Fields(c)
	}
	if version >= 3 {
		ch.bar.Fields(c)
		c.Bool(&ch.beganUnderBar)
		canon.List(c, &ch.doubts, maxDoubts)
		canon.List(c, &ch.sessions, rememberedSessions)
	}
	if version >= 4 {
		ch.senders.Fields(c)
		c.Bool(&ch.announcesGaps)
		canon.List(c, &ch.debuts, MaxAhead)
	}
	c.Require(ch.phase <= ended)
}

func (n *nonce) Fields(c *canon.Codec) { c.Fixed(n[:]) }

func (s *session) Fields(c *canon.Codec) { canon.U64(c, s) }

func (s *slot) Fields(c *canon.Codec) {
	s.fieldsV3(c)
	s.file.Fields(c)
}

func (s *slot) fieldsV3(c *canon.Codec) {
	s.fieldsV2(c)
	c.Bool(&s.exposed)
	s.upload.Fields(c)
}

func (s *slot) fieldsV2(c *canon.Codec) {
	s.fieldsV1(c)
	s.entry.details(c)
	canon.U64(c, &s.holder)
	c.Bool(&s.contested)
	canon.U32(c, &s.sentMs)
	canon.U64(c, &s.disputer)
	s.retried.Fields(c)
	s.lease.header.Fields(c)
	canon.U64(c, &s.lease.broadcast)
	canon.U64(c, &s.lease.expires)
}

func (s *slot) fieldsV1(c *canon.Codec) {
	s.entry.fieldsV1(c)
	c.Bool(&s.decided)
	s.source.Fields(c)
	canon.U64(c, &s.deadline)
	s.ingested.Fields(c)
	c.Bool(&s.ageUnknown)
}
