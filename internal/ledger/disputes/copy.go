package disputes

import (
	"context"
	"errors"
	"log/slog"
	"slices"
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
		c := &copier{store: s, address: address, peer: peers.Client(address), tries: map[proof.Hash]int{}}
		peers.follow(ctx, address, func(list *pb.ListDisputesResponse, _ bool, err error) bool {
			if err != nil {
				s.note(address, unreachable)
				return false
			}
			if len(list.Disputes) > 0 || len(c.wanted) > 0 {
				s.note(address, copying)
			}
			c.takeClaims(list.Disputes)
			if !c.fetchEvidence(ctx) {
				s.note(address, unreachable)
			} else if len(c.wanted) == 0 {
				s.note(address, copied)
				c.caughtUp = true
			}
			return true
		})
	})
}

// A copier copies from one peer.
type copier struct {
	store   *Store
	address string
	peer    api.DocketServiceClient
	// wanted has the evidence that the peer has and this node lacks, and tries how often each piece has failed to come.
	wanted []piece
	tries  map[proof.Hash]int
	// Until a node has caught up it is not serving, so evidence then does not wait for its turn.
	caughtUp bool
}

// takeClaims keeps a list's claims and rulings, and notes whose evidence to fetch. What this node cannot keep is tried again in the peer's next era.
func (c *copier) takeClaims(disputes []*pb.Dispute) {
	for _, listed := range disputes {
		p := piece{proof.Sum(listed.Receipt), recordOf(listed, filedAt(listed)), listed.EvidenceBytes}
		if !c.store.hasPlaceFor(p) {
			continue
		}
		if r, known := c.store.lookUp(p.id); !known || r.ruling < p.ruling {
			listed.EvidenceFollows = listed.EvidenceFollows || p.bytes > 0
			c.store.keepCopy(listed, p.filedAt)
		}
		if p.bytes > 0 && c.lacks(p) && !slices.ContainsFunc(c.wanted, func(w piece) bool { return w.id == p.id }) {
			c.wanted = append(c.wanted, p)
		}
	}
}

func (c *copier) lacks(p piece) bool {
	r, known := c.store.lookUp(p.id)
	return known && r.wantsEvidence()
}

// fetchEvidence fetches the pieces whose turn it is. It reports false if the peer has stopped answering, so that each piece does not wait for it in turn.
func (c *copier) fetchEvidence(ctx context.Context) (answering bool) {
	c.wanted = slices.DeleteFunc(c.wanted, func(p piece) bool { return !c.lacks(p) })
	for range len(c.wanted) {
		i, answer := 0, send
		if c.caughtUp {
			answers := c.store.answer(c.wanted)
			if i = slices.IndexFunc(answers, func(a pb.OfferEvidenceResponse_Answer) bool { return a != wait }); i < 0 {
				break
			}
			answer = answers[i]
		}
		p := c.wanted[i]
		if c.wanted = slices.Delete(c.wanted, i, i+1); answer != send || !c.lacks(p) {
			continue
		}
		err := c.fetch(ctx, p)
		if err != nil && !answers(ctx, c.peer) {
			c.wanted = append(c.wanted, p)
			return false
		}
		c.count(p, err)
	}
	return true
}

// count wants a piece again that did not come, until it has had its tries.
func (c *copier) count(p piece, err error) {
	if c.tries[p.id]++; err != nil && c.tries[p.id] < copyTries {
		c.wanted = append(c.wanted, p)
		return
	}
	if delete(c.tries, p.id); err != nil {
		slog.Warn("could not fetch a dispute's evidence from another node", "node", c.address, "error", err)
	}
}

func (c *copier) fetch(ctx context.Context, p piece) error {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	whole, err := c.peer.GetDispute(ctx, &pb.GetDisputeRequest{Receipt: p.receipt})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	if err == nil {
		err = check(c.store.network, whole)
	}
	if err == nil {
		c.store.keepCopy(whole, p.filedAt)
	}
	return err
}

func answers(ctx context.Context, peer api.DocketServiceClient) bool {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	_, err := peer.ListDisputes(ctx, &pb.ListDisputesRequest{})
	return err == nil
}

func (s *Store) lookUp(id proof.Hash) (r record, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, known = s.records[id]
	return r, known
}

// hasPlaceFor is false for another node's ruling once this one is full. Full nodes would take turns at pushing out each other's.
func (s *Store) hasPlaceFor(p piece) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, known := s.records[p.id]
	full := !known && len(s.records) >= maxDisputes && (p.ruling > Open || leastNeeded(s.records, p.id, p.record) == p.id)
	return !full && time.Since(p.filedAt) < keptFor
}

func (s *Store) keepCopy(d *pb.Dispute, filedAt time.Time) {
	if err := s.file(d, filedAt); err != nil && !errors.As(err, new(*money.Refusal)) {
		slog.Warn("could not keep a copy of another node's dispute", "error", err)
	}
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
