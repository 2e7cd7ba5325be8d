package disputes

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// Evidence is media, and shares a node's link and disk with its log. So the node decides who may send it, and when.
// What has to wait stays on its gateway's disk, where a ruling usually makes it needless.

const (
	// intakeBytesPerSecond is for all senders together. It is 7% of a link of 1 Gbit/s, or about four disputes on a source of 6 Mbit/s.
	intakeBytesPerSecond = 8 << 20
	// leastIntakeBytes is what a small piece counts for, since it takes as many syncs as a large one.
	leastIntakeBytes = 256 << 10
	// A piece counts for at least writeFactor times as long as its write took. A disk that has hung adds no more than longestWriteDelay.
	writeFactor, longestWriteDelay = 10, 5 * time.Second
	// An offer waits up to offerWait for its turn, and looks every offerPoll.
	offerWait, offerPoll = time.Second, 2 * pace.Beat
	maxOffers            = 32
	// A piece that a node has asked for is not asked of anybody else for arrivalTime.
	arrivalTime = 5 * time.Second
)

// A lead is how far ahead of intakeBytesPerSecond a node may be, and still ask for a piece. So a piece with a longer lead goes first.
type lead = time.Duration

const (
	// urgentLead is for the evidence of a conviction, and for the first against a worker, since one piece is enough to convict.
	urgentLead  lead = 2 * time.Second
	furtherLead lead = time.Second
	doubtLead   lead = 500 * time.Millisecond
)

// Store.mu guards an intake.
type intake struct {
	// busyUntil is when all that was asked for will have come, at intakeBytesPerSecond.
	busyUntil time.Time
	// arriving has the pieces that were lately asked for.
	arriving []arrival
	// covered counts each pair's open disputes whose evidence is here.
	covered map[pair]int
	// postponed has when each piece was last offered that the disk could not take.
	postponed map[proof.Hash]time.Time
}

type arrival struct {
	piece
	asked time.Time
}

// cover counts a dispute in, with a change of 1, or out, with -1.
func (in *intake) cover(r record, change int) {
	if r.ruling != Open || r.evidenceBytes == 0 {
		return
	}
	if in.covered[r.pair()] += change; in.covered[r.pair()] == 0 {
		delete(in.covered, r.pair())
	}
}

// leadOf returns 0 for a piece that is on its way.
func (in *intake) leadOf(p piece) lead {
	switch {
	case p.receipt == nil:
		return urgentLead
	case slices.ContainsFunc(in.arriving, func(a arrival) bool { return a.id == p.id }):
		return 0
	case p.ruling == Doubted:
		return doubtLead
	case in.covered[p.pair()] > 0 || slices.ContainsFunc(in.arriving, func(a arrival) bool { return a.ruling == Open && a.pair() == p.pair() }):
		return furtherLead
	}
	return urgentLead
}

// next returns the index of the piece whose turn it is, or -1.
func (in *intake) next(pieces []piece) int {
	in.arriving = slices.DeleteFunc(in.arriving, func(a arrival) bool { return time.Since(a.asked) > arrivalTime })
	best, longest := -1, lead(0)
	for i := 0; i < len(pieces) && in.isOpen(urgentLead); i++ {
		if l := in.leadOf(pieces[i]); l > longest && in.isOpen(l) {
			best, longest = i, l
		}
	}
	return best
}

func (in *intake) isOpen(l lead) bool { return time.Until(in.busyUntil) <= l }

// timeFor returns a piece's share of the node's rate.
func timeFor(bytes uint64) time.Duration {
	return time.Duration(min(max(bytes, leastIntakeBytes), maxEvidenceBytes)) * time.Second / intakeBytesPerSecond
}

func (in *intake) count(bytes uint64) {
	evidenceTaken.Add(float64(bytes))
	in.delay(timeFor(bytes))
}

func (in *intake) delay(by time.Duration) {
	if now := time.Now(); in.busyUntil.Before(now) {
		in.busyUntil = now
	}
	in.busyUntil = in.busyUntil.Add(by)
}

// wrote slows the intake of a node whose disk or CPU is short, by the time that it took to write a piece.
func (s *Store) wrote(bytes uint64, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.intake.delay(min(max(writeFactor*took-timeFor(bytes), 0), longestWriteDelay))
}

// TakeIn calls fetch if the node may take more of a conviction's evidence now, and counts the bytes that it returns.
func (s *Store) TakeIn(fetch func() (bytes int64)) {
	s.mu.Lock()
	open := s.intake.isOpen(furtherLead)
	s.mu.Unlock()
	if !open {
		return
	}
	if bytes := fetch(); bytes > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.intake.count(uint64(bytes))
	}
}

// A piece is the evidence of one dispute, which somebody else has.
type piece struct {
	id proof.Hash
	record
	bytes uint64
}

func pieceOf(d *pb.Dispute) piece {
	return piece{proof.Sum(d.Receipt), recordOf(d, time.Now()), d.EvidenceBytes}
}

// The answers to an offer.
const (
	wait      = pb.OfferEvidenceResponse_ANSWER_WAIT
	send      = pb.OfferEvidenceResponse_ANSWER_SEND
	notNeeded = pb.OfferEvidenceResponse_ANSWER_NOT_NEEDED
	noRoom    = pb.OfferEvidenceResponse_ANSWER_NO_ROOM
)

// answer asks for at most one of the pieces, and counts it.
func (s *Store) answer(pieces []piece) []pb.OfferEvidenceResponse_Answer {
	answers := make([]pb.OfferEvidenceResponse_Answer, len(pieces))
	s.mu.Lock()
	for i, p := range pieces {
		if r := s.records[p.id]; r.ruling > Open || r.evidenceBytes > 0 {
			answers[i] = notNeeded
		}
	}
	if !slices.Contains(answers, notNeeded) {
		if i := s.intake.next(pieces); i >= 0 {
			answers[i] = s.ask(pieces[i])
		}
	}
	s.mu.Unlock()
	for _, p := range pieces {
		if s.awaitsDisk(p) {
			s.writing.Lock()
			s.postpone(p.id)
			s.writing.Unlock()
		}
	}
	if i := slices.Index(answers, noRoom); i >= 0 {
		s.amend(pieces[i].id, func(r *record) { r.crowdedOut = true })
	}
	return answers
}

// awaitsDisk is false for a conviction's evidence, which another folder takes or refuses.
func (s *Store) awaitsDisk(p piece) bool { return p.receipt != nil && !s.fits(p.bytes) }

// ask answers the piece whose turn it is. It needs Store.mu.
func (s *Store) ask(p piece) pb.OfferEvidenceResponse_Answer {
	if s.awaitsDisk(p) {
		return wait
	}
	if p.receipt != nil && !s.wouldKeep(p) {
		return noRoom
	}
	s.intake.count(p.bytes)
	s.intake.arriving = append(s.intake.arriving, arrival{p, time.Now()})
	return send
}

func (s *Store) wouldKeep(p piece) bool {
	r, known := s.records[p.id]
	if !known || p.ruling > r.ruling {
		r = p.record
	}
	if !known && len(s.records) >= maxDisputes && leastNeeded(s.records, p.id, r) == p.id {
		return false
	}
	return s.hasRoom(p.bytes) || s.givesRoomTo(p.id, r, p.bytes) != p.id
}

// OfferEvidence implements the DocketService.
func (s *Store) OfferEvidence(ctx context.Context, request *pb.OfferEvidenceRequest) (*pb.OfferEvidenceResponse, error) {
	if len(request.Offers) > maxOffers {
		return nil, money.Refuse(money.Invalid, "the request has %d offers; send at most %d at a time", len(request.Offers), maxOffers)
	}
	var pieces []piece
	for _, offer := range request.Offers {
		pieces = append(pieces, pieceOf(offer))
	}
	ctx, cancel := context.WithTimeout(ctx, offerWait)
	defer cancel()
	for {
		answers := s.answer(pieces)
		if cmp.Or(answers...) != wait || !pace.Sleep(ctx, pace.Until(offerPoll)) {
			return &pb.OfferEvidenceResponse{Answers: answers}, nil
		}
	}
}
