package status

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

// Versions says how far an upgrade has come.
type Versions struct {
	// Active is the version that every node writes.
	Active uint32        `json:"active"`
	Nodes  []NodeRelease `json:"nodes"`
}

// A NodeRelease is what one of the network's own nodes told the ledger's leader.
type NodeRelease struct {
	Role string `json:"role"`
	Name string `json:"name"`
	// Release is empty, and Knows is 0, if it has not lately reached that leader or is too old to say.
	Release   string `json:"release"`
	Knows     uint32 `json:"knows_version"`
	Connected bool   `json:"connected"`
	// MayLag says that it may stay one release behind the active version.
	MayLag bool `json:"may_lag"`
	// Mismatch says why its release cannot work in this network, if it cannot.
	Mismatch string `json:"mismatch"`
}

const tooOld, tooNew = "too old", "too new"

func versionsOf(answer *tombolav1.Versions) Versions {
	v := Versions{Active: answer.GetActive(), Nodes: []NodeRelease{}}
	for _, n := range answer.GetNodes() {
		node := NodeRelease{Role: n.Role, Name: n.Name, Release: n.Release, Knows: n.Knows, Connected: n.Connected, MayLag: n.MayLag}
		heard := n.Connected || n.Knows > 0
		switch {
		case n.Mismatched && n.Knows > v.Active:
			node.Mismatch = tooNew
		case n.Mismatched, heard && n.Knows < v.Active && !n.MayLag:
			node.Mismatch = tooOld
		}
		v.Nodes = append(v.Nodes, node)
	}
	slices.SortStableFunc(v.Nodes, func(a, b NodeRelease) int {
		return cmp.Or(trueFirst(a.Mismatch != "", b.Mismatch != ""), cmp.Compare(a.Knows, b.Knows))
	})
	return v
}

func (s *Summary) diagnoseReleases() {
	running := func(mismatch string) []string {
		return namesOf(s.Versions.Nodes, func(n NodeRelease) (string, bool) {
			return fmt.Sprintf("%s (%s)", n.Name, describeRelease(n.Release)), n.Mismatch == mismatch
		})
	}
	const effect = "Such a node cannot work with the others."
	if names := running(tooOld); len(names) > 0 {
		s.alert(AtRisk, "", "The release on "+list(names)+" is too old for this network.", effect, "Install the release that the other nodes run.")
	}
	if names := running(tooNew); len(names) > 0 {
		s.alert(AtRisk, "", "The release on "+list(names)+" is too new for this network.", effect, "Upgrade one release at a time, and run `tombola upgrade finalize` after each.")
	}
}

func describeRelease(release string) string { return cmp.Or(release, "unknown") }

// groupByRelease joins the names of the nodes that differ in nothing else, so that a few rows show every node.
func groupByRelease(nodes []NodeRelease) (groups []NodeRelease) {
	for _, n := range nodes {
		i := slices.IndexFunc(groups, func(g NodeRelease) bool {
			return g.Role == n.Role && g.Release == n.Release && g.Knows == n.Knows && g.Mismatch == n.Mismatch && g.Connected == n.Connected
		})
		if i < 0 {
			groups = append(groups, n)
		} else {
			groups[i].Name += ", " + n.Name
		}
	}
	return groups
}

func (s *Summary) writeReleases(w io.Writer, rows int) {
	table(w, rows, "ROLE\tRELEASE\tKNOWS VERSION\tNODES", groupByRelease(s.Versions.Nodes), func(n NodeRelease) []any {
		return []any{n.Role, describeRelease(n.Release) + either(n.Mismatch == "", "", ", "+n.Mismatch), either(n.Knows == 0, "-", fmt.Sprint(n.Knows)), n.Name}
	})
	workers := s.workersByRelease()
	table(w, rows, "WORKERS' RELEASE\tCONNECTED", slices.Sorted(maps.Keys(workers)), func(release string) []any { return []any{release, workers[release]} })
}

func (s *Summary) workersByRelease() map[string]int {
	workers := map[string]int{}
	for _, worker := range s.Workers {
		if worker.Gateways > 0 {
			workers[describeRelease(worker.Release)]++
		}
	}
	return workers
}

// Releases has a row for each of the network's own nodes, and then one for the connected workers of each release.
func (s *Summary) Releases() []NodeRelease {
	rows, workers := slices.Clone(s.Versions.Nodes), s.workersByRelease()
	for _, release := range slices.Sorted(maps.Keys(workers)) {
		rows = append(rows, NodeRelease{Role: "worker", Name: fmt.Sprint(workers[release], " connected"), Release: release, Connected: true})
	}
	return rows
}

// DescribeUpgrade is empty unless some node knows a later version than the active one.
func (v Versions) DescribeUpgrade() string {
	upgraded := len(namesOf(v.Nodes, func(n NodeRelease) (string, bool) { return n.Name, n.Connected && n.Knows > v.Active }))
	if upgraded == 0 {
		return ""
	}
	behind := namesOf(v.Nodes, func(n NodeRelease) (string, bool) {
		cause := version.WhyCannotFollow(v.Active+1, n.Knows, n.Connected, n.MayLag)
		return n.Name + " " + cause, cause != ""
	})
	return fmt.Sprintf("An upgrade is under way: %d of %d nodes know a version above the active %d. %s\n", upgraded, len(v.Nodes), v.Active,
		either(len(behind) == 0, "End it with `tombola upgrade finalize`.", "`tombola upgrade finalize` will refuse, because "+list(behind)+"."))
}
