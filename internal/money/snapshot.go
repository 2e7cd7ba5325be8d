package money

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ticket"
	"github.com/tombola-live/tombola/proof"
)

// Snapshot encodes the whole state. Nodes that applied the same commands give the same bytes.
func (m *Machine) Snapshot() []byte {
	m.mu.RLock()
	defer m.mu.RUnlock()
	snap := &moneyv1.Snapshot{
		Version: formatVersion, Rules: m.rules, Round: m.round, Seeds: m.seeds,
		Funded: m.funded, Burnt: m.burnt, Unlocks: m.unlocks, Convictions: m.convictions,
	}
	for change := range m.feed.since(0) {
		snap.Records = append(snap.Records, change.stored())
	}
	for _, name := range keys(m.operators) {
		o := m.operators[name]
		snap.Operators = append(snap.Operators, &moneyv1.OperatorState{Operator: o.Operator, SuspectedUntil: o.suspectedUntil})
	}
	for _, name := range keys(m.gateways) {
		snap.Runs = append(snap.Runs, &moneyv1.Runs{Gateway: name, Runs: m.gateways[name].runs})
	}
	for _, round := range keys(m.due) {
		due := &moneyv1.DueBooks{Round: round, Books: make([]*pb.Book, len(m.due[round]))}
		for i, b := range m.due[round] {
			due.Books[i] = b.Book
		}
		snap.Books = append(snap.Books, due)
	}
	for _, scope := range keys(m.requests) {
		snap.Requests = append(snap.Requests, &moneyv1.Requests{Scope: []byte(scope), Seen: m.requests[scope]})
	}
	return encode(snap)
}

func (c change) stored() *moneyv1.Record {
	stored := &moneyv1.Record{Version: c.version}
	switch record := c.record.(type) {
	case *pb.Account:
		stored.Record = &moneyv1.Record_Account{Account: record}
	case *pb.Channel:
		stored.Record = &moneyv1.Record_Channel{Channel: record}
	case *pb.Worker:
		stored.Record = &moneyv1.Record_Worker{Worker: record}
	case *pb.Gateway:
		stored.Record = &moneyv1.Record_Gateway{Gateway: record}
	case *pb.Holder:
		stored.Record = &moneyv1.Record_Revoked{Revoked: record}
	}
	return stored
}

// Restore replaces the state with a Snapshot's, whose checksum the caller has checked.
func (m *Machine) Restore(snapshot []byte) error {
	var snap moneyv1.Snapshot
	if err := proto.Unmarshal(snapshot, &snap); err != nil {
		return fmt.Errorf("the money snapshot is damaged: %w", err)
	}
	if snap.Version != formatVersion {
		return fmt.Errorf("the money snapshot has version %d; this build reads version %d", snap.Version, formatVersion)
	}
	s := newState()
	s.rules, s.round, s.seeds = snap.Rules, snap.Round, snap.Seeds
	s.funded, s.burnt, s.convictions = snap.Funded, snap.Burnt, snap.Convictions
	for _, o := range snap.Operators {
		s.operators[o.Operator.Name] = &operator{Operator: o.Operator, suspectedUntil: o.SuspectedUntil}
	}
	s.restoreRecords(snap.Records)
	for _, runs := range snap.Runs {
		s.gateways[runs.Gateway].runs = runs.Runs
	}
	for _, due := range snap.Books {
		for _, stored := range due.Books {
			b := &book{Book: stored}
			s.books[ticket.BookID(b.Id)] = b
			s.file(b, due.Round)
			if b.Payment != nil {
				s.workers[proof.Key(b.Payment.Worker)].paidBy[b.Account] += b.Prize
			}
		}
	}
	for _, u := range snap.Unlocks {
		s.enqueue(u)
	}
	for _, requests := range snap.Requests {
		s.requests[string(requests.Scope)] = requests.Seen
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = s
	return nil
}

func (s *state) restoreRecords(records []*moneyv1.Record) {
	// An account may have changed after its channels, which need it first.
	for _, stored := range records {
		if a := stored.GetAccount(); a != nil {
			s.accounts[a.Name] = &account{Account: a}
		}
	}
	for _, stored := range records {
		switch r := stored.Record.(type) {
		case *moneyv1.Record_Account:
			s.feed.touchAt(stored.Version, r.Account)
		case *moneyv1.Record_Channel:
			s.addChannel(r.Channel)
			s.feed.touchAt(stored.Version, r.Channel)
		case *moneyv1.Record_Worker:
			s.addWorker(&worker{Worker: r.Worker})
			s.feed.touchAt(stored.Version, r.Worker)
		case *moneyv1.Record_Gateway:
			s.gateways[r.Gateway.Name] = &gateway{Gateway: r.Gateway}
			if !r.Gateway.Absent {
				s.markPresent(r.Gateway.Name)
			}
			s.feed.touchAt(stored.Version, r.Gateway)
		case *moneyv1.Record_Revoked:
			s.revoked[holderOf(r.Revoked)] = r.Revoked
			s.feed.touchAt(stored.Version, r.Revoked)
		}
	}
}
