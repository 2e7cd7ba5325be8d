package work

import (
	"math/bits"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// ratesPerLadder is how many times its rate a worker earns for the default ladder of a Reference segment.
const ratesPerLadder = 5

// Reference is an ordinary segment: two seconds of 720p30, for the default ladder.
var Reference = Basis{Width: 1280, Height: 720, Jobs: len(proof.DefaultLadder()), FrameRate: 30_000, Ms: 2000}

var referenceWork = func() (total uint64) {
	for _, profile := range proof.DefaultLadder() {
		total += Reference.work(profile)
	}
	return total
}()

// A Basis is all that the prices of a segment's jobs rest on.
type Basis struct {
	// Width and Height are the source's picture.
	Width, Height int
	// Jobs is how many renditions the segment has. Each pays an equal share of the decoding, wherever it runs.
	Jobs int
	// FrameRate is in thousandths of a frame a second, and PreRoll in frames.
	FrameRate, PreRoll, Ms uint32
}

// Nominal is the basis of a segment that is arriving.
func Nominal(h *proof.Header, width, height, jobs int) Basis {
	return Basis{width, height, jobs, h.FrameRate, h.LeadIn, h.NominalMs}
}

// Final is the basis of a source that has been held against its bytes. Its frame rate
// is the one that it states, unless it has more frames than jitter would explain.
func Final(src *proof.Source, width, height, jobs int) Basis {
	b := Basis{width, height, jobs, src.Header().FrameRate, src.LeadIn, src.DurationMs}
	if stated := uint64(b.FrameRate) * uint64(b.Ms) / 1e6; uint64(src.Frames) > stated+stated/10+2 {
		b.FrameRate = uint32(uint64(src.Frames) * 1e6 / uint64(max(b.Ms, 1)))
	}
	return b
}

// Worked is Final for a source whose frames last workMs, which may be more than it states. Workers go by the frames.
func Worked(src proof.Source, workMs uint32, width, height, jobs int) Basis {
	src.FrameRate, src.DurationMs = src.Header().FrameRate, max(src.DurationMs, workMs)
	return Final(&src, width, height, jobs)
}

// Lasting returns the basis of that much of the segment.
func (b Basis) Lasting(ms uint32) Basis {
	b.Ms = ms
	return b
}

// Costs returns what a job spends on the source, if it runs alone, and on its rendition.
func (b Basis) Costs(profile proof.Profile) (decode, encode CPU) {
	h := proof.Header{FrameRate: b.FrameRate, LeadIn: b.PreRoll, NominalMs: b.Ms}
	return DecodeCost(&h, b.Width, b.Height), EncodeCost(&h, b.Width, b.Height, profile)
}

// work is a job's nominal CPU time, in µs.
func (b Basis) work(profile proof.Profile) uint64 {
	decode, encode := b.Costs(profile)
	ms := uint64(min(b.Ms, proof.MaxDurationMs))
	return uint64(encode)*ms + uint64(decode)*ms/uint64(max(b.Jobs, 1))
}

// Price scales the rate by a job's CPU time. It is at least 1.
func (b Basis) Price(rate ticket.Rate, profile proof.Profile) ticket.Amount {
	high, low := bits.Mul64(uint64(rate)*ratesPerLadder, b.work(profile))
	price, _ := bits.Div64(high, low, referenceWork) // Costs are bounded, so the quotient fits.
	return max(1, ticket.Amount(price))
}

// Prices returns the price of all of a ladder's jobs, and that of the most expensive.
func (b Basis) Prices(rate ticket.Rate, ladder []proof.Profile) (all, mostExpensive ticket.Amount) {
	for _, profile := range ladder {
		price := b.Price(rate, profile)
		all, mostExpensive = all+price, max(mostExpensive, price)
	}
	return all, mostExpensive
}
