package status

import (
	"cmp"
	"maps"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof"
)

// These are problems of nodes.
const noAnswer, recovering = "no answer", "restarted, and waiting for its peers"

// Unknown is the Problem of a node, and the state of a channel, while those who would know do not answer.
const Unknown = "unknown"

// A Gateway is one that has ever started.
type Gateway struct {
	Name   string `json:"name"`
	URL    string `json:"url"`
	Absent bool   `json:"absent"`
	Cell   uint32 `json:"cell"`
	zones.Location
	// Problem is empty while it serves.
	Problem string `json:"problem"`
	// Avoided says why it is sending its channels and viewers to other gateways, or is empty.
	Avoided string `json:"avoided"`
	// Short names the resources for want of which it refuses channels.
	Short []string `json:"short,omitempty"`
	// Unless it Answered, the figures below are unknown.
	Answered   bool           `json:"answered"`
	Workers    int            `json:"workers"`
	Referees   int            `json:"referees"`
	HeldBytes  uint64         `json:"held_bytes"`
	LastMinute vitals.Figures `json:"last_minute"`
	// Record has its link address.
	Record *tombolav1.Gateway `json:"-"`
	// Report is nil if it did not answer.
	Report *vitals.Report `json:"-"`

	// silentMs is how long ago it last reported to the ledger.
	silentMs uint64
}

// A LedgerNode is a member of the ledger or of a cell, as it describes itself.
type LedgerNode struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Cell    uint32 `json:"cell"`
	zones.Location
	// Problem is empty while it serves every group.
	Problem string `json:"problem"`
	Round   uint64 `json:"round"`
	// Avoided says why it leads only if no other node is better off, or is empty.
	Avoided string `json:"avoided"`
	// Leads has the numbers of groups; 0 is money, or a cell's copy of the catalog.
	Leads []uint32 `json:"leads"`
	// Both are 0 unless it answered. DiskLow says that it should be given more room.
	DiskFreeBytes  uint64 `json:"disk_free_bytes"`
	DiskTotalBytes uint64 `json:"disk_total_bytes"`
	DiskLow        bool   `json:"disk_low"`
	// Archive is nil unless it answered.
	Archive *Archive `json:"archive"`
}

// A disk is low once it has less than a fifth of its size left, and less than ampleDisk. deploy/alerts.yml has the same rule.
const ampleDisk = 10 << 30

func ledgerNode(member *tombolav1.Member, answer *tombolav1.GetNodeResponse) LedgerNode {
	node := LedgerNode{Name: cmp.Or(member.Name, answer.GetName()), Address: member.Address, Round: answer.GetRound(), Leads: []uint32{}}
	node.Region, node.Zone, node.Avoided = answer.GetRegion(), answer.GetZone(), answer.GetPassedOver()
	node.DiskFreeBytes, node.DiskTotalBytes = answer.GetDiskFreeBytes(), answer.GetDiskTotalBytes()
	node.DiskLow = node.DiskFreeBytes < min(node.DiskTotalBytes/5, ampleDisk)
	if a := answer.GetArchive(); a != nil {
		node.Archive = &Archive{a.SharesDisk, a.BackupAgeSeconds, a.Failure}
	}
	if answer == nil {
		node.Problem = noAnswer
	}
	for _, g := range answer.GetGroups() {
		if g.Leading {
			node.Leads = append(node.Leads, g.Id)
		}
		if !g.Serving {
			node.Problem = "recovering, or without a leader"
		}
	}
	if answer.GetRecovering() {
		node.Problem = recovering
	}
	if answer.GetDiskHung() {
		node.Problem = "stuck on a disk that has hung"
	}
	return node
}

// LedgersReached counts the ReplicaNodes that answered.
func (s *Summary) LedgersReached() int {
	return len(namesOf(s.ReplicaNodes(), func(n LedgerNode) (string, bool) { return n.Name, n.Problem != noAnswer }))
}

// addReports adds what only gateways know: waits, and who is connected.
func (s *Summary) addReports(reports map[string]*vitals.Report) {
	var recent []vitals.Traffic
	reported, unspent := s.reportedChannels(reports), map[string]uint64{}
	links, running, releases := map[proof.Key]int{}, map[proof.Key]string{}, map[proof.Key]string{}
	for i := range s.Gateways {
		g := &s.Gateways[i]
		if g.Report = reports[g.Name]; g.Report == nil {
			g.Problem = cmp.Or(g.Problem, noAnswer)
			continue
		}
		r := g.Report
		g.Answered, g.Location, g.Avoided = true, r.Location, r.Avoided
		g.Short = slices.Sorted(maps.Keys(r.Refusing))
		g.Problem, g.Workers, g.Referees, g.HeldBytes = cmp.Or(r.Problem, g.Problem), r.Workers, r.Referees, r.HeldBytes
		g.LastMinute = vitals.Combine(r.Recent)
		recent = append(recent, r.Recent)
		addFeeds(reported, g.Name, r)
		for account, amount := range r.Unspent {
			unspent[account] += amount
		}
		for _, key := range r.Linked {
			links[key], running[key], releases[key] = links[key]+1, r.Engines[key], r.Releases[key]
		}
	}
	for i := range s.Accounts {
		s.Accounts[i].unspent += unspent[s.Accounts[i].Name]
	}
	s.LastMinute = vitals.Combine(recent...)
	s.addCheckIns(reports)
	s.addReferees()
	slices.SortStableFunc(s.Gateways, func(a, b Gateway) int { return trueFirst(a.Problem != "", b.Problem != "") })

	connected := map[string]int{}
	for i := range s.Workers {
		w := &s.Workers[i]
		w.Release = releases[w.Key]
		if w.Gateways = links[w.Key]; w.Gateways > 0 && w.Standing == "active" {
			connected[w.Operator]++
			s.Totals.Connected++
		}
	}
	for i := range s.Operators {
		s.Operators[i].Connected = connected[s.Operators[i].Name]
	}
	s.addRunning(running)
	s.sortWorkers()
	s.findStranded()
	s.recallCosts()
	s.assess()
}

// failedGateways names those that do not answer, or else those that started too lately to know what they had.
func (s *Summary) failedGateways() []string {
	if dead := namesOf(s.Gateways, func(g Gateway) (string, bool) { return g.Name, !g.Answered }); len(dead) > 0 {
		return dead
	}
	return namesOf(s.Gateways, func(g Gateway) (string, bool) { return g.Name, g.Report.Total.Seconds < playview.Silence.Seconds() })
}

// lostGapsWithAGateway reports whether a gateway has failed within the time that a channel's playlist covers,
// and that playlist reaches back to before the channel came to the gateway that has it now.
func (s *Summary) lostGapsWithAGateway(c *Channel) bool {
	feed := c.feedSummary
	if c.Gaps == 0 || feed.Next > 0 && uint64(c.first())+feed.Held >= uint64(feed.Next) {
		return false
	}
	return slices.ContainsFunc(s.Gateways, func(g Gateway) bool {
		if g.Answered {
			return 1000*g.Report.Total.Seconds < float64(c.coveredMs())
		}
		return !g.Absent || int64(g.silentMs) < c.coveredMs()+playview.Silence.Milliseconds()
	})
}

// findStranded marks the channels whose last segments no gateway knows of, while one has failed.
func (s *Summary) findStranded() {
	// A sender that breaks off leaves a gap that its gateway did not decide.
	const undecided = 2
	if len(s.failedGateways()) == 0 {
		return
	}
	for i := range s.Channels {
		c := &s.Channels[i]
		if c.Unknown {
			continue
		} else if !c.Live {
			outlived := c.stoppedAt > 0 && c.stoppedAt+undecided >= c.Next // Its last gateway still answers.
			c.stranded = !outlived && s.endedWithAGateway(c)
			continue
		}
		troubledWithin := func(ms int64) bool { return c.Trouble != nil && c.Trouble.AgeMs < ms }
		// A gateway that still refuses it, or makes its gaps, has it, though the ledger decided its last positions alone.
		moved := c.feedSummary.Next > 0 && c.feedSummary.Next+undecided < c.Next && (!troubledWithin(currentMs) || c.Trouble.Kind == "broke-off")
		c.stranded = c.Next > 0 && (moved || c.feedSummary.Next == 0 && !troubledWithin(playview.Silence.Milliseconds()))
	}
}

// endedWithAGateway reports whether a broadcast that timed out fell silent together with a gateway that still does not answer.
func (s *Summary) endedWithAGateway(c *Channel) bool {
	if c.lostMs == 0 || c.Trouble != nil && c.Trouble.Kind == "broke-off" {
		return false
	}
	// The two times are by different clocks, which may drift apart.
	slackMs := uint64(playview.OffAir.Milliseconds()) + s.roundMs + c.lostMs/50
	return slices.ContainsFunc(s.Gateways, func(g Gateway) bool {
		return !g.Answered && max(g.silentMs, c.lostMs)-min(g.silentMs, c.lostMs) <= slackMs
	})
}

// channelsIn returns the names of those of which a report says anything.
func channelsIn(r *vitals.Report) []string {
	if r == nil {
		return nil
	}
	names := slices.AppendSeq(slices.AppendSeq(slices.Collect(maps.Keys(r.Feeds)), maps.Keys(r.Stopped)), maps.Keys(r.Troubles))
	slices.Sort(names)
	return slices.Compact(names)
}

// reportedChannels finds their rows by name, so that no gateway's report costs a walk of all channels. A name that has no row has nil.
func (s *Summary) reportedChannels(reports map[string]*vitals.Report) map[string]*Channel {
	rows := map[string]*Channel{}
	for _, r := range reports {
		for _, name := range channelsIn(r) {
			rows[name] = nil
		}
	}
	for i := range s.Channels {
		if _, reported := rows[s.Channels[i].Name]; reported {
			rows[s.Channels[i].Name] = &s.Channels[i]
		}
	}
	return rows
}

// addFeeds adds what one gateway says of each channel.
func addFeeds(rows map[string]*Channel, gateway string, r *vitals.Report) {
	for _, name := range channelsIn(r) {
		c := rows[name]
		if c == nil {
			continue
		}
		p := r.Feeds[c.Name]
		c.StallMs, c.stoppedAt = max(c.StallMs, p.StallMs), max(c.stoppedAt, p.Next, r.Stopped[c.Name])
		if p.PausedMs > 0 {
			c.pausedAt, c.feedSummary.PausedMs, c.feedSummary.PausedIngest = gateway, p.PausedMs, p.PausedIngest
		}
		if p.Next > c.feedSummary.Next {
			c.feedSummary.Next, c.feedSummary.AgeMs, c.feedSummary.Held = p.Next, p.AgeMs, p.Held
			c.feedSummary.Resumed = p.Resumed || p.PausedMs == 0 // It may have moved to a gateway that was not paused.
		}
		c.feedSummary.Price, c.feedSummary.Ms = c.feedSummary.Price+p.Price, c.feedSummary.Ms+p.Ms
		if t, ok := r.Troubles[c.Name]; ok {
			c.troubles = append(append(c.troubles, t), r.EarlierTroubles[c.Name]...)
			slices.SortStableFunc(c.troubles, func(a, b vitals.Trouble) int { return cmp.Compare(a.AgeMs, b.AgeMs) })
			c.Trouble = new(c.troubles[0])
		}
	}
}
