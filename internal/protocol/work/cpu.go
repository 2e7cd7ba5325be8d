package work

import "github.com/tombola-live/tombola/proof"

// CPU is a rate of work, in thousandths of a nominal core. Gateways estimate it from pixels alone.
// A worker measures what that costs on its own cores, and states its capacity in the same units.
type CPU uint32

// Core is one nominal core.
const Core CPU = 1000

const (
	// These are for a million pixels a second. They give the default ladder 0.6 cores from 720p30, and 1.3 from 1080p60.
	decodeCost, encodeCost = 4.4, 9.2
	// startCost is for starting an engine, once in two seconds.
	startCost CPU = 40
	// leastCost is for the bytes and signatures of a task that has next to no pixels.
	leastCost CPU = 10
)

// DecodeCost is what an attempt spends on starting and on its source, however many renditions it makes.
func DecodeCost(h *proof.Header, width, height int) CPU {
	preRoll := float64(h.LeadIn) * 1000 / float64(max(h.NominalMs, 1000))
	return startCost + cost(decodeCost, float64(width*height)*(float64(h.FrameRate)/1000+preRoll))
}

// EncodeCost is what one rendition adds.
func EncodeCost(h *proof.Header, width, height int, profile proof.Profile) CPU {
	scale := min(1, float64(profile.Height)/float64(max(min(width, height), 1)))
	return max(leastCost, cost(encodeCost, float64(width*height)*scale*scale*float64(profile.FrameRate(h.FrameRate))/1000))
}

func cost(each, pixelsPerSecond float64) CPU {
	return CPU(min(each*pixelsPerSecond/1e6, float64(100*Core)))
}
