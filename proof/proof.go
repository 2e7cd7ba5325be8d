package proof

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof/canon"
)

// A Proof is the chain of statements behind all renditions of one segment.
type Proof struct {
	Channel Channel
	// Delegation is set when Gateway signed the source, and nil when the broadcaster did.
	Delegation *Delegation
	Source     Source
	Receipts   []Receipt
	Gateway    Certificate
	Seal       Seal
}

// Fields implements canon.Value.
func (p *Proof) Fields(c *canon.Codec) {
	version := p.Source.Version()
	canon.U8(c, &version)
	p.Channel.Fields(c)
	canon.Optional(c, &p.Delegation)
	p.Source.Fields(c)
	c.Require(version == p.Source.Version())
	canon.List(c, &p.Receipts, MaxRenditions)
	p.Gateway.Fields(c)
	p.Seal.Fields(c)
}

// Parse reads a proof as a gateway serves it.
func Parse(data []byte) (*Proof, error) {
	var p Proof
	if err := canon.Unmarshal(data, &p); err != nil {
		return nil, fmt.Errorf("not a proof of version 1 or 2: %w", err)
	}
	return &p, nil
}

// A Segment is what a viewer asked for, and the hash of what came back.
type Segment struct {
	Channel   string
	Position  Position
	Rendition string
	Hash      Hash
	// LiveAt is the viewer's clock, if the segment is from a live playlist. The gateway's certificate must not have expired by then.
	// It is zero for a recording, whose manifest vouches for its proofs.
	LiveAt time.Time
}

// Verify checks every link from the network's key to the segment, and names the first that fails.
func (p *Proof) Verify(network Key, seg Segment) error {
	if err := p.verifyInput(network, seg, &p.Source); err != nil {
		return err
	}
	return p.verifyOutput(network, seg, Digest(network, &p.Source))
}

// verifyInput checks the links from the network's key to the input: the source, or a mark that has the source's fields.
func (p *Proof) verifyInput(network Key, seg Segment, input Statement) error {
	if !network.Signs(network, &p.Channel) {
		return errors.New("the channel's certificate is not signed by this network's key")
	}
	if p.Gateway.Role != RoleRun || !network.Signs(network, &p.Gateway) {
		return errors.New("the gateway is not certified by this network's key")
	}
	if g := &p.Gateway; g.Expires == 0 && seg.LiveAt.Unix() > 0 {
		return errors.New("the gateway's certificate has no expiry, so this is forged live video, unless the network has not been finalized at version 8")
	} else if g.Expires != 0 && seg.LiveAt.Unix() > g.Expires {
		return fmt.Errorf("the gateway's certificate expired at %s, so this is old or forged video, unless this device's clock is wrong", g.expiry())
	}
	if p.Channel.Name != seg.Channel || p.Source.Channel != seg.Channel {
		return fmt.Errorf("the proof is not for channel %q", seg.Channel)
	}
	if p.Source.Position != seg.Position {
		return fmt.Errorf("the proof is for position %d, not %d", p.Source.Position, seg.Position)
	}
	signer := p.Channel.Broadcaster
	if d := p.Delegation; d != nil {
		if d.Channel != p.Channel.Name || !signer.Signs(network, d) {
			return errors.New("the broadcaster did not delegate this channel to gateways")
		}
		signer = p.Gateway.Key
	} else if p.Source.Slate {
		return errors.New("the slate has no delegation")
	}
	if !signer.Signs(network, input) {
		return errors.New("the source is not signed by the broadcaster or its delegate")
	}
	return nil
}

// An Origin says what a proof has for a rendition.
type Origin struct {
	// Hash is that of its bytes.
	Hash Hash
	// Receipt is set if a worker made them, for this rendition or another.
	Receipt *Receipt
	// WithMetadata says that the gateway has added a track of timed metadata to them.
	WithMetadata bool
}

// Origin looks a rendition up, and checks nothing. A receipt of that name comes first, then the seal, then the source.
func (p *Proof) Origin(rendition string) (o Origin, ok bool) {
	o, ok = p.originOfMedia(rendition)
	if i := slices.IndexFunc(p.Seal.WithMetadata, func(d Derived) bool { return d.Name == rendition }); i >= 0 {
		o.Hash, o.WithMetadata = p.Seal.WithMetadata[i].Hash, true
	}
	return o, ok
}

func (p *Proof) originOfMedia(rendition string) (o Origin, ok bool) {
	if i := slices.IndexFunc(p.Receipts, func(r Receipt) bool { return r.Job.Profile.Name == rendition }); i >= 0 {
		return Origin{Hash: p.Receipts[i].Output, Receipt: &p.Receipts[i]}, true
	}
	i := slices.IndexFunc(p.Seal.Derived, func(d Derived) bool { return d.Name == rendition })
	if i < 0 {
		return Origin{Hash: p.Source.Hash}, rendition == SourceRendition || p.Source.Slate
	}
	o.Hash = p.Seal.Derived[i].Hash
	if i = slices.IndexFunc(p.Receipts, func(r Receipt) bool { return r.Output == o.Hash }); i >= 0 {
		o.Receipt = &p.Receipts[i]
	}
	return o, o.Receipt != nil || rendition == AudioRendition
}

func errNoReceipt(rendition string) error {
	return fmt.Errorf("the proof has no receipt for rendition %q", rendition)
}

// verifyOutput checks the links from the digest of the source, or the ID of a part, to the bytes.
func (p *Proof) verifyOutput(network Key, seg Segment, source Hash) error {
	origin, ok := p.Origin(seg.Rendition)
	if !ok {
		return errNoReceipt(seg.Rendition)
	}
	receipt := origin.Receipt
	switch {
	case receipt == nil:
	case receipt.Job.Source != source || receipt.Job.Channel != seg.Channel || receipt.Job.Position != seg.Position:
		return errors.New("the receipt is for another source")
	case !receipt.Worker.Signs(network, receipt):
		return errors.New("the receipt is not signed by its worker")
	case !slices.Contains(p.Seal.Receipts, Digest(network, receipt)):
		return errors.New("the gateway's seal does not cover the receipt")
	}
	switch {
	case p.Seal.Source != source:
		return errors.New("the gateway's seal does not cover the source")
	case !p.Gateway.Key.Signs(network, &p.Seal):
		return errors.New("the seal is not signed by the gateway")
	case origin.Hash == seg.Hash:
		return nil
	case origin.WithMetadata:
		return errors.New("the bytes are not the ones that the gateway sealed with their metadata")
	case receipt != nil:
		return errors.New("the bytes are not the ones that the worker signed")
	case seg.Rendition == AudioRendition:
		return errors.New("the bytes are not the audio that the gateway sealed")
	}
	return errors.New("the bytes are not the source that was signed")
}
