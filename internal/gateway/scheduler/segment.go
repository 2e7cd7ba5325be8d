package scheduler

import (
	"container/list"
	"time"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// bundleTime is the longest that one worker may take over all of a segment's renditions. More would
// leave no time for a hedge, so they are then spread over several workers, if that is faster.
const bundleTime = 1500 * time.Millisecond

// A Segment is one source and its jobs. Its exported fields must not change once it is submitted.
type Segment struct {
	Source *proof.Source
	Data   []byte
	// Expect is for whoever checks the structure of outputs before calling Delivered.
	Expect *validate.Expectation
	// Jobs has one job for each rung of the ladder, highest first. The dispatcher sets each one's Engine, which is final once Done is called.
	Jobs     []proof.Job
	Account  string
	RateCap  ticket.Rate
	Ingested time.Time
	// Resent says that its jobs may have run before, and failed a check. All of them are checked.
	Resent bool
	// Done is called once, with the outputs that passed their checks, and must not block.
	Done func([]Output)

	jobs      []job
	channel   *channelCost
	bundled   bool
	element   *list.Element
	submitted time.Time
	listed    bool
	// suspects are the workers whose engines failed on it. That is their fault only if others make every rendition.
	suspects, blamed []*Worker
	// Nothing about the segment can fall due before lookAt.
	lookAt time.Time
}

func (seg *Segment) lookBy(t time.Time) {
	if t.Before(seg.lookAt) {
		seg.lookAt = t
	}
}

// An Output is a run's result, bound to its job by a valid receipt.
type Output struct {
	Receipt proof.Receipt
	Data    []byte
	Shape   validate.Shape
	// Malformed says that it failed the structural check.
	Malformed bool
	// Missing says that the bytes which the receipt names did not come. The receipt is still compared with the others.
	Missing bool
	// AfterListing says that the receipt came once the rendition could be fetched, so the output may be a copy.
	AfterListing bool
}

// Submit starts a segment's jobs.
func (d *Dispatcher) Submit(now time.Time, seg *Segment) {
	d.at(now)
	seg.element, seg.submitted = d.segments.PushBack(seg), now
	seg.lookAt = seg.Ingested.Add(settleAfter)
	seg.channel = d.speeds.channel(seg.Source.Channel, now)
	seg.jobs = make([]job, len(seg.Jobs))
	all := make([]*job, len(seg.Jobs))
	for i := range seg.jobs {
		seg.jobs[i] = job{seg: seg, Job: &seg.Jobs[i], top: i == 0 && len(seg.Jobs) > 1, check: seg.Resent}
		all[i] = &seg.jobs[i]
	}
	seg.bundled = d.worthBundling(all[0])
	d.hedges = min(hedgeBurst, d.hedges+hedgeShare*float64(len(all)))

	// Jobs that are already waiting go first, but they have been offered whatever room there is.
	if (len(d.waiting[queueLower]) == 0 || len(d.ready) > 0) && now.Sub(seg.Ingested) < gapAfter {
		rest := all
		if len(d.waiting[queueTop]) > 0 && all[0].top {
			rest = all[1:]
		}
		for len(rest) > 0 {
			n := 1
			if seg.bundled {
				n = len(rest)
			}
			started := d.start(rest[:n], purposeFirst)
			if started == 0 {
				break
			}
			rest = rest[started:]
		}
	}
	for _, j := range all {
		if len(j.runs) == 0 {
			d.enqueue(j)
		} else {
			d.advance(j)
		}
	}
}

func (d *Dispatcher) worthBundling(top *job) bool {
	together := d.speeds.usual(top, true)
	return together < bundleTime || together < d.speeds.usual(top, false)*5/4
}

// settle hands a segment over once it has all that it will get, or its time is up.
func (d *Dispatcher) settle(seg *Segment) {
	if seg.element == nil {
		return
	}
	have, open, limit := 0, 0, settleAfter
	for i := range seg.jobs {
		switch j := &seg.jobs[i]; {
		case j.accepted != nil:
			have++
		case !j.hopeless:
			if open++; j.onCourse() {
				limit = lastCall
			}
		}
	}
	age := d.now.Sub(seg.Ingested)
	if open > 0 && age < gapAfter && (have == 0 || age < limit) {
		return
	}
	d.handOver(seg)
}

// Abandon cancels the runs of a segment that is no longer wanted, and calls its Done if that is still to come.
func (d *Dispatcher) Abandon(now time.Time, seg *Segment) {
	if d.at(now); seg.element != nil {
		d.handOver(seg)
	}
}

// Listed says that the segment's position is decided, so workers can fetch the outputs that it was done with.
func (d *Dispatcher) Listed(now time.Time, seg *Segment) {
	d.at(now)
	seg.listed = true
}

func (d *Dispatcher) handOver(seg *Segment) {
	d.segments.Remove(seg.element)
	seg.element = nil
	outputs := make([]Output, 0, len(seg.jobs))
	for i := range seg.jobs {
		j := &seg.jobs[i]
		if j.handedOver = j.accepted != nil; j.handedOver {
			outputs = append(outputs, *j.accepted.output)
		}
		d.cancelRuns(j)
	}
	if len(outputs) == len(seg.jobs) {
		for _, w := range seg.suspects {
			d.blame(seg, w)
		}
	}
	seg.Done(outputs)
}
