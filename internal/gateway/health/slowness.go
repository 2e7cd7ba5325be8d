package health

import (
	"math"
	"time"
)

// This file decides whether a gateway is so much slower than the others that it should be avoided.
// Only its own machine can give a symptom, so no tenant or worker can make one up. See journal/decisions/gateways/avoiding-slow-gateways.md.

// A Symptom is a way in which a gateway's machine holds up all that passes through it.
type Symptom int

const (
	// Freeze is a time for which the process did not run.
	Freeze Symptom = iota
	// Backlog is how long messages wait unread in its sockets.
	Backlog
	// FullLink is how long packets queue on its own link.
	FullLink
	symptoms
)

// Delays has one of each Symptom.
type Delays [symptoms]time.Duration

// A gateway turns slow at any of these. Messages of a busy gateway often wait 100 ms, and its peers are then busy too.
var slowFrom = Delays{Freeze: 80 * time.Millisecond, Backlog: 250 * time.Millisecond, FullLink: 100 * time.Millisecond}

// FillingLink is the delay of a link that is full, but may yet be cleared. It makes no gateway slow, and none steady beside one whose link stays full.
const FillingLink = 95 * time.Millisecond

const (
	// A delay is halved every halfLife, and forgotten below forgotten. So a freeze of 100 ms counts for 14 s, and one of longestDelay or more for 37 s.
	halfLife, forgotten, longestDelay = 7 * time.Second, 25 * time.Millisecond, time.Second
	// A gateway is steady, beside a slow one, if it is quickerBy times as quick.
	quickerBy = 3
	// One gateway in outOf may be avoided, rounded up.
	outOf = 5
	// Compared is how many other gateways one that has turned slow asks.
	Compared = 8
	// answerWithin is how long it waits for those. One that is silent for longer may be frozen too.
	answerWithin = 100 * time.Millisecond
	// A freeze shows as a backlog for up to freezeLingers.
	freezeLingers = 300 * time.Millisecond
	// A gateway begins to be avoided only within newFor of being slow. Later it has mended, though others' delays may have faded first.
	newFor = 2 * time.Second
)

var descriptions = [symptoms]string{Freeze: "its process has frozen", Backlog: "it is short of CPU", FullLink: "its link is full"}

// String says, of a gateway, that it has the symptom.
func (s Symptom) String() string { return descriptions[s] }

// A PeerDelay is another gateway's last answer.
type PeerDelay struct {
	// Delay is from its Slowness, and Age is since it was asked.
	Delay, Age time.Duration
	// Silent says that it gave none.
	Silent bool
}

// Slowness is a gateway's memory of its delays, and what follows from them. Its zero value is that of a steady gateway.
type Slowness struct {
	// delay is the worst so far, less what has been forgotten. It was worst at first, and came from cause.
	delay, worst time.Duration
	cause        Symptom
	// ongoing says that the last observation was slow. sinceOnset counts from the first such in a row.
	ongoing    bool
	sinceOnset time.Duration
	// slow lasts from an onset until its delay is forgotten.
	slow  bool
	state State
}

func faded(delay, elapsed time.Duration) time.Duration {
	return time.Duration(float64(delay) * math.Exp2(-elapsed.Seconds()/halfLife.Seconds()))
}

// Observe takes the delays of a stretch of time. It reports an onset, after which Compared other gateways should be asked at once.
func (s *Slowness) Observe(elapsed time.Duration, delays Delays) (onset bool) {
	s.delay, s.sinceOnset = faded(s.delay, elapsed), s.sinceOnset+elapsed
	if delays[Freeze] >= slowFrom[Freeze] || s.slow && s.cause == Freeze && s.sinceOnset < freezeLingers {
		delays[Backlog] = 0
	}
	ongoing := false
	for symptom, delay := range delays {
		ongoing = ongoing || delay >= slowFrom[symptom]
		if delay > s.delay && delay >= slowFrom[symptom]/2 { // Lesser ones show a slow gateway that it is not alone.
			s.delay, s.worst, s.cause = min(delay, longestDelay), delay, Symptom(symptom)
		}
	}
	if onset = ongoing && !s.ongoing || delays[Freeze] >= slowFrom[Freeze]; onset {
		s.sinceOnset, s.slow = 0, true
	}
	if s.ongoing = ongoing; s.delay < forgotten {
		*s = Slowness{}
	}
	return onset
}

// Compare sets the state, by the answers of some of so many other gateways.
//
// A slow gateway is avoided while most are steady, and few are slower. So nothing moves when all are slow, and the worst
// fifth are avoided when many are. Each orders the gateways by the same delays, so they need no agreement.
func (s *Slowness) Compare(peers []PeerDelay, others int) {
	if !s.slow {
		return
	}
	// Only an answer since the onset can show that a gateway was spared it. But a full link loses answers, and is known to be this gateway's own.
	takesOld := s.state == DownHere || s.cause == FullLink
	var counted, steady, slower int
	for _, p := range peers {
		if p.Silent || faded(p.Delay, p.Age) > s.delay {
			slower++
		}
		if takesOld || p.Age <= s.sinceOnset {
			if counted++; s.IsSteady(p) {
				steady++
			}
		}
	}
	asked := min(others, Compared)
	switch {
	case s.state != DownHere && counted < asked && s.sinceOnset < answerWithin:
		s.state = Unknown
	case s.state != DownHere && !s.ongoing && s.sinceOnset > newFor:
		s.state = DownEverywhere
	case 2*steady > max(counted, asked) && outOf*slower <= len(peers):
		s.state = DownHere
	default:
		s.state = DownEverywhere
	}
}

// IsSteady reports whether another gateway is much quicker than this one.
func (s *Slowness) IsSteady(p PeerDelay) bool {
	return !p.Silent && quickerBy*faded(p.Delay, p.Age) < s.delay
}

// State is DownHere while the gateway should be avoided, and DownEverywhere while it is slow but should not be.
func (s *Slowness) State() State { return s.state }

// Delay is what other gateways are told.
func (s *Slowness) Delay() time.Duration { return s.delay }

// Cause returns the symptom behind that, and how long its delay was.
func (s *Slowness) Cause() (Symptom, time.Duration) { return s.cause, s.worst }
