package scheduler

// A segment has three states. Its stage says how far its jobs are, its listing what its owner has done with their outputs, and its scrutiny how many of them are checked.

// A stage goes from arriving to ended to done. Review can take a segment that is done back to rechecking, from which it is done again.
// One that is abandoned is done at once.
type stage uint8

const (
	arriving   stage = iota
	ended            // Its trailer has come.
	rechecking       // The outputs in hand are checked further.
	done             // Its owner has its Result. Only disputes go on.
)

func (seg *Segment) isDone() bool { return seg.stage == done }

// A listing goes from unproposed, through proposed if a Review passes, to listed or to one of the gaps. Close makes it unwanted instead.
type listing uint8

const (
	unproposed listing = iota
	// proposed stays though a later Review takes the segment back.
	proposed
	// Workers can fetch a listed segment's outputs, or the same bytes from the gateway that listed it.
	listed
	gap
	gapAfterProposal
	// What an unwanted segment has started is finished, checked and paid for, and nothing is replaced.
	unwanted
)

// mayYetBeListed reports whether a listing from here is still possible.
func (seg *Segment) mayYetBeListed() bool {
	return seg.listing == unproposed || seg.listing == proposed
}

func (seg *Segment) isGap() bool { return seg.listing == gap || seg.listing == gapAfterProposal }

func (seg *Segment) isUnwanted() bool { return seg.listing == unwanted }

// mayBePublic reports whether its outputs have left for a playlist, so that no further check can keep them from viewers.
func (seg *Segment) mayBePublic() bool {
	return seg.isDone() && (seg.listing == proposed || seg.listing == listed || seg.listing == gapAfterProposal)
}

// A scrutiny only rises.
type scrutiny uint8

const (
	bySample scrutiny = iota
	everyJob
	// everyJobAndReferee is for outputs that may have failed a check at another gateway. A referee with room to spare makes them too.
	everyJobAndReferee
)
