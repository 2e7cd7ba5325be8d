package docket

import (
	"cmp"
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

// copyTries is how often a peer that lists its disputes is asked for evidence that does not come. It is asked again in its next era.
const copyTries = 3

// A peerState says how far this node's first pass through a peer's list has come.
type peerState uint8

const (
	unasked peerState = iota
	unreachable
	copying
	copied
)

// Copy fetches from the other nodes the disputes, rulings and evidence that this one missed or lost, until ctx ends.
func (s *Store) Copy(ctx context.Context, peers Nodes) {
	peers.each(ctx, func(ctx context.Context, address string) {
		peer, tries := peers.Client(address), 0
		peers.follow(ctx, address, func(disputes []*pb.Dispute, _ bool, err error) bool {
			// An older build has nothing to give.
			if code := connect.CodeOf(err); err != nil && code != connect.CodeUnimplemented && code != connect.CodePermissionDenied {
				s.note(address, unreachable)
				return false
			} else if len(disputes) > 0 {
				s.note(address, copying)
			}
			answering, failure := s.copyAll(ctx, peer, disputes)
			if !answering {
				s.note(address, unreachable)
				return false
			}
			if tries++; failure != nil && tries < copyTries {
				return false
			} else if failure != nil {
				slog.Warn("could not fetch a dispute's evidence from another node", "node", address, "error", failure)
			}
			s.note(address, copied)
			tries = 0
			return true
		})
	})
}

// copyAll keeps only the claims once the peer answers no list either, or each would wait for its evidence in turn.
func (s *Store) copyAll(ctx context.Context, peer api.DocketServiceClient, disputes []*pb.Dispute) (answering bool, failure error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	for _, listed := range disputes {
		err := s.copyOne(ctx, peer, listed)
		if failure = cmp.Or(failure, err); err != nil && !answers(ctx, peer) {
			giveUp()
		}
	}
	return ctx.Err() == nil, failure
}

func answers(ctx context.Context, peer api.DocketServiceClient) bool {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	_, err := peer.ListDisputes(ctx, &pb.ListDisputesRequest{})
	return err == nil
}

// copyOne keeps the claim even if it returns why its evidence did not come. What this node cannot keep is tried again in the peer's next era.
func (s *Store) copyOne(ctx context.Context, peer api.DocketServiceClient, listed *pb.Dispute) (failure error) {
	id, at := proof.Sum(listed.Receipt), filedAt(listed)
	s.mu.Lock()
	r, known := s.records[id]
	// Full nodes would take turns at pushing out each other's rulings.
	noRoom := !known && len(s.records) >= maxDisputes && (listed.Ruling > Open || leastNeeded(s.records, id, recordOf(listed, at)) == id)
	s.mu.Unlock()
	wantsEvidence := max(r.ruling, listed.Ruling) <= Open && r.evidenceBytes == 0 && !r.crowdedOut
	if time.Since(at) >= keptFor || noRoom || known && r.ruling >= listed.Ruling && !wantsEvidence {
		return nil
	}
	if wantsEvidence {
		ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
		defer cancel()
		whole, err := peer.GetDispute(ctx, &pb.GetDisputeRequest{Receipt: listed.Receipt})
		if err == nil {
			err = check(s.network, whole)
		}
		if err == nil {
			listed = whole
		} else if connect.CodeOf(err) != connect.CodeNotFound {
			failure = err
		}
	}
	if err := s.file(listed, at); err != nil && !errors.As(err, new(*money.Refusal)) {
		slog.Warn("could not keep a copy of another node's dispute", "error", err)
	}
	return failure
}

func (s *Store) note(address string, state peerState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.peers[address] != copied {
		s.peers[address] = state
	}
}

// HasCopied reports whether this node, since it started, has copied from all peers that answer, and they make a majority with it.
// Its own disk may be empty or old, so any one peer may be the last that has a dispute.
func (s *Store) HasCopied(peers []string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var count [copied + 1]int
	for _, address := range peers {
		count[s.peers[address]]++
	}
	s.caughtUp = s.caughtUp || count[unasked] == 0 && 2*(1+count[copied]) > 1+len(peers)
	return s.caughtUp && count[copying] == 0
}
