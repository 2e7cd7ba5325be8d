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
	// Cues has the segment's timed metadata and ad breaks. WithMetadata has the hash of each rendition to which the gateway has added a track of metadata.
	Cues         []Cue
	WithMetadata []Derived
	Signed
}

// A Derived rendition is another one's bytes under this name too, or the source's audio alone.
type Derived struct {
	Name string
	Hash Hash
}

// Fields implements canon.Value.
func (d *Derived) Fields(c *canon.Codec) {
	c.String(&d.Name)
	d.Hash.Fields(c)
}

// flagCued is the top bit of a seal's count of derived renditions. It says that cues follow.
const flagCued = 1 << 15

func (s *Seal) cued() bool { return len(s.Cues)+len(s.WithMetadata) > 0 }

// Tag implements Statement. Only a seal with cues or their track is of version 3, and only one with derived renditions of version 2.
func (s *Seal) Tag() string {
	if s.cued() {
		return "tombola/seal/3"
	}
	if len(s.Derived) == 0 {
		return "tombola/seal/1"
	}
	return "tombola/seal/2"
}

// Fields implements canon.Value, for all versions. The two counts take the place of version 1's one.
func (s *Seal) Fields(c *canon.Codec) {
	s.Source.Fields(c)
	derived, receipts := uint16(len(s.Derived)), uint16(len(s.Receipts))
	if s.cued() {
		derived |= flagCued
	}
	canon.U16(c, &derived)
	cued := derived&flagCued != 0
	derived &^= flagCued
	canon.U16(c, &receipts)
	c.Require(max(derived, receipts) <= MaxRenditions)
	if c.Decoding() {
		s.Cues, s.WithMetadata = nil, nil
		s.Derived = append([]Derived(nil), make([]Derived, min(derived, MaxRenditions))...)
		s.Receipts = append([]Hash(nil), make([]Hash, min(receipts, MaxRenditions))...)
	}
	for i := range s.Receipts {
		s.Receipts[i].Fields(c)
	}
	for i := range s.Derived {
		s.Derived[i].Fields(c)
	}
	if cued {
		canon.List(c, &s.Cues, MaxCues)
		canon.List(c, &s.WithMetadata, MaxRenditions)
		c.Require(s.cued())
	}
	c.Fixed(s.Signature[:])
}
