// Package prooftest makes chains of signed statements, whole and broken, for tests of their verifiers.
package prooftest

import (
	"github.com/tombola-live/tombola/proof"
)

// Time is that of every source of version 2.
const Time = 1_800_000_000_000

// Signers holds every key behind a proof.
type Signers struct {
	Network, Broadcaster, Gateway, Worker *proof.Signer
	// Version is that of the sources and proofs that they make.
	Version uint8
	// Expires is that of the gateway's certificate.
	Expires int64
}

// NewSigners returns the same keys each time.
func NewSigners() Signers {
	key := func(n byte) *proof.Signer { return proof.SignerFromSeed([32]byte{n}) }
	return Signers{key(1), key(2), key(3), key(4), 2, expires}
}

// expires is in the year 2100, in Unix seconds, since some tests verify by the real clock.
const expires = 4_102_444_800

// Prove signs the chain for one segment, whose outputs are those of the default ladder's first renditions.
func (s Signers) Prove(channel string, position proof.Position, delegated bool, outputs ...[]byte) *proof.Proof {
	network := s.Network.Key()
	p := &proof.Proof{
		Channel: proof.Channel{Name: channel, Broadcaster: s.Broadcaster.Key()},
		Source:  proof.Source{Channel: channel, Broadcast: 1, Position: position, DurationMs: 2000, Frames: 60},
		Gateway: proof.Certificate{Role: proof.RoleRun, Key: s.Gateway.Key(), Name: "gateway-1", Expires: s.Expires},
	}
	if s.Version == 2 {
		p.Source.Time, p.Source.FrameRate = Time, 30_000
	}
	s.Network.Sign(network, &p.Channel)
	s.Network.Sign(network, &p.Gateway)
	s.Broadcaster.Sign(network, &p.Source)
	if delegated {
		p.Delegation = &proof.Delegation{Channel: channel}
		s.Broadcaster.Sign(network, p.Delegation)
		s.Gateway.Sign(network, &p.Source)
	}
	for i, output := range outputs {
		job := proof.Job{Channel: channel, Position: position, Source: proof.Digest(network, &p.Source), Profile: proof.DefaultLadder()[i], Engine: "builtin"}
		p.Receipts = append(p.Receipts, proof.Receipt{Job: job, Output: proof.Sum(output), Worker: s.Worker.Key()})
		s.Worker.Sign(network, &p.Receipts[i])
	}
	s.Seal(p)
	return p
}

// Seal has the gateway accept p's source and receipts as they now are.
func (s Signers) Seal(p *proof.Proof) {
	network := s.Network.Key()
	p.Seal = proof.Seal{Source: proof.Digest(network, &p.Source)}
	for i := range p.Receipts {
		p.Seal.Receipts = append(p.Seal.Receipts, proof.Digest(network, &p.Receipts[i]))
	}
	s.Gateway.Sign(network, &p.Seal)
}
