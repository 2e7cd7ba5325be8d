package segmentstore

import (
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	protocol transport.Family = "tombola-store"
	// maxBlobs is a whole ladder, its parts, its source and its proof.
	maxBlobs = proof.MaxRenditions*(1+proof.MaxParts) + 2
	// maxStreams is a whole ladder and its source.
	maxStreams = proof.MaxRenditions + 1
)

// The backlog points at bytes that are held anyway, so it costs little memory of its own.
var limits = transport.Limits{Head: 16 << 10, Payload: 2 * (proof.MaxRenditions + 1) * proof.MaxOutputBytes, Backlog: 512 << 20}

// The gateway that dialled asks. The other greets it, then answers each request in order.
// The head of a yes or a no is a fill.
const (
	kindGreeting transport.Kind = iota + 1
	kindPing                    // rollCall, or nothing
	kindCopy                    // the payload is the blobs, one after another
	kindFetch                   // fetchRequest
	kindYes                     // after kindFetch, the payload is the blob
	kindNo
	kindHeartbeat // a long copy is still arriving
	kindLinkFull  // the asker's own link is short of room. An older gateway answers no
	kindEarly     // earlyBytes. This and the next two are from version 9 on
	kindDropEarly // earlyBytes, with only its id
	kindCopyRest  // restRequest
)

type greeting struct {
	name        string
	incarnation incarnation
	offered     fill
	location    zones.Location
}

func (m *greeting) Fields(c *canon.Codec) {
	c.String(&m.name)
	canon.U64(c, &m.incarnation)
	m.offered.Fields(c)
	if c.More() {
		c.String(&m.location.Region)
		c.String(&m.location.Zone)
	}
}

type fetchRequest struct {
	channel string
	hash    proof.Hash
}

func (m *fetchRequest) Fields(c *canon.Codec) {
	c.String(&m.channel)
	m.hash.Fields(c)
}

type copyRequest struct {
	id                 segmentID
	channel            string
	position           proof.Position
	until, lingerUntil playview.Time
	partner            incarnation
	part               bool
	blobs              []blobHead
}

func (m *copyRequest) Fields(c *canon.Codec) {
	canon.U64(c, &m.id.origin)
	canon.U64(c, &m.id.serial)
	c.String(&m.channel)
	canon.U64(c, &m.position)
	canon.U64(c, &m.until)
	canon.U64(c, &m.lingerUntil)
	canon.U64(c, &m.partner)
	c.Bool(&m.part)
	canon.List(c, &m.blobs, maxBlobs)
}

type blobHead struct {
	hash proof.Hash
	// held says that the taker has its Data and its Suffix from an earlier copy.
	held                   bool
	slices                 []Slice
	dataBytes, suffixBytes uint32
}

func (m *blobHead) Fields(c *canon.Codec) {
	m.hash.Fields(c)
	c.Bool(&m.held)
	canon.List(c, &m.slices, proof.MaxParts)
	canon.U32(c, &m.dataBytes)
	canon.U32(c, &m.suffixBytes)
}

// earlyBytes continue the streams of an EarlyCopy. The payload has so many bytes of each.
type earlyBytes struct {
	id    uint64
	sizes []uint32
}

func (m *earlyBytes) Fields(c *canon.Codec) {
	canon.U64(c, &m.id)
	canon.ListOf(c, &m.sizes, maxStreams, func(size *uint32, c *canon.Codec) { canon.U32(c, size) })
}

// A restRequest is a copy whose blobs lack their starts, which came early. It ends that early copy.
type restRequest struct {
	copyRequest
	earlyID uint64
	starts  []earlyStart
}

func (m *restRequest) Fields(c *canon.Codec) {
	canon.U64(c, &m.earlyID)
	canon.List(c, &m.starts, maxStreams)
	m.copyRequest.Fields(c)
}

// An earlyStart says that a blob's Data begins with a stream, which has so many bytes.
type earlyStart struct {
	blob   uint16
	stream uint8
	bytes  uint32
}

func (m *earlyStart) Fields(c *canon.Codec) {
	canon.U16(c, &m.blob)
	canon.U8(c, &m.stream)
	canon.U32(c, &m.bytes)
	c.Require(m.stream < maxStreams)
}
