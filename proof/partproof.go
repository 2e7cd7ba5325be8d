package proof

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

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

// A part is served as its media, and then the fewest MPEG-TS null packets that hold its proof. Players skip those.
// Their payloads together are bytes of 0xff, the proof, and the proof's length in two bytes.
const (
	nullHeader                = "\x47\x1f\xff\x10"
	packetBytes, payloadBytes = 188, 184
	lengthBytes               = 2
)

var mostPadding = bytes.Repeat([]byte{0xff}, payloadBytes)

func packetsFor(proofBytes int) int {
	return (proofBytes + lengthBytes + payloadBytes - 1) / payloadBytes
}

// Packets returns what follows the part's media when it is served.
func (p *PartProof) Packets() []byte {
	buffer := messages.Get().(*[]byte)
	defer messages.Put(buffer)
	*buffer = canon.Append(append((*buffer)[:0], mostPadding...), p)
	length := len(*buffer) - len(mostPadding)
	*buffer = binary.BigEndian.AppendUint16(*buffer, uint16(length))
	count := packetsFor(length)
	packets := make([]byte, 0, count*packetBytes)
	for piece := range slices.Chunk((*buffer)[len(*buffer)-count*payloadBytes:], payloadBytes) {
		packets = append(append(packets, nullHeader...), piece...)
	}
	return packets
}

var errNoPartProof = fmt.Errorf("the part does not end with a proof of version %d: %w", partProofVersion, canon.ErrMalformed)

// ParsePart splits a part, as a gateway serves it, into its media and its proof. It checks no signature.
func ParsePart(served []byte) (media []byte, p *PartProof, _ error) {
	if len(served) < packetBytes {
		return nil, nil, errNoPartProof
	}
	length := int(binary.BigEndian.Uint16(served[len(served)-lengthBytes:]))
	start := len(served) - packetsFor(length)*packetBytes
	if start < 0 {
		return nil, nil, errNoPartProof
	}
	var payload []byte
	for packet := range slices.Chunk(served[start:], packetBytes) {
		payload = append(payload, packet[len(nullHeader):]...)
	}
	payload, p = payload[:len(payload)-lengthBytes], new(PartProof)
	// Writing the packets again accounts for their headers and their padding.
	if canon.Unmarshal(payload[len(payload)-length:], p) != nil || !bytes.Equal(p.Packets(), served[start:]) {
		return nil, nil, errNoPartProof
	}
	return served[:start], p, nil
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
