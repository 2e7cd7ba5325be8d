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
)

// The backlog points at bytes that are held anyway, so it costs little memory of its own.
var limits = transport.Limits{Head: 16 << 10, Payload: 2 * (proof.MaxRenditions + 1) * proof.MaxOutputBytes, Backlog: 512 << 20}

// The gateway that dialled asks. The other greets it, then answers each request in order.
// The head of a yes or a no is a fill.
const (
	kindGreeting transport.Kind = iota + 1
	kindPing
	kindCopy  // the payload is the blobs, one after another
	kindFetch // fetchRequest
	kindYes   // after kindFetch, the payload is the blob
	kindNo
	kindHeartbeat // a long copy is still arriving
	kindLinkFull  // the asker's own link is short of room. An older gateway answers no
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
