package disputes

import (
	"context"
	"maps"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// A node that reaches no leader cannot tell whether a key is revoked, so it refuses every filing. But it may be the only node that an
// accusing gateway reaches. So it holds the claim, and lists it under that gateway's name for readers that can tell.
// See journal/bugs/checks/parted-node-refuses-disputes.md.

// maxHeld is for each gateway, so that a revoked one crowds out no other.
const maxHeld = 1024

// heldClaims are one gateway's, in memory only.
type heldClaims map[proof.Hash]record

// Hold takes a gateway's filing that was refused for want of a leader. Only a claim that bars bytes cannot wait.
func (s *Store) Hold(d *pb.Dispute, gateway string) {
	if d.Ruling != Open && d.Ruling != Rejected || check(s.network, &pb.Dispute{Receipt: d.Receipt}) != nil {
		return
	}
	id, r := proof.Sum(d.Receipt), recordOf(d, time.Now())
	r.promised = r.promised || d.Evidence != nil
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held[gateway] == nil {
		s.held[gateway] = heldClaims{}
	}
	claims := s.held[gateway]
	if before, known := claims[id]; known && before.ruling >= r.ruling || !known && len(claims) >= maxHeld {
		return
	}
	s.serial++
	r.serial = s.serial
	claims[id] = r
}

// heldSince leaves out what a filed dispute has overtaken. It needs Store.mu.
func (s *Store) heldSince(serial uint64) (held []*pb.HeldClaim) {
	for gateway, claims := range s.held {
		for id, r := range claims {
			if filed, known := s.records[id]; r.serial > serial && (!known || filed.ruling < r.ruling) {
				held = append(held, &pb.HeldClaim{Claim: r.listed(), Gateway: gateway})
			}
		}
	}
	return held
}

// SettleHeld files or drops each gateway's claims once revoked can judge it, until ctx ends. That gateway may not live to file them again.
func (s *Store) SettleHeld(ctx context.Context, revoked func(ctx context.Context, gateway string) (bool, error)) {
	pace.Repeat(ctx, askEvery, func() {
		for gateway, claims := range s.copyOfHeld() {
			isRevoked, err := revoked(ctx, gateway)
			if err != nil {
				return
			}
			for id, r := range claims {
				if !isRevoked {
					s.keepCopy(r.claim(), r.filedAt)
				}
				s.release(gateway, id, r)
			}
		}
	})
}

func (s *Store) copyOfHeld() map[string]heldClaims {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := maps.Clone(s.held)
	for gateway, claims := range held {
		held[gateway] = maps.Clone(claims)
	}
	return held
}

// release keeps a claim that has replaced this one meanwhile.
func (s *Store) release(gateway string, id proof.Hash, r record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held[gateway][id].serial == r.serial {
		delete(s.held[gateway], id)
	}
	if len(s.held[gateway]) == 0 {
		delete(s.held, gateway)
	}
}

// vouchedFor returns the claims of the gateways that are not revoked.
func (d *Tracker) vouchedFor(held []*pb.HeldClaim) (claims []*pb.Dispute) {
	for _, h := range held {
		if d.config.IsRevoked != nil && !d.config.IsRevoked(h.Gateway) {
			claims = append(claims, h.Claim)
		}
	}
	return claims
}
