// Package cutoff decides how many channels a ledger node that is short of CPU can carry, from how long commands wait at it.
// It reads no clock and does no I/O. See journal/decisions/ledger/cut-off.md.
package cutoff

import (
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/rank"
)

// Interval is the least time between two steps.
const Interval = 500 * time.Millisecond

const (
	// A listing waits for the ledger about three times, so from longWait a viewer soon gets it over 2 s late.
	// From calmWait a queue stands, under shortWait there is room, and under idleWait there is no queue at all.
	longWait, calmWait  = 450 * time.Millisecond, 300 * time.Millisecond
	shortWait, idleWait = 150 * time.Millisecond, 25 * time.Millisecond
	// A queue must have stood for standsFor, which that of a hiccup does not.
	standsFor = 900 * time.Millisecond
	// floorLasts is how long the shortest wait stands for what distance and disks take. A node that begins to lead in a shortage has seen no short one, so that counts up to highestFloor.
	floorLasts, highestFloor = time.Minute, 500 * time.Millisecond
	// From fullBusy a node is short of CPU, and under roomyBusy its shortage is over.
	fullBusy, roomyBusy = 0.9, 0.7

	// A cut leaves slack, of what the node has shown that it can list. A wait of deepWait needs drainSlack until it has drained.
	slack, drainSlack, deepWait = 0.1, 0.2, time.Second
	// Each calm step then lets risePerStep more channels in. One too many shows in the wait within probeTakes.
	risePerStep, probeTakes = 0.05, 4500 * time.Millisecond
	// A node that saves CPU by larger batches keeps up until all is lost, and only its usual wait shows how near that is.
	// It is trimmed by trimShare while that is long. It uses batchingBusy of its CPU with any load, so a short wait is all that shows room for a quickRise.
	trimShare, quickRise, batchingBusy = 0.15, 0.12, 0.97
	// leastKept channels cost a twentieth of what an idle ledger does, so refusing them would relieve nothing.
	leastKept = 20

	// After a stall of stallWait, gateways send all that they have held, and a busy ledger has a queue for up to catchUpTakes.
	// It lists next to nothing for restartTakes, and then in waves, so its listings are counted over so long.
	stallWait, catchUpTakes = 2500 * time.Millisecond, 30 * time.Second
	restartTakes, waves     = 4 * time.Second, 6 * time.Second
	// It counts as keeping up if those come to this share of its channels.
	keepsUp = 0.67
)

// A Reading is what a node saw since the last step.
type Reading struct {
	// Waits has, for each log entry, the time from its first command's arrival to the answers.
	Waits []time.Duration
	// Listed sums the durations of the segments that those entries listed. A gap is no sign of keeping up.
	Listed time.Duration
	// Busy is the share of its CPU that is in use, at the node or at a follower that it needs.
	Busy float64
}

// A Setter holds one node's cut-off. The zero value refuses nobody.
type Setter struct {
	cutOff rank.CutOff
	// channels is what inOrder last returned.
	channels []rank.Rank
	floor    floor
	// steps has those of the last waves, oldest first.
	steps []step
	// stalledAt is the last step that followed a stall.
	stalledAt time.Time
	// queuedAt is the step that found the queue which stands, or zero.
	queuedAt time.Time
	// slowAt is the same for a usual wait that is not calm. cutAt is the last step that refused more.
	slowAt, cutAt time.Time
}

type step struct {
	at            time.Time
	usual, listed time.Duration
	// cutOff was in force until then.
	cutOff rank.CutOff
}

// Resume must come before the first step of each time as leader. It goes on from the cut-off of the last one.
func (s *Setter) Resume(now time.Time, cutOff rank.CutOff) {
	*s = Setter{cutOff: cutOff, floor: s.floor, steps: []step{{at: now}}}
}

// Step returns the cut-off from now on. It calls onAir, for the ranks of the node's channels in any order, only while there is one to set.
func (s *Setter) Step(now time.Time, r Reading, onAir func() []rank.Rank) rank.CutOff {
	if len(r.Waits) == 0 {
		return s.cutOff // A stall says nothing about the load.
	}
	wait, usual := s.queueing(now, r)
	s.record(now, wait, usual, r.Listed)
	switch queued := !s.queuedAt.IsZero(); {
	case wait < calmWait && queued:
		s.drained(now, onAir)
	case usual < calmWait && s.cutOff.IsSet():
		s.rise(s.riseShare(now, usual, r.Busy), s.inOrder(onAir()))
	case wait >= calmWait && !queued:
		s.queuedAt = now
		s.undoRises(now)
	case wait > longWait && now.Sub(s.queuedAt) >= standsFor:
		s.cut(now, wait, s.inOrder(onAir()))
	}
	if s.nearsCollapse(now, wait, usual) {
		s.trim(now, s.inOrder(onAir()))
	}
	return s.cutOff
}

func (s *Setter) record(now time.Time, wait, usual, listed time.Duration) {
	// Commands that came after a queue was seen have waited in it, however long that took.
	if now.Sub(s.steps[len(s.steps)-1].at) >= stallWait && (s.queuedAt.IsZero() || wait > now.Sub(s.queuedAt)) {
		s.stalledAt = now
	}
	if usual < calmWait {
		s.slowAt = time.Time{}
	} else if s.slowAt.IsZero() {
		s.slowAt = now
	}
	s.steps = append(s.steps, step{now, usual, listed, s.cutOff})
	for len(s.steps) > 1 && now.Sub(s.steps[1].at) >= waves {
		s.steps = s.steps[1:]
	}
}

// hasBeenIdle reports whether no queue has stood for probeTakes, and commands have hardly waited on average.
func (s *Setter) hasBeenIdle(now time.Time) bool {
	var excess time.Duration
	for _, step := range slices.Backward(s.steps) {
		if now.Sub(step.at) >= probeTakes {
			return excess < 0
		} else if step.usual >= calmWait {
			break
		}
		excess += step.usual - idleWait
	}
	return false
}

// listedOver returns how many channels the listings of at least the last so long amount to. It reports false if the steps do not go back so far.
func (s *Setter) listedOver(now time.Time, span time.Duration) (channels float64, known bool) {
	var listed time.Duration
	for _, step := range slices.Backward(s.steps) {
		if over := now.Sub(step.at); over >= span {
			return listed.Seconds() / over.Seconds(), true
		}
		listed += step.listed
	}
	return 0, false
}

// queueing returns the parts of the shortest and the median wait that would shrink with fewer channels. Only the shortest shows
// a queue, since a node that keeps up with little CPU has long ones all the time.
func (s *Setter) queueing(now time.Time, r Reading) (shortest, usual time.Duration) {
	waits := slices.Sorted(slices.Values(r.Waits))
	floor := s.floor.observe(now, waits[0])
	if r.Busy < fullBusy {
		return 0, 0
	}
	usual = waits[len(waits)/2] - floor
	return max(waits[0]-floor, usual/2), usual // Even in a collapse, some entry is lucky.
}

// inOrder adds the channels that were refused and have been off air since. Or the first rise would let them all back in at once.
func (s *Setter) inOrder(ranks []rank.Rank) []rank.Rank {
	onAir := make(map[uint32]bool, len(ranks))
	for _, r := range ranks {
		onAir[r.Tie] = true
	}
	for _, r := range s.channels {
		if !onAir[r.Tie] && s.cutOff.IsSet() && (s.cutOff.Refuses(r) || r == r.OffAir()) {
			ranks = append(ranks, r.OffAir())
		}
	}
	slices.SortFunc(ranks, rank.Rank.Compare)
	s.channels = ranks
	return ranks
}

func countKept(ranks []rank.Rank, cutOff rank.CutOff) int {
	if first := slices.IndexFunc(ranks, cutOff.Refuses); first >= 0 {
		return first
	}
	return len(ranks)
}

// cut goes by what the node has lately listed, so cuts that have yet to show do not add up.
func (s *Setter) cut(now time.Time, wait time.Duration, ranks []rank.Rank) {
	// Channels end their segments in bunches, so a span is of whole segments.
	span, catchesUp := deadlines.SegmentLength, now.Sub(s.stalledAt) < catchUpTakes
	if catchesUp {
		span = waves
	} else if now.Sub(s.queuedAt) >= span {
		span *= 2
	}
	kept := countKept(ranks, s.cutOff)
	fits, known := s.listedOver(now, span)
	lately, _ := s.listedOver(now, deadlines.SegmentLength) // A slow restart is in the longer span for as long as that lasts.
	if !known || now.Sub(s.stalledAt) < restartTakes+waves || catchesUp && max(fits, lately) > keepsUp*float64(kept) {
		return // As far as anyone can tell, the queue is a backlog that will pass.
	}
	share := 1 - slack
	if wait > deepWait {
		share = 1 - drainSlack
	}
	if keep := max(int(share*fits), leastKept); keep < kept {
		s.keep(keep, ranks)
		s.cutAt = now
	}
}

// nearsCollapse reports whether a node that keeps up by larger batches has long been slow. Its waits are spread, unlike those in a queue.
func (s *Setter) nearsCollapse(now time.Time, shortest, usual time.Duration) bool {
	spread := shortest <= longWait && usual > max(longWait, shortest*3/2)
	return spread && now.Sub(s.slowAt) >= standsFor && now.Sub(s.cutAt) >= probeTakes && now.Sub(s.stalledAt) >= catchUpTakes
}

func (s *Setter) trim(now time.Time, ranks []rank.Rank) {
	kept := countKept(ranks, s.cutOff)
	if keep := max(int((1-trimShare)*float64(kept)), leastKept); keep < kept {
		s.keep(keep, ranks)
		s.cutAt = now
	}
}

// drained goes by all that was listed while the queue stood, since a cut goes by the worst moment.
func (s *Setter) drained(now time.Time, onAir func() []rank.Rank) {
	fits, _ := s.listedOver(now, min(max(now.Sub(s.queuedAt), deadlines.SegmentLength), waves))
	if s.queuedAt = (time.Time{}); !s.cutOff.IsSet() {
		return
	}
	ranks := s.inOrder(onAir())
	if keep := int((1 - slack) * fits); keep > countKept(ranks, s.cutOff) {
		s.keep(keep, ranks)
		for i := range s.steps {
			s.steps[i].cutOff = s.cutOff // That is no rise to undo.
		}
	}
}

// undoRises takes back those that may have caused a queue.
func (s *Setter) undoRises(now time.Time) {
	for _, step := range s.steps {
		if now.Sub(step.at) < probeTakes {
			s.cutOff = rank.Stricter(s.cutOff, step.cutOff)
		}
	}
}

// riseShare doubles the channels once the shortage is over.
func (s *Setter) riseShare(now time.Time, usual time.Duration, busy float64) float64 {
	switch {
	case busy < roomyBusy || s.hasBeenIdle(now):
		return 1 + 2*risePerStep
	case busy >= batchingBusy && usual < shortWait:
		return quickRise
	}
	return risePerStep
}

func (s *Setter) rise(share float64, ranks []rank.Rank) {
	s.keep(int(max(math.Ceil(float64(countKept(ranks, s.cutOff))*(1+share)), leastKept)), ranks)
}

func (s *Setter) keep(count int, ranks []rank.Rank) {
	if s.cutOff = (rank.CutOff{}); count < len(ranks) {
		s.cutOff = rank.From(ranks[count])
	}
}

// A floor is the shortest wait of the last floorLasts, or of up to twice that.
type floor struct {
	newer, older time.Duration
	began        time.Time
}

func (f *floor) observe(now time.Time, wait time.Duration) time.Duration {
	switch {
	case f.began.IsZero():
		*f = floor{wait, wait, now}
	case now.Sub(f.began) > floorLasts:
		*f = floor{wait, f.newer, now}
	}
	f.newer = min(f.newer, wait)
	return min(f.newer, f.older, highestFloor)
}
