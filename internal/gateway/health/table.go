package health

// An Action is something that a gateway does only while it is healthy enough.
type Action int

const (
	// Admit is taking a channel's senders. A refusal sends them to another gateway.
	Admit Action = iota
	// Keep is beginning a segment whose sender could as well use another gateway.
	Keep
	// Buy is starting paid work on a segment.
	Buy
	// List is going on with a segment that has been bought. A refusal lets its sender try another gateway.
	List
	// Serve is holding a viewer's read of a playlist.
	Serve
	// ServeListed is serving listed segments by a copy of the ledger that has lapsed, and for which other gateways vouch.
	ServeListed
	// TrustRegistry is acting on the copy of the ledger where an old one could let in a wrong sender.
	TrustRegistry
	// Reassure is telling a sender that its segment, which has no position yet, is only waiting its turn.
	Reassure
	// KeepSegments is not handing a publisher's segments back for a gateway that has workers.
	KeepSegments
	// KeepEncoders is holding those at the gateway's own ports, whose segments it can send through other gateways.
	KeepEncoders
	// KeepRestreams is staying connected to other services while the restreams' leases run out. No gateway can take them over in an outage.
	KeepRestreams
	// StayInBalancer is passing /readyz. A balancer closes the connections of a gateway that fails it, and many encoders never return.
	StayInBalancer
	// Welcome is taking back a channel that is doing well elsewhere.
	Welcome
	// BlameSender is charging a sender that is late, or gives up. It may only be answering the network's trouble.
	BlameSender
)

// A Verdict says what to do about an Action.
type Verdict int

const (
	// Go ahead.
	Go Verdict = iota
	// Wait where you are, since no other gateway is known to do better.
	Wait
	// Refuse it, so that the caller can go elsewhere.
	Refuse
)

// A rule applies once one of its needs has been silent for long enough. Otherwise the verdict is Go.
type rule struct {
	needs []Dependency
	after Silence
	// together takes the state of Listing for each of the needs, since it only helps to move to a gateway that lacks nothing.
	together bool
	// These are the verdicts by State. stranded is that for DownHere, when no gateway that is better off is in reach.
	unknown, downHere, stranded, downEverywhere Verdict
}

var (
	ledgerNeeds  = []Dependency{Playlist, Money}
	commitNeeds  = []Dependency{Playlist, Money, SecondCopy}
	balanceNeeds = []Dependency{Key, Playlist, Money, SecondCopy} // A gateway with no workers can still serve viewers.
	welcomeNeeds = []Dependency{Playlist, Money, SecondCopy, Workers, Calm, Speed}
)

const together, apart = true, false

var table = [...]rule{
	// Its columns are: needs, after, together, and then unknown, down here, stranded, down everywhere.
	Admit:          {listingNeeds, Brief, together, Go, Refuse, Refuse, Go},
	Keep:           {[]Dependency{Speed}, Brief, apart, Wait, Refuse, Refuse, Go},
	Buy:            {commitNeeds, Long, together, Refuse, Refuse, Refuse, Wait},
	List:           {commitNeeds, Lost, together, Refuse, Refuse, Refuse, Wait},
	Serve:          {[]Dependency{Playlist}, Brief, apart, Wait, Refuse, Refuse, Wait},
	ServeListed:    {[]Dependency{Money}, Brief, apart, Go, Refuse, Go, Go},
	TrustRegistry:  {[]Dependency{Lease}, Brief, apart, Refuse, Refuse, Refuse, Refuse},
	Reassure:       {ledgerNeeds, Brief, together, Refuse, Refuse, Refuse, Go},
	KeepSegments:   {[]Dependency{Workers}, Brief, apart, Go, Refuse, Refuse, Go},
	KeepEncoders:   {listingNeeds, Brief, together, Go, Go, Refuse, Go},
	KeepRestreams:  {[]Dependency{Playlist}, Brief, apart, Refuse, Refuse, Refuse, Go},
	StayInBalancer: {balanceNeeds, Brief, apart, Go, Refuse, Refuse, Go},
	Welcome:        {welcomeNeeds, Brief, apart, Refuse, Refuse, Refuse, Refuse},
	BlameSender:    {[]Dependency{Calm}, Brief, apart, Refuse, Refuse, Refuse, Refuse},
}

// A Decision is a verdict, and unless that is Go the dependency behind it.
type Decision struct {
	Verdict Verdict
	Cause   Dependency
}

// Decide returns the strictest verdict that any of an action's needs gives.
func (s Snapshot) Decide(action Action) (decision Decision) {
	r := &table[action]
	for _, d := range r.needs {
		if s.silences[d] < r.after {
			continue
		}
		state := s.State(d)
		if r.together {
			state = s.State(Listing)
		}
		if verdict := r.verdict(state, s.stranded); verdict > decision.Verdict {
			decision = Decision{verdict, d}
		}
	}
	return decision
}

func (r *rule) verdict(state State, stranded bool) Verdict {
	switch {
	case state == DownEverywhere:
		return r.downEverywhere
	case state == DownHere && stranded:
		return r.stranded
	case state == DownHere:
		return r.downHere
	}
	return r.unknown
}

// NeedsRecord reports whether an action is refused for a channel whose record is known to be out of date.
func NeedsRecord(action Action) bool {
	return action == Admit || action == Buy || action == List || action == TrustRegistry
}
