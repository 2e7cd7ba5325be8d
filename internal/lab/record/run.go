package record

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tombola-live/tombola/proof"
)

const version = 3

// A Run says who took part. Events name them by their index in its lists.
type Run struct {
	Version  int       `json:"version"`
	Scenario string    `json:"scenario"`
	Network  proof.Key `json:"network"`
	// Zero is the wall clock at Time 0.
	Zero time.Time `json:"zero"`
	// The load runs from -Warmup to Duration. All faults are undone by then, or soon after.
	Warmup   Time `json:"warmup_ns"`
	Duration Time `json:"duration_ns"`
	// Unfinished is set from when the load begins until all that the audit needs has been read.
	Unfinished bool `json:"unfinished,omitempty"`
	// ClockError bounds the difference between the clocks of two hosts; 0 on one machine.
	ClockError Time `json:"clock_error_ns"`
	// Sample, if above 1, says that events about a channel were kept only where its index is a
	// multiple of Sample, and only for a few of its viewers. Of the Inspections there is then only
	// the final one, with every paid book and those of the sample's accounts.
	Sample uint32 `json:"sample,omitempty"`
	// OnDemand says that every channel has that setting.
	OnDemand bool `json:"on_demand,omitempty"`
	// CheckPercent and Ladder are the same for all channels. Renditions that need no worker come last.
	CheckPercent uint32          `json:"check_percent,omitempty"`
	Ladder       []proof.Profile `json:"ladder"`
	Gateways     []string        `json:"gateways"`
	Ledgers      []string        `json:"ledgers"`
	Accounts     []Account       `json:"accounts"`
	Channels     []Channel       `json:"channels"`
	Operators    []Operator      `json:"operators"`
	Workers      []Worker        `json:"workers"`
	// CellNodes has those of each cell after 0, and CellOf the cell that a node is of or serves, unless that is 0.
	CellNodes map[uint32][]string `json:"cell_nodes,omitempty"`
	CellOf    map[string]uint32   `json:"cell_of,omitempty"`
	// Recorders record every channel.
	Recorders []string `json:"recorders,omitempty"`
	// Fund is what the network's fund was given before the load began.
	Fund uint64 `json:"fund,omitempty"`
	// Cuts were made by the fault cut, or from outside the lab and declared when the hosts' records were merged.
	Cuts []Cut `json:"cuts,omitempty"`
	// Outages were declared there too. Their nodes were killed, or lost power, and were started again.
	Outages []Cut `json:"outages,omitempty"`
	// Narrow has each stretch of whole seconds in which a node's link was over 80% busy, in either direction.
	Narrow []Cut `json:"narrow,omitempty"`
	// Lossy has the round trip of each node whose line loses packets at random.
	Lossy   map[string]time.Duration `json:"lossy,omitempty"`
	Packets Packets                  `json:"packets,omitzero"`
	// FirewallOverflows counts what the lab's firewall dropped because its table of connections was full.
	FirewallOverflows int `json:"firewall_overflows,omitempty"`
}

// Packets counts what crossed links that had a bandwidth or a delay, in the whole run.
type Packets struct {
	Shaped int `json:"shaped"`
	// Dropped packets found a link's queue full or were lost on it, as they would in life.
	Dropped int `json:"dropped"`
	// Late packets were held over 5 ms too long, since the lab lacked CPU.
	Late int `json:"late"`
}

// An Account has the funds that the ledger acknowledged before the load began.
type Account struct {
	Name    string    `json:"name"`
	Owner   proof.Key `json:"owner"`
	Deposit uint64    `json:"deposit"`
	Reserve uint64    `json:"reserve"`
}

// A Channel has its sources signed by the owner of its account.
type Channel struct {
	Name    string `json:"name"`
	Account int    `json:"account"`
	// Width and Height are the picture that it sends.
	Width  int `json:"width"`
	Height int `json:"height"`
	// MadeAs, if the picture is small, gives for each rung the one whose job should make it.
	MadeAs []int `json:"made_as,omitempty"`
	// External says that the lab does not send to it, so the record has only what workers saw of it.
	External bool `json:"external,omitempty"`
	// Cell is the one that it is created in.
	Cell uint32 `json:"cell,omitempty"`
}

// Place notes a node's cell, and whether it is one of that cell's own.
func (r *Run) Place(node string, cell uint32, own bool) {
	if r.CellOf == nil {
		r.CellOf, r.CellNodes = map[string]uint32{}, map[uint32][]string{}
	}
	if r.CellOf[node] = cell; own {
		r.CellNodes[cell] = append(r.CellNodes[cell], node)
	}
}

// NodesOfCell returns those that have a cell's playlists.
func (r *Run) NodesOfCell(cell uint32) []string {
	if cell == 0 {
		return r.Ledgers
	}
	return r.CellNodes[cell]
}

// ExternalAccounts returns, by name, those that have only external channels.
func (r *Run) ExternalAccounts() map[string]bool {
	external := map[string]bool{}
	for _, c := range r.Channels {
		name := r.Accounts[c.Account].Name
		if soFar, seen := external[name]; soFar || !seen {
			external[name] = c.External
		}
	}
	return external
}

// An Operator was given Funded before the load began, and pays its workers' bonds from that.
type Operator struct {
	Name   string `json:"name"`
	Funded uint64 `json:"funded"`
}

// A Worker is one key of a worker or a referee. A cheat that comes back under a new key has an
// entry for each, all with one Name.
type Worker struct {
	// Name is its node's, as in a Fault.
	Name    string    `json:"name"`
	Key     proof.Key `json:"key"`
	Referee bool      `json:"referee,omitempty"`
	// Operator is -1 for a referee.
	Operator int `json:"operator"`
	// Group is its part of the scenario, and Strategy how it behaves: "honest", or a way to cheat.
	Group    string `json:"group"`
	Strategy string `json:"strategy"`
}

// Honest reports whether the worker never cheats. It may still be slow, paused or killed.
func (w Worker) Honest() bool { return w.Strategy == "honest" }

// SampledAccounts returns the names of the accounts of which the record has every book.
func (r Run) SampledAccounts() map[string]bool {
	names := map[string]bool{}
	for i := 0; i < len(r.Channels); i += int(max(1, r.Sample)) {
		names[r.Accounts[r.Channels[i].Account].Name] = true
	}
	return names
}

// Save writes run.json.
func (r Run) Save(dir string) error {
	r.Version = version
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dir, "run.json"), data, 0o644)
}

// LoadRun reads run.json.
func LoadRun(dir string) (*Run, error) {
	path := filepath.Join(dir, "run.json")
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not the folder of a lab run: %w", dir, err)
	}
	var r Run
	if err := json.Unmarshal(data, &r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if r.Version != version {
		return nil, fmt.Errorf("%s has version %d; this build reads version %d: use the tombola-lab that made it, or run the scenario again", path, r.Version, version)
	}
	return &r, nil
}
