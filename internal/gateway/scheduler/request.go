package scheduler

import (
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// This file has all that a segment's owner gives the scheduler, and all that it gets back. segment.go has what happens in between.

// A Request asks for one segment's renditions. It never changes once it is submitted.
type Request struct {
	Header *proof.Header
	// Digest is the header's.
	Digest proof.Hash
	// Width and Height are the source's picture, or 0 if its first frame is sound.
	Width, Height int
	// Ladder has one job for each rendition to make, the highest first. It may differ from one segment of a channel to the next.
	Ladder []proof.Profile
	// StandsAlone says that its channel has a rendition that needs no worker, so it is listed in time with no output at all.
	StandsAlone bool
	// OnDemand says that a rung which its channel's last segment lacked may be left out until there is room.
	OnDemand bool

	Account string
	RateCap ticket.Rate
	// MayBuy, if set, is asked before each purchase, and again as that leaves, by any goroutine.
	// While it says no, the segment waits.
	MayBuy func() bool
	// Newcomers are trimmed before channels that are established, and then each Priority from the lowest.
	Newcomer bool
	Priority int32

	// CheckPercent, if it is above the usual, is the share of its jobs that are checked.
	CheckPercent uint32
	// Resent says that its jobs may have run before, and failed a check. All of them are checked.
	Resent bool
	// PreferredEngine, if set, made the parts of it that have been shown. Only its output can go on from those.
	PreferredEngine string

	Owner Owner
	// DisputeTracker, if set, keeps its disputes beyond this gateway.
	DisputeTracker DisputeTracker
	// PartWatcher, if set, has workers sign for each part too. It needs a DisputeTracker.
	PartWatcher PartWatcher
}

// An Owner hears what becomes of its segment. No call may wait.
type Owner interface {
	// OnDone is called once, and once more after each Review that takes the segment back.
	OnDone(Result)
	// OnDispute says that an output which is not yet listed has failed a check.
	OnDispute()
}

// A PartWatcher is given a segment's parts in order, with one output for each job whose parts go on. No call may wait.
type PartWatcher interface {
	// OnPart has each as soon as it is made, unchecked, and must let no worker see any effect.
	OnPart([]*Output)
	// OnRelease has each but the last once it may be shown. The rest come with the Result.
	OnRelease([]*Output)
	// OnWrong has the parts and wholes that were handed over, and that differ from a referee's. That can be long after the listing.
	OnWrong([]*Output)
}

// An Input is all of a segment's source so far.
type Input struct {
	segment.Prefix
	// Parts holds those that the prefix finishes.
	Parts []*Part
	// End is nil while the source is arriving.
	End *End
}

// An End is what only a whole source tells.
type End struct {
	// The caller has checked the Trailer against the bytes.
	*segment.Trailer
	Width, Height int
	// WorkMs is how long its frames last.
	WorkMs uint32
}

// A Result is what the scheduler has made of a segment. It belongs to the segment's owner.
type Result struct {
	// Outputs holds those that passed their checks, in the ladder's order.
	Outputs []Output
	// Tickets has the IDs by which its tickets name its jobs.
	Tickets []proof.Hash
	// Attempts says what became of each that it had by then.
	Attempts []Trace
	Shortfall
}

// A Shortfall says why a segment may lack outputs.
type Shortfall struct {
	// Cut counts the renditions that were trimmed from its ladder.
	Cut int
	// Failure is the last reason that a worker gave for failing on it.
	Failure string
	// NoChecker says that nobody could have checked it.
	NoChecker bool
}

// Cost returns what some of its rungs cost on one worker, in nominal cores. Checks past the usual share count too.
func (r *Request) Cost(ladder []proof.Profile) float64 {
	total := work.DecodeCost(r.Header, r.Width, r.Height)
	for _, profile := range ladder {
		total += work.EncodeCost(r.Header, r.Width, r.Height, profile)
	}
	return cores(total) * (1 + max(float64(r.CheckPercent)/100-checkRate, 0))
}

// Nominal is what its prices rest on until its trailer.
func (r *Request) Nominal() work.Basis {
	return work.Nominal(r.Header, r.Width, r.Height, len(r.Ladder))
}
