package prooftest

import (
	"bytes"
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// A PartCase is a part that a viewer asked for and got, and the verdict that any verifier must reach.
type PartCase struct {
	Name      string         `json:"-"`
	Network   proof.Key      `json:"network"`
	Channel   string         `json:"channel"`
	Position  proof.Position `json:"position"`
	Index     int            `json:"index"`
	Rendition string         `json:"rendition"`
	Served    []byte         `json:"served"`
	LiveAt    int64          `json:"liveAt"`
	// Want is part of the error, or empty if the part is good.
	Want string `json:"-"`
}

// Verify returns the verdict of package proof.
func (c PartCase) Verify() error {
	media, p, err := proof.ParsePart(c.Served)
	if err != nil {
		return err
	}
	return p.Verify(c.Network, proof.Segment{Channel: c.Channel, Position: c.Position, Rendition: c.Rendition, Hash: proof.Sum(media), LiveAt: time.UnixMilli(c.LiveAt)}, c.Index)
}

// provePart signs the chain for part 2 of a segment's first rendition.
func (s Signers) provePart(whole *proof.Proof) *proof.PartProof {
	p := &proof.PartProof{Channel: whole.Channel, Delegation: whole.Delegation, Receipt: new(whole.Receipts[0]), Gateway: whole.Gateway}
	p.Part = proof.Part{Index: 2, Mark: new(whole.Source.Header()).Mark(188, whole.Receipts[0].Output, 31, 1000)}
	signer := s.Broadcaster
	if p.Delegation != nil {
		signer = s.Gateway
	}
	signer.Sign(s.Network.Key(), p.Part.Mark)
	s.signPart(p)
	return p
}

// signPart has the worker and the gateway sign for p's part as it now is.
func (s Signers) signPart(p *proof.PartProof) {
	network := s.Network.Key()
	p.Receipt.Job.Source = p.Part.ID(network)
	s.Worker.Sign(network, p.Receipt)
	p.Seal.Source, p.Seal.Receipts = p.Part.ID(network), []proof.Hash{proof.Digest(network, p.Receipt)}
	s.Gateway.Sign(network, &p.Seal)
}

// PartCases breaks each link of a part's chain in turn, and each piece of its served form.
func PartCases() []PartCase { return PartCasesBy(NewSigners()) }

// PartCasesBy is PartCases with other signers.
func PartCasesBy(signers Signers) (cases []PartCase) {
	s, stranger := signers, proof.SignerFromSeed([32]byte{9})
	network, good, forged := s.Network.Key(), bytes.Repeat([]byte("720p"), 47), bytes.Repeat([]byte("else"), 47)
	whole := s.Prove("news", 7, false, good)
	// A change has the media in Served. The proof is added to that afterwards.
	add := func(name, want string, delegated bool, change func(*PartCase, *proof.PartProof)) {
		c, p := PartCase{name, network, "news", 7, 2, "720p", good, Time, want}, s.provePart(s.Prove("news", 7, delegated, good))
		change(&c, p)
		c.Served = slices.Concat(c.Served, p.Packets())
		cases = append(cases, c)
	}
	last := func(p *proof.PartProof) {
		p.Part = proof.Part{Index: 2, Source: &whole.Source, Last: true}
		s.signPart(p)
	}
	derive := func(c *PartCase, p *proof.PartProof, name string, media []byte) {
		c.Rendition, c.Served, p.Seal.Derived = name, media, []proof.Derived{{Name: name, Hash: proof.Sum(media)}}
		s.signPart(p)
	}

	add("marked by the broadcaster", "", false, func(*PartCase, *proof.PartProof) {})
	add("marked under a delegation", "", true, func(*PartCase, *proof.PartProof) {})
	add("a last part", "", false, func(_ *PartCase, p *proof.PartProof) { last(p) })
	add("other bytes", "bytes are not the ones", false, func(c *PartCase, _ *proof.PartProof) { c.Served = forged })
	add("a packet before the proof", "bytes are not the ones", false, func(c *PartCase, _ *proof.PartProof) { c.Served = slices.Concat(good, forged) })
	add("no media", "bytes are not the ones", false, func(c *PartCase, _ *proof.PartProof) { c.Served = nil })
	add("another part", "part 2, not 3", false, func(c *PartCase, _ *proof.PartProof) { c.Index = 3 })
	add("a part that was renumbered", "another source", false, func(c *PartCase, p *proof.PartProof) { c.Index, p.Part.Index = 3, 3 })
	add("a last part passed off as not the last", "another source", false, func(_ *PartCase, p *proof.PartProof) { last(p); p.Part.Last = false })
	add("another position", "position 7, not 8", false, func(c *PartCase, _ *proof.PartProof) { c.Position = 8 })
	add("another channel", "not for channel", false, func(c *PartCase, _ *proof.PartProof) { c.Channel = "sport" })
	add("another rendition", "no receipt", false, func(c *PartCase, _ *proof.PartProof) { c.Rendition = "480p" })
	add("another network", "not signed by this network", false, func(c *PartCase, _ *proof.PartProof) { c.Network = stranger.Key() })
	add("a gateway that certified itself", "gateway is not certified", false, func(_ *PartCase, p *proof.PartProof) { s.Gateway.Sign(network, &p.Gateway) })
	add("an expired certificate", "certificate expired", false, func(_ *PartCase, p *proof.PartProof) {
		p.Gateway.Expires = Time/1000 - 1
		s.Network.Sign(network, &p.Gateway)
	})
	add("a gateway's mark without a delegation", "source is not signed", true, func(_ *PartCase, p *proof.PartProof) { p.Delegation = nil })
	add("a delegation that the gateway signed", "did not delegate", true, func(_ *PartCase, p *proof.PartProof) { s.Gateway.Sign(network, p.Delegation) })
	add("a stranger's mark", "source is not signed", false, func(_ *PartCase, p *proof.PartProof) { stranger.Sign(network, p.Part.Mark) })
	add("a longer mark", "source is not signed", false, func(_ *PartCase, p *proof.PartProof) { p.Part.Mark.Bytes++; s.signPart(p) })
	add("a mark passed off as a source", "source is not signed", false, func(_ *PartCase, p *proof.PartProof) {
		p.Part.Mark, p.Part.Source = nil, &p.Part.Mark.Source
		s.signPart(p)
	})
	add("a source passed off as a mark", "source is not signed", false, func(_ *PartCase, p *proof.PartProof) {
		p.Part.Mark.Source = whole.Source
		s.signPart(p)
	})
	add("a receipt for another mark", "another source", false, func(_ *PartCase, p *proof.PartProof) {
		p.Part.Mark.Frames++
		s.Broadcaster.Sign(network, p.Part.Mark)
	})
	add("the whole segment as its last part", "another source", false, func(_ *PartCase, p *proof.PartProof) {
		last(p)
		p.Receipt, p.Seal = &whole.Receipts[0], whole.Seal
	})
	add("an altered receipt", "not signed by its worker", false, func(c *PartCase, p *proof.PartProof) { c.Served, p.Receipt.Output = forged, proof.Sum(forged) })
	add("a part that the gateway did not accept", "seal does not cover the receipt", false, func(c *PartCase, p *proof.PartProof) {
		c.Served, p.Receipt.Output = forged, proof.Sum(forged)
		s.Worker.Sign(network, p.Receipt)
	})
	add("the seal of another part", "seal does not cover the source", false, func(_ *PartCase, p *proof.PartProof) {
		p.Seal.Source[0]++
		s.Gateway.Sign(network, &p.Seal)
	})
	add("a worker's own seal", "seal is not signed", false, func(_ *PartCase, p *proof.PartProof) { s.Worker.Sign(network, &p.Seal) })

	add("a substitute", "", false, func(c *PartCase, p *proof.PartProof) { derive(c, p, "1080p", good) })
	add("a substitute that no worker made", "no receipt", false, func(c *PartCase, p *proof.PartProof) { derive(c, p, "1080p", forged) })
	add("the audio", "", false, func(c *PartCase, p *proof.PartProof) { derive(c, p, proof.AudioRendition, forged); p.Receipt = nil })
	add("the audio, with a receipt to spare", "no receipt", false, func(c *PartCase, p *proof.PartProof) { derive(c, p, proof.AudioRendition, forged) })
	add("other bytes as the audio", "not the audio", false, func(c *PartCase, p *proof.PartProof) {
		derive(c, p, proof.AudioRendition, forged)
		c.Served, p.Receipt = good, nil
	})
	add("audio that the seal does not have", "no receipt", false, func(c *PartCase, p *proof.PartProof) { c.Rendition, p.Receipt = proof.AudioRendition, nil })
	add("the marked bytes as the source rendition", "no receipt", false, func(c *PartCase, p *proof.PartProof) { c.Rendition, p.Receipt = proof.SourceRendition, nil })

	const malformed = "does not end with a proof"
	add("a last part with a mark", malformed, false, func(_ *PartCase, p *proof.PartProof) { p.Part.Last = true; s.signPart(p) })
	add("a mark and a source", malformed, false, func(_ *PartCase, p *proof.PartProof) { p.Part.Source = &whole.Source })
	add("no mark and no source", malformed, false, func(_ *PartCase, p *proof.PartProof) { p.Part.Mark = nil })
	add("a ninth part", malformed, false, func(c *PartCase, p *proof.PartProof) { c.Index, p.Part.Index = 8, 8; s.signPart(p) })
	served := cases[0].Served
	addServed := func(name string, pieces ...[]byte) {
		cases = append(cases, PartCase{name, network, "news", 7, 2, "720p", bytes.Join(pieces, nil), Time, malformed})
	}
	addServed("nothing")
	addServed("no proof", good)
	addServed("a packet after the proof", served, forged)
	addServed("a proof in packets that players would read", good, []byte{0x47, 1, 0}, served[len(good)+3:])
	addServed("other padding", served[:len(good)+4], []byte{0}, served[len(good)+5:])
	return cases
}
