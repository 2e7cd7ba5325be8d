package health

import (
	"math"
	"slices"
	"time"
)

// This file decides whether a gateway is so much slower than the others that it should be avoided. Its one measure is the mean time for
// which its own machine has lately held things up, so no tenant or worker can make that up. See journal/decisions/gateways/one-budget.md.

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

const (
	// Only a delay of slowFrom can get a gateway avoided. Shorter ones raise its mean, which shows a slow peer that it is not alone.
	slowFrom = 100 * time.Millisecond
	// FillingLink is the delay of a link that is full, but may yet be cleared.
	FillingLink = 95 * time.Millisecond
	// The mean is over about meanOver. No delay counts for more than longestDelay, so that any is forgotten within 10 s.
	meanOver, longestDelay = 2 * time.Second, time.Second
	// A gateway is steady, beside one whose mean is margin more than quickerBy times its own. On a busy machine, healthy ones have 5 to 30 ms.
	quickerBy, margin = 4, 15 * time.Millisecond
	// One gateway in outOf may be avoided, rounded up.
	outOf = 5
	// One that is avoided counts its mean as stickiness times larger, so that it does not come and go.
	stickiness = 2
	// Compared is how many other gateways one that has turned slow asks.
	Compared = 8
	// answerWithin is how long it waits for those. One that is silent for longer may be frozen too.
	answerWithin = 100 * time.Millisecond
	// A gateway begins to be avoided only within newFor of being slow. Later it has mended, though others may have mended first.
	newFor = time.Second
	// Delays within episodeLength are one episode. Their count begins again after calmFor.
	episodeLength, calmFor = 500 * time.Millisecond, 4 * time.Second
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
	// means are over time, so a freeze that is twice as long counts four times.
	means Delays
	// ongoing says that the last observation was slow. sinceOnset counts from the first such in a row.
	ongoing    bool
	sinceOnset time.Duration
	// sinceEpisode counts from the start of the last one.
	episodes     int
	sinceEpisode time.Duration
	state        State
}

func faded(delay, elapsed time.Duration) time.Duration {
	return time.Duration(float64(delay) * math.Exp(-elapsed.Seconds()/meanOver.Seconds()))
}

// Observe takes the delays of a stretch of time. It reports an onset, after which Compared other gateways should be asked at once.
func (s *Slowness) Observe(elapsed time.Duration, delays Delays) (onset bool) {
	delays[Backlog] -= delays[Freeze] // Its measure spans the freeze.
	for symptom, delay := range delays {
		delay = min(max(delay, 0), longestDelay)
		s.means[symptom] = delay + faded(s.means[symptom]-delay, elapsed)
	}
	delayed := slices.Max(delays[:]) >= slowFrom
	s.countEpisodes(elapsed, delayed)
	ongoing := delayed && s.Delay() > margin
	onset = ongoing && (!s.ongoing || delays[Freeze] >= slowFrom)
	if s.ongoing, s.sinceOnset = ongoing, s.sinceOnset+elapsed; onset {
		s.sinceOnset = 0
	}
	switch {
	case s.state == DownHere:
	case onset:
		s.state = Unknown
	case !ongoing && s.sinceOnset > newFor:
		s.state = Up
	}
	return onset
}

func (s *Slowness) countEpisodes(elapsed time.Duration, delayed bool) {
	if s.sinceEpisode > calmFor {
		s.episodes = 0
	}
	if s.sinceEpisode += elapsed; delayed && (s.episodes == 0 || s.sinceEpisode >= episodeLength) {
		s.episodes, s.sinceEpisode = s.episodes+1, 0
	}
}

// Compare sets the state of a gateway that is not Up, by the answers of some of so many others.
//
// A slow gateway is avoided while most are steady, and few are slower. So nothing moves when all are slow, and the worst
// fifth are avoided when many are. Each orders the gateways by the same delays, so they need no agreement.
func (s *Slowness) Compare(peers []PeerDelay, others int) {
	if s.state == Up {
		return
	}
	// Only an answer since the onset can show that a gateway was spared it. But a full link loses answers, and is known to be this gateway's own.
	takesOld := s.state == DownHere || s.Cause() == FullLink
	var counted, steady, slower int
	for _, p := range peers {
		if p.Silent || faded(p.Delay, p.Age) > s.weighed() {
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
	case 2*steady <= max(counted, asked) || outOf*slower > len(peers):
		s.state = DownEverywhere
	case s.state != DownHere:
		s.state, s.episodes = DownHere, min(s.episodes, 2) // Others may have shared the earlier ones.
	}
}

// weighed is the mean that is compared with others'.
func (s *Slowness) weighed() time.Duration {
	if s.state == DownHere {
		return stickiness * s.Delay()
	}
	return s.Delay()
}

// IsSteady reports whether another gateway is much quicker than this one.
func (s *Slowness) IsSteady(p PeerDelay) bool {
	return !p.Silent && quickerBy*p.Delay+margin < s.weighed()
}

// State is DownHere while the gateway should be avoided, and DownEverywhere while it is slow but should not be.
func (s *Slowness) State() State { return s.state }

// Delay is the mean of its worst symptom. Other gateways are told that.
func (s *Slowness) Delay() time.Duration { return slices.Max(s.means[:]) }

// Cause returns that symptom.
func (s *Slowness) Cause() Symptom { return Symptom(slices.Index(s.means[:], s.Delay())) }

// Episodes counts the gateway's delays of the last seconds. One is chance, and each further one makes another more likely.
func (s *Slowness) Episodes() int { return s.episodes }
