// Package health is a gateway's one view of what is down, and of what follows from that.
//
// Next turns observations into a Snapshot, and Snapshot.Decide looks an Action up in one table. The package does no I/O and
// reads no clock. Package peers makes the observations. See docs/internals/architecture.md#what-is-down.
package health

import (
	"slices"
	"time"
)

// A Dependency is something that a gateway needs.
type Dependency int

const (
	// Playlist is the channel's playlist group.
	Playlist Dependency = iota
	// Money is the money group.
	Money
	// SecondCopy is another gateway that can hold one, unless the network has no other.
	SecondCopy
	// Workers is any worker that answers.
	Workers
	// Listing is those four together. It is down here only if one other gateway has them all.
	Listing
	// Lease is a read of the ledger that has not lapsed.
	Lease
	// Key is the sole use of the gateway's key.
	Key
	// Calm is a network in which no gateway has lately been full, slow, stopping or out of touch.
	Calm
	// Speed is a machine that is about as quick as most gateways'.
	Speed
	dependencies
)

// listingNeeds has the parts of Listing, in the order in which they are named as causes.
var listingNeeds = []Dependency{Playlist, Money, SecondCopy, Workers}

// A Silence says for how long a dependency has not answered.
type Silence int

const (
	// None is for one that answers.
	None Silence = iota
	// Brief may be an election, or a lost packet.
	Brief
	// Long makes it likely that new work would be wasted.
	Long
	// Lost has outlasted an election.
	Lost
)

// Silences has one gateway's, by Dependency. Next works out that of Listing, and lengthens that of Calm.
type Silences [dependencies]Silence

func (s Silences) ofListing() Silence { return slices.Max(s[:Listing]) }

// A State says whose trouble a silence is.
type State int

const (
	// Up answers.
	Up State = iota
	// Unknown is silent, and it is too soon to say whether another gateway would do better.
	Unknown
	// DownHere has answered other gateways for a while, and not this one. It stays so until it answers.
	DownHere
	// DownEverywhere answers none of the gateways that were asked, or has only just begun to.
	DownEverywhere
)

const (
	// DownHereAfter is how long others must have a dependency while this gateway does not.
	DownHereAfter = 2 * time.Second
	// It is shorter for workers, since the segments that they had must be made again. It outlasts another gateway's roll call.
	workersDownHereAfter = time.Second
	// Gateways come back from a shared outage at different times. The time that it lasted is added to the wait, up to this.
	recoveryGrace = 4 * time.Second
	// calmAfter outlasts the backlog of a trouble, and the moves of its senders.
	calmAfter = 10 * time.Second
	// A gateway that is alone beyond a cut has nobody to keep its copies, so it takes this many to do better than this one.
	gatewaysToList = 2
)

// An Observation is what a gateway has seen in a stretch of time, for the channels of one playlist group.
type Observation struct {
	Elapsed time.Duration
	Own     Silences
	// Answers are from the other gateways that were asked, and answered.
	Answers []Silences
	// Others counts the other gateways that may be running. FellSilent counts those that did so when this one lost the ledger.
	Others, FellSilent int
}

// A Snapshot is a gateway's health, for the channels of one playlist group. Its zero value is that of a gateway that has just started.
type Snapshot struct {
	silences Silences
	// behind is how long others have had a dependency while this gateway has not, less the time for which none had it.
	behind   [dependencies]time.Duration
	downHere [dependencies]bool
	// stranded says that the gateways which are better off are only presumed, since they are out of reach too.
	stranded bool
	calmFor  time.Duration
}

// Next returns the snapshot that follows an observation.
func Next(s Snapshot, o Observation) Snapshot {
	if s.calmFor += o.Elapsed; o.Own[Calm] > None {
		s.calmFor = 0
	}
	s = s.With(o.Own)
	has := func(d Dependency) bool {
		return slices.ContainsFunc(o.Answers, func(a Silences) bool { return a[d] == None })
	}
	better := slices.ContainsFunc(o.Answers, func(a Silences) bool { return a.ofListing() == None })
	// With nobody to ask, it is likelier that this gateway is cut off than that all the others are. But if its
	// only peer is silent while the ledger answers, that peer has nobody to take its copies either.
	isolated := o.Own[SecondCopy] > None && len(o.Answers) == 0 && (o.Others >= gatewaysToList || o.Others == 1 && o.Own[Money] > None)
	// In a split, those that still answer are on the same side of the cut.
	split := o.FellSilent >= gatewaysToList && max(o.Own[Playlist], o.Own[Money]) > None
	presumed := isolated || split
	s.stranded = presumed && !better

	s.compare(Playlist, o.Elapsed, presumed || has(Playlist), DownHereAfter)
	s.compare(Money, o.Elapsed, presumed || has(Money), DownHereAfter)
	s.compare(SecondCopy, o.Elapsed, presumed || better, DownHereAfter)
	s.compare(Workers, o.Elapsed, presumed || better, workersDownHereAfter)
	if better && s.cause(listingNeeds, Brief) == Workers {
		s.compare(Listing, o.Elapsed, true, workersDownHereAfter)
	} else {
		s.compare(Listing, o.Elapsed, presumed || better, DownHereAfter)
	}
	s.compare(Key, o.Elapsed, true, 0)
	return s
}

func (s *Snapshot) compare(d Dependency, elapsed time.Duration, othersHaveIt bool, limit time.Duration) {
	switch {
	case s.silences[d] == None:
		s.behind[d], s.downHere[d] = 0, false
	case othersHaveIt:
		s.behind[d] += elapsed
		s.downHere[d] = s.downHere[d] || s.behind[d] >= limit
	case !s.downHere[d]:
		s.behind[d] = max(s.behind[d]-elapsed, -recoveryGrace)
	}
}

// With returns the snapshot with the silences of this moment. Whose trouble they are is as at the last observation.
func (s Snapshot) With(own Silences) Snapshot {
	if own[Listing] = own.ofListing(); s.calmFor <= calmAfter {
		own[Calm] = Brief
	}
	s.silences = own
	return s
}

// WithSlowness returns the snapshot with the state of a Slowness as that of Speed. One that no move would help counts as Up.
func (s Snapshot) WithSlowness(state State) Snapshot {
	if s.silences[Speed], s.downHere[Speed] = None, state == DownHere; state == Unknown || state == DownHere {
		s.silences[Speed] = Brief
	}
	return s
}

// Silences returns this gateway's.
func (s Snapshot) Silences() Silences { return s.silences }

// State returns that of a dependency.
func (s Snapshot) State(d Dependency) State {
	switch {
	case s.silences[d] == None:
		return Up
	case s.downHere[d]:
		return DownHere
	case s.behind[d] < 0:
		return DownEverywhere
	}
	return Unknown
}

// cause returns the first of these that has been silent for at least that long, or else -1.
func (s Snapshot) cause(among []Dependency, least Silence) Dependency {
	for _, d := range among {
		if s.silences[d] >= least {
			return d
		}
	}
	return -1
}

var lacks = [dependencies]string{
	Playlist:   "it cannot reach the channel's playlist group",
	Money:      "it cannot reach the ledger's money group",
	SecondCopy: "it cannot reach another gateway to keep the second copy",
	Workers:    "it has no workers",
	Lease:      "its copy of the ledger has lapsed",
	Key:        "another gateway has started with its key",
	Calm:       "the network has lately had trouble",
	Speed:      "it is much slower than most gateways",
}

// Lack says, of a gateway, that it lacks the dependency.
func (d Dependency) Lack() string { return lacks[d] }
