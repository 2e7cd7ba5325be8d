package proof

import "github.com/tombola-live/tombola/proof/canon"

// A Seal is a gateway's word that these receipts passed all of their checks. Its run key signs it.
type Seal struct {
	// Source is the Digest of the Source statement.
	Source Hash
	// Receipts holds the Digest of each accepted receipt.
	Receipts []Hash
	// Derived holds the renditions that have no job of their own, apart from the source itself.
	Derived []Derived
	Signed
}

// A Derived rendition is another one's bytes under this name too, or the source's audio alone.
type Derived struct {
	Name string
	Hash Hash
}

// Tag implements Statement. Only a seal with derived renditions is of version 2.
func (s *Seal) Tag() string {
	if len(s.Derived) == 0 {
		return "tombola/seal/1"
	}
	return "tombola/seal/2"
}

// Fields implements canon.Value, for both versions. The two counts take the place of version 1's one.
func (s *Seal) Fields(c *canon.Codec) {
	s.Source.Fields(c)
	derived, receipts := uint16(len(s.Derived)), uint16(len(s.Receipts))
	canon.U16(c, &derived)
	canon.U16(c, &receipts)
	c.Require(max(derived, receipts) <= MaxRenditions)
	if c.Decoding() {
		s.Derived = append([]Derived(nil), make([]Derived, min(derived, MaxRenditions))...)
		s.Receipts = append([]Hash(nil), make([]Hash, min(receipts, MaxRenditions))...)
	}
	for i := range s.Receipts {
		s.Receipts[i].Fields(c)
	}
	for i := range s.Derived {
		c.String(&s.Derived[i].Name)
		s.Derived[i].Hash.Fields(c)
	}
	c.Fixed(s.Signature[:])
}
