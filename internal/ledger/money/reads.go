package money

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Stats is the ledger's progress and size.
type Stats struct {
	// RoundMs is 0 until the ledger is founded.
	RoundMs uint32
	Round   uint64
	Books   int
	// Life is the Name of the present one.
	Life int64
	// Paused says that it has been restored, and not yet resumed.
	Paused bool
}

// Stats is cheap.
func (m *Machine) Stats() Stats {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return Stats{m.rules.GetRoundMs(), m.round, len(m.funds.books), Name(m.lineage.Present), m.paused()}
}

// read copies a reply that points into the state, before the state can change.
func read[M proto.Message](m *Machine, build func() (M, error)) (M, error) {
	return readOn(m, 0, build)
}

// readOn is read for a caller that keeps what it has learnt in the life of this name. With 0 it has learnt nothing.
func readOn[M proto.Message](m *Machine, life int64, build func() (M, error)) (none M, err error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.rules == nil {
		return none, errUnfounded
	}
	if life != 0 && (m.lineage.Resuming || life != Name(m.lineage.Present)) {
		return none, errOutlived
	}
	if m.lineage.Resuming {
		return none, errResuming
	}
	reply, err := build()
	if err != nil {
		return none, err
	}
	return proto.CloneOf(reply), nil
}

// Account answers its owner or the admin.
func (m *Machine) Account(caller *moneyv1.Caller, name string) (*pb.Account, error) {
	return read(m, func() (*pb.Account, error) {
		a, err := m.catalog.accountFor(caller, name, ownerOrAdmin)
		if err != nil {
			return nil, err
		}
		return a.Account, nil
	})
}

// Operator answers that operator or the admin.
func (m *Machine) Operator(caller *moneyv1.Caller, name string) (*pb.GetOperatorResponse, error) {
	return read(m, func() (*pb.GetOperatorResponse, error) {
		o, err := m.funds.operatorFor(caller, name, ownerOrAdmin)
		if err != nil {
			return nil, err
		}
		reply := &pb.GetOperatorResponse{
			Operator: o.Operator, Workers: o.appendWorkers(nil), Engines: m.membership.liveEngines(), Rules: m.rules, Rates: m.funds.rates(),
			Round: m.round, RoundUnixMs: m.roundUnixMs, Days: o.days, Unlocking: m.funds.unlocking(o), WithdrawalsHeld: m.lineage.WithdrawalsHeld,
			Payouts: m.funds.payoutsTo(name),
		}
		for _, c := range m.funds.convictions {
			if c.Operator == name {
				reply.Convictions = append(reply.Convictions, c)
			}
		}
		return reply, nil
	})
}

func (o *operator) appendWorkers(to []*pb.Worker) []*pb.Worker {
	for _, w := range o.workers {
		to = append(to, w.Worker)
	}
	return to
}

// Poll answers a referee or a worker that has joined. Only an active worker is given gateways.
func (m *Machine) Poll(key proof.Key, referee bool, r *pb.PollRequest) (*pb.PollResponse, error) {
	return readOn(m, r.LifeUnixMs, func() (*pb.PollResponse, error) {
		if err := m.membership.checkServed(r.Cell); err != nil {
			return nil, err
		}
		reply := &pb.PollResponse{Rules: m.rules, Round: m.round, Engines: m.membership.liveEngines(), LifeUnixMs: Name(m.lineage.Present)}
		if referee {
			reply.Gateways = m.membership.gatewaysNamed(m.membership.presentIn(r.Cell))
		} else {
			w, err := m.funds.worker(key[:])
			if err != nil {
				return nil, err
			}
			reply.Worker = w.Worker
			if w.Standing == pb.Worker_STANDING_ACTIVE && w.NextCell == nil {
				reply.Gateways = m.membership.gatewaysNamed(Assigned(w.Salt, m.membership.presentIn(w.Cell), m.funds.reach(w.Cell)))
			}
		}
		reply.Draws = m.funds.draws(r.DrawsFrom, m.funds.roundForWorkers())
		return reply, nil
	})
}

// Inspect returns the whole ledger, in an order that every node agrees on.
// Changes do not wait while books and channels, which are most of it, are put in order.
func (m *Machine) Inspect(r *pb.InspectRequest) (*pb.InspectResponse, error) {
	var (
		channels    []*pb.Channel
		books       []*moneyv1.DueBooks
		convictions []*pb.Conviction
		seeds       []byte
	)
	reply, err := read(m, func() (*pb.InspectResponse, error) {
		convictions, seeds = slices.Clone(m.funds.convictions), m.funds.seeds
		reply := &pb.InspectResponse{
			Rules: m.rules, Round: m.round, Funded: m.funds.funded, Burnt: m.funds.burnt, RoundUnixMs: m.roundUnixMs,
			RestoredUnixMs: m.lineage.Present.RestoredUnixMs, WithdrawalsHeld: m.lineage.WithdrawalsHeld,
			Paused: m.paused(), BackupUnixMs: m.recovery.BackupUnixMs,
			Gateways: m.membership.gatewaysNamed(slices.DeleteFunc(keys(m.membership.gateways), m.membership.removed)),
			Ingests:  m.membership.listedIngests(),
			Revoked:  m.membership.allRevoked(),
			Callers:  m.membership.callers,
			Engines:  m.membership.allEngines(),
			Fund:     m.funds.fund.Fund,
			Cells:    m.membership.allCells(),
		}
		if r.GatewaysHeard {
			reply.GatewaysHeard = map[string]uint64{}
			for _, g := range reply.Gateways {
				reply.GatewaysHeard[g.Name] = m.membership.gateways[g.Name].incarnation(g.Run).GetHeard()
			}
		}
		if !r.WithoutAccounts {
			for name := range namesAfter(&m.catalog.accountNames, "") {
				reply.Accounts = append(reply.Accounts, m.catalog.accounts[name].Account)
			}
		}
		for _, name := range keys(m.funds.operators) {
			reply.Operators = append(reply.Operators, m.funds.operators[name].Operator)
			reply.Workers = m.funds.operators[name].appendWorkers(reply.Workers)
		}
		if r.Channels {
			channels = slices.AppendSeq(make([]*pb.Channel, 0, len(m.catalog.channels)), maps.Values(m.catalog.channels))
		}
		if r.Books {
			books, _ = m.funds.dueBooks()
			reply.Standby = m.funds.allSetAside()
			for _, u := range m.funds.allArrears() {
				reply.Arrears = append(reply.Arrears, &pb.BuyBooksRequest{Run: u.Run, Orders: []*pb.BuyBooksRequest_Order{u.Order}})
			}
		}
		return reply, nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(channels, byName)
	reply.Channels, reply.Convictions = channels, convictions
	drawn := map[uint64][]byte{}
	for _, due := range books {
		for _, b := range due.Books {
			if b.Draw <= reply.Round {
				drawn[b.Draw] = seedOf(b, seeds, reply.Round)
			} else {
				b = hideCharge(b)
			}
			reply.Books = append(reply.Books, b)
		}
	}
	for _, round := range keys(drawn) {
		reply.Draws = append(reply.Draws, &pb.Draw{Round: round, Seed: drawn[round]})
	}
	return reply, nil
}

// Outlines replaces channels' records with what staff's summary needs of them.
func Outlines(channels []*pb.Channel) {
	for i, c := range channels {
		channels[i] = outlineOf(c)
	}
}

func byName(a, b *pb.Channel) int { return cmp.Compare(a.Name, b.Name) }

func keys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }
