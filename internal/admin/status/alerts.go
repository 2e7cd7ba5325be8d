package status

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A State is the whole network's, or how bad one alert is.
type State string

// The states, from the worst.
const (
	// Down means that no channel can be listed.
	Down State = "down"
	// Degraded means that some channels are losing video, for a cause that staff can remove.
	Degraded State = "degraded"
	// AtRisk means that none is, but that a safeguard is missing.
	AtRisk  State = "at risk"
	Healthy State = "healthy"
	// Customer marks an alert about an account's own money. It is never the network's state.
	Customer State = "customer"
)

// In a large fleet some worker is always away, so an alert needs one in missingShare of them.
const missingShare = 20

var worstFirst = []State{Down, Degraded, AtRisk, Customer}

// An Alert is a trouble in three sentences: what is wrong, its effect, and what to do.
type Alert struct {
	State  State  `json:"state"`
	What   string `json:"what"`
	Effect string `json:"effect"`
	Action string `json:"action"`
	// Table names the console's table that has the details.
	Table string `json:"table,omitempty"`
}

// diagnose sets the alerts and the state. ledger is why the ledger's figures are old, if they are.
func (s *Summary) diagnose(ledger error) {
	s.State, s.Alerts = Healthy, []Alert{}
	s.findZones()
	onStandby := s.diagnoseStandby(ledger)
	if !onStandby {
		s.diagnoseLedger(ledger)
	}
	s.diagnoseCells()
	s.diagnoseStorage()
	if onStandby {
		s.diagnoseGateways()
		s.diagnoseIngests()
		s.diagnoseFleet()
	}
	if ledger == nil {
		// Without the ledger no gateway serves, and what is known of channels and accounts is old.
		s.diagnoseReleases()
		s.diagnoseGateways()
		s.diagnoseIngests()
		s.diagnoseRecorders()
		s.diagnoseZones()
		s.diagnoseFleet()
		s.diagnoseEngines()
		s.diagnoseAccounts()
		s.diagnoseFund()
	}
	if !slices.ContainsFunc(s.Alerts, func(a Alert) bool { return a.State == Down }) && (ledger == nil || onStandby) {
		s.diagnoseChannels()
	}
	slices.SortStableFunc(s.Alerts, func(a, b Alert) int {
		return cmp.Compare(slices.Index(worstFirst, a.State), slices.Index(worstFirst, b.State))
	})
	if len(s.Alerts) > 0 && s.Alerts[0].State != Customer {
		s.State = s.Alerts[0].State
	}
}

func (s *Summary) alert(state State, table, what, effect, action string) {
	s.Alerts = append(s.Alerts, Alert{state, what, effect, action, table})
}

const (
	leaderlessEffect = "The channels of a group without a leader are not listed, and get gaps."
	checkLinks       = "If this lasts, check the links between its nodes, and their logs."
)

func notServing(nodes []LedgerNode) []string {
	return namesOf(nodes, func(n LedgerNode) (string, bool) { return cmp.Or(n.Name, n.Address), n.Problem != "" })
}

func notAnswering(nodes []LedgerNode) []string {
	return namesOf(nodes, func(n LedgerNode) (string, bool) { return cmp.Or(n.Name, n.Address), n.Problem == noAnswer })
}

// howToMendNodes is for the nodes of the ledger, or of a cell, that has no quorum.
func howToMendNodes(nodes []LedgerNode) string {
	if dead := notAnswering(nodes); len(dead) > 0 {
		return "Start or reconnect " + list(dead) + "."
	}
	return "Check the links between its nodes, and their logs."
}

func (s *Summary) diagnoseLedger(err error) {
	lost, dead := notServing(s.Ledgers), notAnswering(s.Ledgers)
	restarted := namesOf(s.Ledgers, func(n LedgerNode) (string, bool) { return cmp.Or(n.Name, n.Address), n.Problem == recovering })
	all := len(s.Ledgers)
	quorum := all/2 + 1
	switch spare := all - len(lost) - quorum; {
	case errors.Is(err, errNoPlaylists) && all-len(dead) >= quorum:
		s.alert(Degraded, "ledger", "The ledger's money group answers, but no node serves all of its playlist groups.",
			leaderlessEffect, "This is usual for a moment after an outage. "+checkLinks)
	case err != nil && spare >= 0:
		s.alert(Degraded, "ledger", fmt.Sprintf("The ledger's nodes are up, but it could not be read: %v.", err),
			"What is shown of channels and accounts is old.", "If this lasts, check the admin key and the nodes' logs.")
	case err != nil && all-len(dead) >= quorum && len(dead) > 0 && len(restarted) > 0:
		s.alert(Down, "ledger", fmt.Sprintf("The ledger does not answer, and needs %s: %s restarted, and cannot serve until more of the other nodes have said what it may have lost.",
			list(dead), are(restarted, "has", "have")), "No segment is listed and no channel plays.", "Start or reconnect "+list(dead)+".")
	case err != nil:
		s.alert(Down, "ledger", fmt.Sprintf("The ledger does not answer: %d of its %d nodes can be reached, and it needs %d that reach each other.", all-len(dead), all, quorum),
			"No segment is listed and no channel plays.", howToMendNodes(s.Ledgers))
	case spare < 0:
		s.alert(Degraded, "ledger", "The ledger is coming out of an outage, or going into one: "+are(lost, "is", "are")+" not serving all of its groups.",
			leaderlessEffect, checkLinks)
	case len(lost) > 0 && spare == 0:
		s.alert(AtRisk, "ledger", "The ledger is one failure from stopping: "+are(lost, "is", "are")+" not serving.",
			"If another node fails, every channel stops.", "Bring "+list(lost)+" back, and restart no other node until then.")
	case len(lost) > 0:
		s.alert(AtRisk, "ledger", "In the ledger, "+are(lost, "is", "are")+" not serving.",
			fmt.Sprintf("It can lose %d more before every channel stops.", spare), "Start or replace "+list(lost)+".")
	case spare == 0:
		s.alert(AtRisk, "ledger", fmt.Sprintf("The ledger is one failure from stopping: it needs %d of its %d nodes.", quorum, all),
			"If a node fails, every channel stops.", "Run three or five nodes; see `tombola ledger add`.")
	}
}

func (s *Summary) diagnoseStorage() {
	low := namesOf(s.ReplicaNodes(), func(n LedgerNode) (string, bool) {
		return fmt.Sprintf("%s (%s left)", n.Name, size(n.DiskFreeBytes)), n.DiskLow
	})
	if len(low) > 0 {
		s.alert(AtRisk, "ledger", "The disk is nearly full on "+list(low)+".",
			"A node that cannot write stops, and without most of the nodes every channel does.", "Free some space there, or enlarge the disk.")
	}
	s.diagnoseArchives()
	s.diagnoseFrozen()
	s.diagnoseRestore()
}

func (s *Summary) diagnoseAccounts() {
	accounts := func(is func(Account) bool) []string {
		return namesOf(s.Accounts, func(a Account) (string, bool) { return a.Name, is(a) })
	}
	const stopped, fund = "Segments are refused, so viewers get nothing new.", "Add to the deposit with `tombola account fund`."
	if dry := accounts(func(a Account) bool { return a.Dry && a.refused }); len(dry) > 0 {
		s.alert(Customer, "accounts", accountsThat(dry, "has", "have")+" run dry.", stopped, fund)
	}
	if unfunded := accounts(func(a Account) bool { return a.Unfunded && a.refused }); len(unfunded) > 0 {
		s.alert(Customer, "accounts", accountsThat(unfunded, "has", "have")+" never been funded.", stopped, fund)
	}
	if capped := accounts(func(a Account) bool { return a.PricedOut && a.Live > 0 }); len(capped) > 0 {
		s.alert(Customer, "accounts", accountsThat(capped, "has", "have")+" a rate cap below every worker's rate.", "No worker takes the jobs, so segments become gaps.",
			fmt.Sprintf("Raise it to %d or more with `tombola account cap`.", s.lowestRate()))
	}
	low := accounts(func(a Account) bool {
		return a.LastsSeconds != nil && *a.LastsSeconds < uint64(time.Hour.Seconds()) && (!a.Dry || !a.refused)
	})
	if len(low) > 0 {
		s.alert(Customer, "accounts", accountsThat(low, "runs", "run")+" dry within an hour.", "Channels stop when the money runs out.", fund)
	}
}

func (s *Summary) diagnoseChannels() {
	var asleep []string
	for _, c := range s.Channels {
		if c.Condition == paused && c.pausedAt != "" && !slices.Contains(asleep, c.pausedAt) {
			asleep = append(asleep, c.pausedAt)
		}
	}
	if slices.Sort(asleep); len(asleep) > 0 {
		s.alert(Degraded, "channels", "Of the gateways, "+are(asleep, "was", "were")+" paused or had no CPU.", "Channels there have lost video.",
			"Check the machine for a stopped process, swapping, or other load.")
	}
	// Among thousands some encoder is always in trouble, and that is none of the network's.
	if losing := namesOf(s.Channels, func(c Channel) (string, bool) {
		return c.Name, c.losingVideo() && (c.Condition != paused || c.pausedAt == "")
	}); len(losing) > 0 {
		s.alert(Degraded, "channels", either(len(losing) == 1, "The channel ", "The channels ")+are(losing, "is", "are")+" losing video.",
			"Viewers see a stutter, a lower quality or nothing.", "Open a channel's page for the cause.")
	}
}

func namesOf[T any](items []T, pick func(T) (name string, ok bool)) (names []string) {
	for _, item := range items {
		if name, ok := pick(item); ok {
			names = append(names, name)
		}
	}
	return names
}

// list names the first three.
func list(names []string) string {
	const most = 3
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	} else if last := len(names) - 1; last > 0 {
		return strings.Join(names[:last], ", ") + " and " + names[last]
	}
	return strings.Join(names, "")
}

func are(names []string, one, many string) string {
	return list(names) + " " + either(len(names) == 1, one, many)
}

func accountsThat(names []string, one, many string) string {
	return either(len(names) == 1, "The account ", "The accounts ") + are(names, one, many)
}
