package docket

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

// Copy fetches from the other nodes the disputes, rulings and evidence that this one missed or lost, until ctx ends.
func (s *Store) Copy(ctx context.Context, peers Nodes) {
	peers.each(ctx, func(ctx context.Context, address string) {
		peer := peers.Client(address)
		peers.follow(ctx, address, func(disputes []*pb.Dispute, _ bool, err error) bool {
			if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodePermissionDenied {
				err = nil // An older build has nothing to give.
			}
			reached := err == nil
			for _, listed := range disputes {
				if reached {
					reached = s.copyOne(ctx, peer, listed)
				}
			}
			if reached {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.copied[address] = true
			}
			return reached
		})
	})
}

// copyOne reports false if the peer must be asked again. What this node cannot keep is tried again in the peer's next era.
func (s *Store) copyOne(ctx context.Context, peer api.DocketServiceClient, listed *pb.Dispute) bool {
	s.mu.Lock()
	r, known := s.records[proof.Sum(listed.Receipt)]
	full := len(s.records) >= maxDisputes
	s.mu.Unlock()
	at, wantsEvidence := filedAt(listed), max(r.ruling, listed.Ruling) == Open && r.evidenceBytes == 0 && !r.crowdedOut
	// Full nodes would take turns at pushing out each other's rulings.
	if time.Since(at) >= keptFor || !known && full && listed.Ruling != Open || known && r.ruling >= listed.Ruling && !wantsEvidence {
		return true
	}
	if wantsEvidence {
		ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
		defer cancel()
		if whole, err := peer.GetDispute(ctx, &pb.GetDisputeRequest{Receipt: listed.Receipt}); err == nil {
			listed = whole
		} else if connect.CodeOf(err) != connect.CodeNotFound {
			return false
		}
	}
	if err := s.file(listed, at); err != nil && !errors.As(err, new(*money.Refusal)) {
		slog.Warn("could not keep a copy of another node's dispute", "error", err)
	}
	return true
}

// HasCopied reports whether this node, since it started, has copied from enough of its peers to make a majority with them.
func (s *Store) HasCopied(peers []string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	holders := 1
	for _, address := range peers {
		if s.copied[address] {
			holders++
		}
	}
	return 2*holders > 1+len(peers)
}
