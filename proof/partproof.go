package proof

import (
	"fmt"

	"github.com/tombola-live/tombola/proof/canon"
)

// partProofVersion follows those of a segment's proof, so that neither parses as the other.
const partProofVersion = 3

// A PartProof is the chain of statements behind one part of one rendition. It travels inside the part.
type PartProof struct {
	Channel Channel
	// Delegation is set when Gateway signed the part's input, and nil when the broadcaster did.
	Delegation *Delegation
	Part       Part
	// Receipt is nil for the audio rendition, which no worker makes.
	Receipt *Receipt
	Gateway Certificate
	Seal    Seal
}

// Fields implements canon.Value.
func (p *PartProof) Fields(c *canon.Codec) {
	version := uint8(partProofVersion)
	canon.U8(c, &version)
	c.Require(version == partProofVersion)
	p.Channel.Fields(c)
	canon.Optional(c, &p.Delegation)
	p.Part.Fields(c)
	canon.Optional(c, &p.Receipt)
	p.Gateway.Fields(c)
	p.Seal.Fields(c)
}

// Packets returns what follows the part's media when it is served.
func (p *PartProof) Packets() []byte { return nullPackets(p) }

var errNoPartProof = fmt.Errorf("the part does not end with a proof of version %d: %w", partProofVersion, canon.ErrMalformed)

// ParsePart splits a part, as a gateway serves it, into its media and its proof. It checks no signature.
func ParsePart(served []byte) (media []byte, p *PartProof, _ error) {
	p = new(PartProof)
	media, ok := cutNullPackets(served, p)
	if !ok {
		return nil, nil, errNoPartProof
	}
	return media, p, nil
}

// Verify checks every link from the network's key to a part of a segment, and names the first that fails.
// The segment's Hash is that of the part's media.
func (p *PartProof) Verify(network Key, seg Segment, index int) error {
	chain := Proof{Channel: p.Channel, Delegation: p.Delegation, Source: *p.Part.Input(), Gateway: p.Gateway, Seal: p.Seal}
	if p.Receipt != nil {
		chain.Receipts = []Receipt{*p.Receipt}
	}
	if err := chain.verifyInput(network, seg, p.Part.statement()); err != nil {
		return err
	}
	if int(p.Part.Index) != index {
		return fmt.Errorf("the proof is for part %d, not %d", p.Part.Index, index)
	}
	// The source has no parts of its own. A receipt that is not used would be bytes that nothing vouches for.
	if origin, _ := chain.Origin(seg.Rendition); origin.Receipt == nil && (seg.Rendition != AudioRendition || p.Receipt != nil) {
		return errNoReceipt(seg.Rendition)
	}
	return chain.verifyOutput(network, seg, p.Part.ID(network))
}
