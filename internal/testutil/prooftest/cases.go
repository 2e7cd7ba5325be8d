package prooftest

import (
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// A Case is what a viewer asked for and got, and the verdict that any verifier must reach.
type Case struct {
	Name      string
	Network   proof.Key
	Proof     *proof.Proof
	Channel   string
	Position  proof.Position
	Rendition string
	Data      []byte
	// Want is part of the error, or empty if the segment is good.
	Want string
	// LiveAt is the viewer's clock in Unix ms, or 0 for a recording.
	LiveAt int64
}

// Segment returns what the viewer expects.
func (c Case) Segment() proof.Segment {
	return proof.Segment{Channel: c.Channel, Position: c.Position, Rendition: c.Rendition, Hash: proof.Sum(c.Data), LiveAt: time.UnixMilli(c.LiveAt)}
}

// Cases breaks each link of the chain in turn, in proofs of each version.
func Cases() []Case { return slices.Concat(casesOf(1), casesOf(2)) }

func casesOf(version uint8) (cases []Case) {
	s, stranger := NewSigners(), proof.SignerFromSeed([32]byte{9})
	s.Version = version
	network, good, forged := s.Network.Key(), []byte("the 720p output"), []byte("something else")
	add := func(name, want string, delegated bool, change func(*Case, *proof.Proof)) {
		p := s.Prove("news", 7, delegated, good, []byte("the 480p output"))
		c := Case{fmt.Sprint(name, ", version ", version), network, p, "news", 7, "720p", good, want, Time}
		change(&c, p)
		cases = append(cases, c)
	}
	forge := func(c *Case, p *proof.Proof) { c.Data, p.Receipts[0].Output = forged, proof.Sum(forged) }
	resign := func(p *proof.Proof) { s.Worker.Sign(network, &p.Receipts[0]); s.Seal(p) }

	add("signed by the broadcaster", "", false, func(*Case, *proof.Proof) {})
	add("signed under a delegation", "", true, func(*Case, *proof.Proof) {})
	addExpiring := func(name, want string, liveAt int64, change func(*proof.Certificate)) {
		add(name, want, true, func(c *Case, p *proof.Proof) {
			c.LiveAt, p.Gateway.Expires = liveAt, Time/1000
			s.Network.Sign(network, &p.Gateway)
			change(&p.Gateway)
		})
	}
	addExpiring("a certificate in its last second", "", Time+999, func(*proof.Certificate) {})
	addExpiring("an expired certificate", "expired at 2027-01-15T08:00:00Z", Time+1000, func(*proof.Certificate) {})
	addExpiring("an expired certificate in a recording", "", 0, func(*proof.Certificate) {})
	neverExpire := func(c *proof.Certificate) { c.Expires = 0; s.Network.Sign(network, c) }
	addExpiring("a certificate with no expiry", "has no expiry", Time, neverExpire)
	addExpiring("a certificate with no expiry in a recording", "", 0, neverExpire)
	addExpiring("an expiry that was put off", "not certified", Time+1000, func(c *proof.Certificate) { c.Expires++ })
	addExpiring("an expiry that was removed", "not certified", Time+1000, func(c *proof.Certificate) { c.Expires = 0 })
	add("a rendition with a cap on its frame rate", "", false, func(_ *Case, p *proof.Proof) {
		p.Receipts[0].Job.Profile.MaxFrameRate = 30
		resign(p)
	})
	add("a cap that the worker did not sign", "not signed by its worker", false, func(_ *Case, p *proof.Proof) {
		p.Receipts[0].Job.Profile.MaxFrameRate = 15
	})
	add("other bytes", "bytes are not the ones", false, func(c *Case, _ *proof.Proof) { c.Data = forged })
	add("another rendition's bytes", "bytes are not the ones", false, func(c *Case, _ *proof.Proof) { c.Rendition = "480p" })
	add("a rendition without a receipt", "no receipt", false, func(c *Case, _ *proof.Proof) { c.Rendition = "240p" })
	add("another position", "position 7, not 8", false, func(c *Case, _ *proof.Proof) { c.Position = 8 })
	add("another channel", "not for channel", false, func(c *Case, _ *proof.Proof) { c.Channel = "sport" })
	add("another network", "not signed by this network", false, func(c *Case, _ *proof.Proof) { c.Network = stranger.Key() })
	add("a stranger as broadcaster", "not signed by this network", false, func(_ *Case, p *proof.Proof) {
		p.Channel.Broadcaster = stranger.Key()
		stranger.Sign(network, &p.Source)
	})
	add("the certificate of the broadcaster's other channel", "not for channel", false, func(_ *Case, p *proof.Proof) {
		p.Channel.Name = "sport"
		s.Network.Sign(network, &p.Channel)
	})
	add("the source of the broadcaster's other channel", "not for channel", false, func(_ *Case, p *proof.Proof) {
		p.Source.Channel = "sport"
		s.Broadcaster.Sign(network, &p.Source)
	})
	add("a gateway that certified itself", "gateway is not certified", false, func(_ *Case, p *proof.Proof) {
		s.Gateway.Sign(network, &p.Gateway)
	})
	add("a referee as gateway", "gateway is not certified", false, func(_ *Case, p *proof.Proof) {
		p.Gateway.Role = proof.RoleReferee
		s.Network.Sign(network, &p.Gateway)
	})
	add("a gateway's source without a delegation", "source is not signed", true, func(_ *Case, p *proof.Proof) { p.Delegation = nil })
	add("a delegation that the gateway signed", "did not delegate", true, func(_ *Case, p *proof.Proof) {
		s.Gateway.Sign(network, p.Delegation)
	})
	add("another channel's delegation", "did not delegate", true, func(_ *Case, p *proof.Proof) {
		p.Delegation.Channel = "sport"
		s.Broadcaster.Sign(network, p.Delegation)
	})
	add("a source signed for another network", "source is not signed", false, func(_ *Case, p *proof.Proof) {
		s.Broadcaster.Sign(stranger.Key(), &p.Source)
	})
	add("a receipt for another source", "another source", false, func(_ *Case, p *proof.Proof) { p.Receipts[0].Job.Source[0]++; resign(p) })
	add("a receipt for another position", "another source", false, func(_ *Case, p *proof.Proof) { p.Receipts[0].Job.Position++; resign(p) })
	add("a receipt for another channel", "another source", false, func(_ *Case, p *proof.Proof) { p.Receipts[0].Job.Channel = "x"; resign(p) })
	add("an altered receipt", "not signed by its worker", false, forge)
	add("an output that the gateway did not accept", "seal does not cover", false, func(c *Case, p *proof.Proof) {
		forge(c, p)
		s.Worker.Sign(network, &p.Receipts[0])
	})
	add("the seal of another source", "seal does not cover", false, func(_ *Case, p *proof.Proof) {
		p.Seal.Source[0]++
		s.Gateway.Sign(network, &p.Seal)
	})
	add("a worker's own seal", "seal is not signed", false, func(c *Case, p *proof.Proof) {
		forge(c, p)
		resign(p)
		s.Worker.Sign(network, &p.Seal)
	})
	add("another time", "source is not signed", false, func(_ *Case, p *proof.Proof) { p.Source.Time++ })
	if version == 2 {
		add("another keyframe share", "source is not signed", false, func(_ *Case, p *proof.Proof) { p.Source.KeyframeShare++ })
		add("another frame rate", "source is not signed", false, func(_ *Case, p *proof.Proof) { p.Source.FrameRate++ })
		add("a source without its time", "source is not signed", false, func(_ *Case, p *proof.Proof) { p.Source.Time = 0 })
	}

	addSource := func(name, want string, change func(*Case, *proof.Proof)) {
		add(name, want, false, func(c *Case, p *proof.Proof) {
			c.Rendition, c.Data, p.Receipts = proof.SourceRendition, []byte("the source"), nil
			p.Source.Hash, p.Source.Discontinuity = proof.Sum(c.Data), true
			s.Broadcaster.Sign(network, &p.Source)
			s.Seal(p)
			change(c, p)
		})
	}
	addSource("the source as a rendition", "", func(*Case, *proof.Proof) {})
	addSource("other bytes as the source", "not the source that was signed", func(c *Case, _ *proof.Proof) { c.Data = forged })
	addSource("the source as another rendition", "no receipt", func(c *Case, _ *proof.Proof) { c.Rendition = "720p" })
	addSource("a source that no gateway accepted", "seal does not cover the source", func(_ *Case, p *proof.Proof) {
		p.Source.Frames++
		s.Broadcaster.Sign(network, &p.Source)
	})
	addSource("a source that its broadcaster sealed", "seal is not signed", func(_ *Case, p *proof.Proof) { s.Broadcaster.Sign(network, &p.Seal) })

	addSlate := func(name, want string, delegated bool, change func(*Case, *proof.Proof)) {
		add(name, want, delegated, func(c *Case, p *proof.Proof) {
			c.Data, p.Receipts = []byte("the slate"), nil
			p.Source.Hash, p.Source.Slate = proof.Sum(c.Data), true
			if s.Gateway.Sign(network, &p.Source); !delegated {
				s.Broadcaster.Sign(network, &p.Source)
			}
			s.Seal(p)
			change(c, p)
		})
	}
	addSlate("a slate", "", true, func(*Case, *proof.Proof) {})
	addSlate("other bytes as a slate", "not the source that was signed", true, func(c *Case, _ *proof.Proof) { c.Data = forged })
	addSlate("a slate without a delegation", "slate has no delegation", false, func(*Case, *proof.Proof) {})
	addSlate("a slate that is passed off as the broadcast", "source is not signed", true, func(_ *Case, p *proof.Proof) { p.Source.Slate = false })

	tagged := []byte("the 720p output, and its ID3")
	addCued := func(name, want string, change func(*Case, *proof.Proof)) {
		add(name, want, true, func(c *Case, p *proof.Proof) {
			p.Seal.Cues = []proof.Cue{{Kind: proof.Metadata, Offset: 9000, Data: []byte("ID3")}, {Kind: proof.BreakStart, PlannedMs: 30_000, Data: []byte{0xfc}}}
			c.Data, p.Seal.WithMetadata = tagged, []proof.Derived{{Name: "720p", Hash: proof.Sum(tagged)}}
			s.Gateway.Sign(network, &p.Seal)
			change(c, p)
		})
	}
	addCued("a segment with cues", "", func(*Case, *proof.Proof) {})
	addCued("metadata that was cut off", "sealed with their metadata", func(c *Case, _ *proof.Proof) { c.Data = good })
	addCued("metadata that was changed", "seal is not signed", func(c *Case, p *proof.Proof) { c.Data, p.Seal.WithMetadata[0].Hash = forged, proof.Sum(forged) })
	addCued("a longer break", "seal is not signed", func(_ *Case, p *proof.Proof) { p.Seal.Cues[1].PlannedMs++ })
	addCued("cues that were taken out", "seal is not signed", func(c *Case, p *proof.Proof) { c.Data, p.Seal.Cues, p.Seal.WithMetadata = good, nil, nil })

	// The 720p output is listed as "1080p" and "source" too.
	sound := []byte("the audio")
	addDerived := func(name, want, rendition string, data []byte, change func(*proof.Proof)) {
		add(name, want, false, func(c *Case, p *proof.Proof) {
			c.Rendition, c.Data = rendition, data
			p.Seal.Derived = []proof.Derived{
				{Name: "1080p", Hash: proof.Sum(good)}, {Name: proof.SourceRendition, Hash: proof.Sum(good)},
				{Name: proof.AudioRendition, Hash: proof.Sum(sound)}, {Name: "made-up", Hash: proof.Sum(forged)},
			}
			s.Gateway.Sign(network, &p.Seal)
			change(p)
		})
	}
	asItIs := func(*proof.Proof) {}
	addDerived("a rendition beside derived ones", "", "720p", good, asItIs)
	addDerived("a substitute", "", "1080p", good, asItIs)
	addDerived("a substitute for the source", "", proof.SourceRendition, good, asItIs)
	addDerived("another rendition than the substitute", "bytes are not the ones", "1080p", []byte("the 480p output"), asItIs)
	addDerived("a substitute that no worker made", "no receipt", "made-up", forged, asItIs)
	addDerived("a substitute that its worker did not sign", "not signed by its worker", "1080p", good, func(p *proof.Proof) { p.Receipts[0].Ticket[0]++ })
	addDerived("a substitute that the gateway did not choose", "seal is not signed", "1080p", []byte("the 480p output"), func(p *proof.Proof) {
		p.Seal.Derived[0].Hash = p.Receipts[1].Output
	})
	addDerived("the audio", "", proof.AudioRendition, sound, asItIs)
	addDerived("other bytes as the audio", "not the audio", proof.AudioRendition, forged, asItIs)
	addDerived("audio that the gateway did not seal", "seal is not signed", proof.AudioRendition, forged, func(p *proof.Proof) {
		p.Seal.Derived[2].Hash = proof.Sum(forged)
	})
	addDerived("the audio of another source", "seal does not cover the source", proof.AudioRendition, sound, func(p *proof.Proof) {
		p.Source.Frames++
		s.Broadcaster.Sign(network, &p.Source)
	})
	add("audio that the seal does not have", "no receipt", false, func(c *Case, _ *proof.Proof) { c.Rendition = proof.AudioRendition })
	return cases
}
