package money

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// DefaultRules returns the rules of a production network.
func DefaultRules() *pb.Rules {
	return &pb.Rules{
		RoundMs:           2000,
		BookJobs:          1000,
		BookRounds:        300,    // ten minutes
		ClaimRounds:       43_200, // a day
		UnlockRounds:      1800,   // an hour
		ReceiptRounds:     1800,
		BondJobs:          2000,
		ProbationJobs:     20,
		GatewaysPerWorker: 3,
	}
}

// maxRounds keeps sums of rounds far from overflow, and bounds the seeds that are remembered.
const maxRounds = 10_000_000

// CheckRules says why a network could not run on these rules.
func CheckRules(r *pb.Rules) error {
	switch {
	case r == nil:
		return errors.New("the rules are missing")
	case r.RoundMs < 10 || r.RoundMs > 60_000:
		return fmt.Errorf("round_ms is %d; it must be from 10 to 60000", r.RoundMs)
	case r.BookJobs == 0 || r.BondJobs == 0 || r.ClaimRounds == 0 || r.ReceiptRounds == 0 || r.GatewaysPerWorker == 0:
		return errors.New("book_jobs, bond_jobs, claim_rounds, receipt_rounds and gateways_per_worker must each be at least 1")
	case r.BookRounds <= uint64(ticket.GatewayMargin):
		return fmt.Errorf("book_rounds is %d; it must exceed %d, the rounds before its draw in which a book is not used", r.BookRounds, ticket.GatewayMargin)
	case r.UnlockRounds <= r.BookRounds:
		return fmt.Errorf("unlock_rounds is %d; it must exceed book_rounds (%d), so that a bond outlasts its worker's tickets", r.UnlockRounds, r.BookRounds)
	case max(r.UnlockRounds, r.ClaimRounds, r.ReceiptRounds, r.HoldRounds) > maxRounds:
		return fmt.Errorf("unlock_rounds, claim_rounds, receipt_rounds and hold_rounds must be at most %d", maxRounds)
	}
	return nil
}

// roundsIn returns how many rounds last at least d.
func roundsIn(r *pb.Rules, d time.Duration) uint64 {
	return (uint64(d.Milliseconds()) + uint64(r.RoundMs) - 1) / uint64(r.RoundMs)
}

// Bond returns what a worker must lock to work at this rate: BondJobs times twice the rate, which is near the price of a 720p job.
// It saturates, at more than anyone has.
func Bond(r *pb.Rules, rate ticket.Rate) uint64 {
	high, bond := bits.Mul64(uint64(r.BondJobs), 2*uint64(rate))
	if high != 0 {
		return math.MaxUint64
	}
	return bond
}
