package push

import (
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Start asks for a broadcast. The same 16-byte nonce gets the same one.
type Start struct {
	Nonce []byte `json:"nonce"`
	// Signature is that of a StartOrder.
	Signature []byte `json:"signature,omitempty"`
	// AgeMs is how long ago the encoder connected, and Follows the number of its last broadcast, if it has had one.
	AgeMs   uint32 `json:"age_ms,omitempty"`
	Follows uint64 `json:"follows,omitempty"`
	// NoKeyframe says that its first segment has only sound, because none of its video can be decoded yet.
	NoKeyframe bool `json:"no_keyframe,omitempty"`
	// Gone says that the encoder's connection has broken, and that this segment is all that it left.
	Gone    bool     `json:"gone,omitempty"`
	Preview *Preview `json:"preview,omitempty"`
	// These are from a playlist.Switch.
	Reason   uint8  `json:"reason,omitempty"`
	Replaces uint64 `json:"replaces,omitempty"`
	Backup   bool   `json:"backup,omitempty"`
	// Ends is that of a standby's first status. Its start is fenced if the channel has been ended since.
	Ends *uint64 `json:"ends,omitempty"`
}

// A Preview describes the start of the first segment, whose bytes follow the Start's closing brace.
type Preview struct {
	// Header is an encoded proof.Header. It needs no place and no signature.
	Header []byte `json:"header"`
	Bytes  uint32 `json:"bytes"`
	// Frames and Ms are set if those bytes are all of the segment.
	Frames uint32 `json:"frames,omitempty"`
	Ms     uint32 `json:"ms,omitempty"`
}

// Broadcast answers a Start.
type Broadcast struct {
	Number uint64         `json:"broadcast"`
	Next   proof.Position `json:"next"`
}

// End closes a broadcast before its Next.
type End struct {
	Broadcast
	// Signature is that of an EndOrder.
	Signature []byte `json:"signature,omitempty"`
}

// A StartOrder is the broadcaster's word for a Start.
type StartOrder struct {
	Channel string
	Nonce   [16]byte
	proof.Signed
}

// Tag implements proof.Statement.
func (*StartOrder) Tag() string { return "tombola/start/1" }

// Fields implements canon.Value.
func (o *StartOrder) Fields(c *canon.Codec) {
	c.String(&o.Channel)
	c.Fixed(o.Nonce[:])
	c.Fixed(o.Signature[:])
}

// An EndOrder is the broadcaster's word for an End.
type EndOrder struct {
	Channel string
	Broadcast
	proof.Signed
}

// Tag implements proof.Statement.
func (*EndOrder) Tag() string { return "tombola/end/1" }

// Fields implements canon.Value.
func (o *EndOrder) Fields(c *canon.Codec) {
	c.String(&o.Channel)
	canon.U64(c, &o.Number)
	canon.U64(c, &o.Next)
	c.Fixed(o.Signature[:])
}

// A ReportOrder is the broadcaster's word for reports of its encoders.
type ReportOrder struct {
	Channel string
	// Body is the hash of the request's.
	Body proof.Hash
	proof.Signed
}

// Tag implements proof.Statement.
func (*ReportOrder) Tag() string { return "tombola/encoders/1" }

// Fields implements canon.Value.
func (o *ReportOrder) Fields(c *canon.Codec) {
	c.String(&o.Channel)
	c.Fixed(o.Body[:])
	c.Fixed(o.Signature[:])
}
