// Package lab runs a scenario against real gateways and ledger nodes, and records it.
//
// Prepare lays out keys and configs. A Host then plays its share of the plan, which on one
// machine is all of it. Packages report and audit read what the hosts recorded.
package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab/fleet"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A Setup is a folder that Prepare made.
type Setup struct {
	Dir     string
	Plan    *scenario.Plan
	Cluster *cluster.Cluster
	// Hosts is empty for a run on one machine.
	Hosts []string
}

// Prepare writes the keys and configs for a resolved scenario into a new folder. With hosts,
// it shares the nodes out among them, and the folder is to be copied to each.
func Prepare(dir string, resolved []byte, hosts []string) error {
	return prepare(dir, resolved, hosts, nil)
}

// prepare lets customize place the nodes of a run on one machine.
func prepare(dir string, resolved []byte, hosts []string, customize func(*cluster.Node)) error {
	plan, err := scenario.PlanOf(resolved)
	if err != nil {
		return err
	}
	rules, err := rulesOf(plan)
	if err != nil {
		return err
	}
	if len(hosts) > 0 && plan.NeedsPackets() {
		return errors.New("the lab cuts and shapes links only on one machine; remove those faults, links and sites, and change the hosts' network instead")
	}
	if len(hosts) > 0 && plan.RealVideo() {
		return errors.New("the lab runs real video only on one machine; use its run command")
	}
	if len(hosts) > 0 && plan.Network.Recorders > 0 {
		return errors.New("the lab runs recorders only on one machine; use its run command")
	}
	if len(hosts) > 0 && plan.Has(scenario.LoseCell) {
		return errors.New("the lab loses a cell only on one machine, which has all of its archives; use its run command")
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; name a new folder", dir)
	}
	n := plan.Network
	spec := cluster.Spec{
		Ledgers: n.Ledgers, Gateways: n.Gateways, Ingests: n.Ingests, Recorders: n.Recorders, Referees: n.Referees, Workers: len(plan.Workers) - n.Referees,
		Cells: n.Cells, CellNodes: n.CellNodes, PlaylistGroups: n.PlaylistGroups, Rules: rules,
		Settings: map[cluster.Role]cluster.Settings{cluster.Gateway: plan.Gateway, cluster.Ledger: plan.Ledger, cluster.Cell: plan.Ledger},
	}
	if plan.RunsFFmpeg() {
		spec.Engine = engine.FFmpeg
	}
	if len(hosts) > 0 {
		customize = placement(plan, hosts)
	}
	spec.Customize = func(n *cluster.Node) {
		if n.Cell = plan.CellOf(n.Name); customize != nil {
			customize(n)
		}
	}
	c, err := cluster.Create(filepath.Join(dir, "cluster"), "", spec)
	if err != nil {
		return err
	}
	defer c.Close()
	run, err := cast(plan, c, rules)
	if err != nil {
		return err
	}
	if len(hosts) > 0 {
		run.ClockError, run.Sample = hostClockError, sampleOf(plan, hosts)
	}
	list, _ := json.Marshal(hosts)
	return errors.Join(
		run.Save(dir),
		os.WriteFile(filepath.Join(dir, scenario.FileName), resolved, 0o644),
		os.WriteFile(filepath.Join(dir, "hosts.json"), list, 0o644))
}

// Open reads a folder that Prepare made. The binary is the tombola program.
func Open(dir, binary string) (s *Setup, err error) {
	s = new(Setup)
	if s.Dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if s.Plan, err = scenario.SavedPlan(dir); err != nil {
		return nil, err
	}
	list, err := os.ReadFile(filepath.Join(dir, "hosts.json"))
	if err == nil {
		err = json.Unmarshal(list, &s.Hosts)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a prepared folder: %w", dir, err)
	}
	if s.Cluster, err = cluster.Open(filepath.Join(dir, "cluster"), binary); err == nil && s.Plan.Has(scenario.MuteGroup, scenario.HideMoney) {
		s.allowMuting()
	}
	return s, err
}

func rulesOf(plan *scenario.Plan) (*tombolav1.Rules, error) {
	text, err := json.Marshal(plan.Network.Rules)
	own, rules := new(tombolav1.Rules), money.DefaultRules()
	if err == nil {
		err = protojson.Unmarshal(text, own)
	}
	if err == nil {
		// Field by field, since a merge would take a 0 for no value.
		fields := own.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			if field := fields.Get(i); plan.Network.Rules[field.TextName()] != nil {
				rules.ProtoReflect().Set(field, own.ProtoReflect().Get(field))
			}
		}
		err = money.CheckRules(rules)
	}
	if least := money.DefaultRules().ReceiptRounds; err == nil && rules.ReceiptRounds < least {
		err = fmt.Errorf("receipt_rounds must be at least %d, since the audit has to see every receipt", least)
	}
	if err != nil {
		return nil, fmt.Errorf("scenario %s: network.rules: %w", plan.Name, err)
	}
	return rules, nil
}

// cast makes the keys that the cluster lacks, and says who takes part.
func cast(plan *scenario.Plan, c *cluster.Cluster, rules *tombolav1.Rules) (*record.Run, error) {
	run := &record.Run{
		Scenario: plan.Name, Network: c.Network.Key, Warmup: plan.Warmup, Duration: plan.Duration,
		Ladder: plan.Settings.Renditions(), CheckPercent: plan.Settings.CheckPercent, OnDemand: plan.Settings.OnDemand,
		Fund:     plan.Network.Fund,
		Gateways: plan.Nodes(scenario.RoleGateway), Ledgers: plan.Nodes(scenario.RoleLedger), Recorders: plan.Nodes(scenario.RoleRecorder),
	}
	for _, n := range c.Nodes() {
		if n.Cell > 0 {
			run.Place(n.Name, n.Cell, n.Role == cluster.Cell)
		}
	}
	var errs []error
	newKey := func(path string) proof.Key {
		id := identity.New()
		errs = append(errs, id.Save(path))
		return id.Key()
	}
	for _, a := range plan.Accounts {
		run.Accounts = append(run.Accounts, record.Account{Name: a.Name, Owner: newKey(c.AccountKey(a.Name)), Deposit: a.Deposit, Reserve: a.Reserve})
	}
	for _, channel := range plan.Channels {
		usual := channel.Basis()
		run.Channels = append(run.Channels, record.Channel{
			Name: channel.Name, Account: channel.Account, Width: usual.Width, Height: usual.Height, MadeAs: channel.MadeAs(),
			External: plan.Scenario.Channels[channel.Group].External, Cell: plan.CellOfChannel(&channel),
		})
	}
	for _, name := range plan.Operators {
		newKey(c.OperatorKey(name))
		run.Operators = append(run.Operators, record.Operator{Name: name})
	}
	for i, n := range slices.Concat(c.Workers, c.Referees) {
		w := plan.Workers[i]
		entry := record.Worker{Name: w.Name, Key: n.Key, Referee: w.Referee, Operator: w.Operator, Group: w.Group, Strategy: string(w.Strategy)}
		run.Workers = append(run.Workers, entry)
		for k := range w.NewKeys {
			entry.Key = newKey(fleet.Numbered(n.KeyFile(), k+1))
			run.Workers = append(run.Workers, entry)
		}
		if !w.Referee {
			run.Operators[w.Operator].Funded += money.Bond(rules, cmp.Or(ticket.Rate(w.Rate), ticket.DefaultRate)) * uint64(1+w.NewKeys)
		}
	}
	return run, errors.Join(errs...)
}

// register puts the cast on the ledger.
func (s *Setup) register(ctx context.Context, run *record.Run) error {
	var accounts []*cluster.Account
	for _, a := range s.Plan.Accounts {
		accounts = append(accounts, &cluster.Account{Name: a.Name, Deposit: a.Deposit, Reserve: a.Reserve, RateCap: a.RateCap})
	}
	for _, c := range s.Plan.Channels {
		settings := s.Plan.Settings.Record(c.Index)
		if s.Plan.Network.Recorders > 0 {
			settings.Recording = &tombolav1.RecordingSettings{Automatic: new(true)}
		}
		channel := cluster.Channel{Name: c.Name, Settings: settings}
		if cell := s.Plan.CellOfChannel(&c); cell > 0 {
			channel.Cell = &cell
		}
		accounts[c.Account].Channels = append(accounts[c.Account].Channels, channel)
	}
	// An operator is named once for each of its rates.
	type offer struct {
		operator int
		rate     uint32
	}
	var operators []*cluster.Operator
	offers := map[offer]*cluster.Operator{}
	add := func(o offer) *cluster.Operator {
		if offers[o] == nil {
			offers[o] = &cluster.Operator{Name: run.Operators[o.operator].Name, Funds: run.Operators[o.operator].Funded, Rate: o.rate}
			operators = append(operators, offers[o])
		}
		return offers[o]
	}
	for i := range run.Operators {
		add(offer{operator: i})
	}
	for i, n := range s.Cluster.Workers {
		o := add(offer{s.Plan.Workers[i].Operator, s.Plan.Workers[i].Rate})
		o.Workers = append(o.Workers, n)
	}
	if err := s.Cluster.AddOperators(ctx, operators...); err != nil {
		return err
	}
	if err := s.Cluster.FillFund(ctx, run.Fund); err != nil {
		return err
	}
	return s.Cluster.AddAccounts(ctx, accounts...)
}
