package record

import "github.com/tombola-live/tombola/proof/canon"

// An Intrusion is a request without a valid token, for a position that was listed while its channel was private.
// The ledger had answered every change that makes it so before the request was sent.
type Intrusion struct {
	Request
	// Token says what was wrong with it, such as "revoked". It is empty if there was none.
	Token string
	// File is the path within the channel's folder.
	File string
	// Shown says that the answer was that position's segment or proof, or a playlist that lists it.
	Shown bool
}

// Fields implements canon.Value.
func (e *Intrusion) Fields(c *canon.Codec) {
	e.fields(c)
	c.String(&e.Token)
	c.String(&e.File)
	c.Bool(&e.Shown)
}
