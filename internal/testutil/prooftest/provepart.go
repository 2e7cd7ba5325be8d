package prooftest

import "github.com/tombola-live/tombola/proof"

// ProvePart signs the chain for one part of the default ladder's first rendition.
func (s Signers) ProvePart(channel string, position proof.Position, index int, last bool, media []byte) *proof.PartProof {
	whole := s.Prove(channel, position, false, media)
	p := s.provePart(whole)
	if last {
		p.Part = proof.Part{Source: &whole.Source, Last: true}
	}
	p.Part.Index = uint8(index)
	s.signPart(p)
	return p
}
