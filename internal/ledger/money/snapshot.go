package money

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// partRecords is how many records of a snapshot are encoded at a time.
const partRecords = 256

// Snapshot encodes the whole state. Nodes that applied the same commands give the same bytes.
func (m *Machine) Snapshot() []byte {
	var data bytes.Buffer
	_ = m.Freeze()(&data) // A buffer takes every write.
	return data.Bytes()
}

// Freeze holds changes up only to encode what is changed in place, and to point at the rest.
// Its result writes the Snapshot of this moment, on any goroutine and at any time.
func (m *Machine) Freeze() func(io.Writer) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.freeze()
}

func (m *Machine) freeze() func(io.Writer) error {
	live := &moneyv1.Snapshot{Version: m.format, Rules: m.rules, Round: m.round, Funded: m.funds.funded, Burnt: m.funds.burnt, Unlocks: m.funds.unlocks}
	if m.upgraded {
		live.Upgraded, live.Lineage, live.RoundUnixMs = true, m.lineage, m.roundUnixMs
	}
	if m.format >= version6 {
		live.Fund, live.History, live.Recovery = m.funds.fund.Fund, m.history, m.recovery
		live.Ingests, live.Arrears = m.membership.allIngests(), m.funds.allArrears()
	}
	live.RecordingStore, live.Callers = m.catalog.recordingStore, m.membership.callers
	live.Forgetting, live.FirstEnds, live.ForgottenVersion = m.catalog.forgettingInOrder(), m.catalog.firstEnds, m.catalog.forgottenVersion
	channels := make([]change, 0, len(m.catalog.channels))
	for change := range m.feed.since(0) {
		if _, fixed := change.record.(*pb.Channel); fixed {
			channels = append(channels, change)
		} else {
			live.Records = append(live.Records, change.stored())
		}
	}
	for _, name := range keys(m.funds.operators) {
		o := m.funds.operators[name]
		live.Operators = append(live.Operators, &moneyv1.OperatorState{Operator: o.Operator, SuspectedUntil: o.suspectedUntil, Days: o.days, UnloggedDays: o.unlogged})
	}
	for _, name := range keys(m.membership.gateways) {
		live.Runs = append(live.Runs, &moneyv1.Runs{Gateway: name, Runs: m.membership.gateways[name].incarnations})
	}
	for _, round := range keys(m.funds.sealed) {
		live.Sealed = append(live.Sealed, &pb.Draw{Round: round, Seed: new(m.funds.sealed[round])[:]})
	}
	for _, worker := range keys(m.funds.convicts) {
		live.Convicts = append(live.Convicts, m.funds.convicts[worker])
	}
	for _, cell := range keys(m.funds.standbys) {
		if cell == 0 {
			live.Standby = m.funds.standbys[cell]
		} else {
			live.CellStandbys = append(live.CellStandbys, m.funds.standbys[cell])
		}
	}
	live.MirroredVersion = m.mirrored
	live.EnrolmentTokens = m.membership.enrolmentTokens
	live.Payouts, live.UnannouncedPayouts, live.PayoutsPostedRound = m.funds.payouts, m.funds.unannounced, m.funds.payoutsPosted
	live.OldestTakedownBatch = m.catalog.takedowns.Oldest
	takedownBatches, slatePictures := slices.Clone(m.catalog.takedowns.Batches), m.catalog.allSlatePictures()
	books, winners := m.funds.dueBooks()
	head, requests, transfers := encode(live), maps.Clone(m.requests), maps.Clone(m.transfers)
	rest := &moneyv1.Snapshot{Seeds: m.funds.seeds, Convictions: slices.Clone(m.funds.convictions), Winners: winners}

	// Encoded messages in a row read as one, so the whole is never in memory.
	return func(w io.Writer) error {
		var buffer []byte
		_, err := w.Write(head)
		write := func(part *moneyv1.Snapshot) {
			if err == nil {
				buffer = appendEncoded(buffer[:0], part)
				_, err = w.Write(buffer)
			}
		}
		write(rest)
		for batch := range slices.Chunk(takedownBatches, 1) {
			write(&moneyv1.Snapshot{TakedownBatches: batch})
		}
		for picture := range slices.Chunk(slatePictures, 1) {
			write(&moneyv1.Snapshot{SlatePictures: picture})
		}
		for some := range slices.Chunk(channels, partRecords) {
			part := &moneyv1.Snapshot{}
			for _, change := range some {
				part.Records = append(part.Records, change.stored())
			}
			write(part)
		}
		for _, due := range books {
			write(&moneyv1.Snapshot{Books: []*moneyv1.DueBooks{due}})
		}
		for _, scope := range keys(requests) {
			write(&moneyv1.Snapshot{Requests: []*moneyv1.Requests{{Scope: []byte(scope), Seen: requests[scope]}}})
		}
		for _, scope := range keys(transfers) {
			write(&moneyv1.Snapshot{Transfers: []*moneyv1.Requests{{Scope: []byte(scope), Seen: transfers[scope]}}})
		}
		return err
	}
}

// dueBooks returns every book and registered winner, in an order that every node agrees on.
func (s *funds) dueBooks() (all []*moneyv1.DueBooks, winners []*pb.Stub) {
	for _, round := range keys(s.due) {
		due := &moneyv1.DueBooks{Round: round, Books: make([]*pb.Book, len(s.due[round]))}
		for i, b := range s.due[round] {
			if due.Books[i] = b.Book; b.winner != nil {
				winners = append(winners, b.winner)
			}
		}
		all = append(all, due)
	}
	return all, winners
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
	case *pb.Engine:
		stored.Record = &moneyv1.Record_Engine{Engine: record}
	case *pb.Witnesses:
		stored.Record = &moneyv1.Record_Witnesses{Witnesses: record}
	case *pb.Cell:
		stored.Record = &moneyv1.Record_Cell{Cell: record}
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
	if err := version.Check(snap.Version); err != nil {
		return err
	} else if snap.Version == 0 {
		return errors.New("the money snapshot has no version")
	}
	if m.mirrored > 0 && Name(snap.Lineage.GetPresent()) != Name(m.lineage.Present) {
		m.catalog.withdrawOrders()
	}
	s := newState()
	s.format = max(s.format, snap.Version)
	s.hooks, s.upgraded, s.lineage, s.roundUnixMs = m.hooks, snap.Upgraded, cmp.Or(snap.Lineage, s.lineage), snap.RoundUnixMs
	s.history, s.recovery = cmp.Or(snap.History, s.history), cmp.Or(snap.Recovery, s.recovery)
	s.rules, s.round, s.funds.seeds = snap.Rules, snap.Round, snap.Seeds
	s.funds.funded, s.funds.burnt, s.funds.convictions = snap.Funded, snap.Burnt, snap.Convictions
	for _, c := range snap.Convictions {
		if c.HeldUntil > 0 {
			s.funds.held = append(s.funds.held, c)
		}
	}
	for _, c := range snap.Convicts {
		s.funds.convicts[string(c.Worker)] = c
	}
	for _, o := range snap.Operators {
		s.funds.operators[o.Operator.Name] = &operator{Operator: o.Operator, suspectedUntil: o.SuspectedUntil, days: o.Days, unlogged: o.UnloggedDays}
	}
	s.restoreRecords(snap.Records)
	for _, picture := range snap.SlatePictures {
		s.catalog.accounts[picture.Account].addSlatePicture(picture.Keyframe)
	}
	s.catalog.takedowns.Batches, s.catalog.takedowns.Oldest = snap.TakedownBatches, snap.OldestTakedownBatch
	s.catalog.recordingStore, s.membership.callers = snap.RecordingStore, snap.Callers
	for _, record := range snap.Ingests {
		s.membership.ingests[record.Name] = record
	}
	s.catalog.firstEnds, s.catalog.forgottenVersion, s.feed.version = snap.FirstEnds, snap.ForgottenVersion, max(s.feed.version, snap.ForgottenVersion)
	for _, f := range snap.Forgetting {
		s.catalog.forgetting[f.Name] = f.Below
	}
	s.mirrored, s.feed.version = snap.MirroredVersion, max(s.feed.version, snap.MirroredVersion)
	for _, standby := range append(snap.CellStandbys, snap.Standby) {
		if standby != nil {
			s.funds.standbys[standby.Cell] = standby
		}
	}
	s.membership.enrolmentTokens = snap.EnrolmentTokens
	s.funds.payouts, s.funds.unannounced, s.funds.payoutsPosted = snap.Payouts, snap.UnannouncedPayouts, snap.PayoutsPostedRound
	s.funds.findDebtors()
	s.funds.restoreFund(snap.Fund, snap.Arrears)
	s.funds.countActive()
	for _, runs := range snap.Runs {
		s.membership.gateways[runs.Gateway].incarnations = runs.Runs
	}
	for _, due := range snap.Books {
		for _, stored := range due.Books {
			b := &book{Book: stored}
			s.funds.books[ticket.BookID(b.Id)] = b
			s.funds.file(b, due.Round)
			if b.Payment != nil {
				s.funds.workers[proof.Key(b.Payment.Worker)].paidBy[b.payer()] += b.Prize
				if b.awaitsCharge() {
					s.catalog.accounts[b.Account].awaitingCharge += b.Prize
				}
			}
		}
	}
	for _, draw := range snap.Sealed {
		s.funds.sealed[draw.Round] = ticket.Seed(draw.Seed)
	}
	for _, winner := range snap.Winners {
		s.funds.book(winner.Book).winner = winner
	}
	for _, u := range snap.Unlocks {
		s.funds.enqueue(u)
	}
	for _, requests := range snap.Requests {
		s.requests[string(requests.Scope)] = requests.Seen
	}
	for _, transfers := range snap.Transfers {
		s.transfers[string(transfers.Scope)] = transfers.Seen
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = s
	m.active.Store(m.format)
	return nil
}

func (s *state) restoreRecords(records []*moneyv1.Record) {
	slices.SortFunc(records, func(a, b *moneyv1.Record) int { return cmp.Compare(a.Version, b.Version) })
	// An account may have changed after its channels, which need it first.
	for _, stored := range records {
		if a := stored.GetAccount(); a != nil {
			s.catalog.addAccount(a)
		}
	}
	for _, stored := range records {
		switch r := stored.Record.(type) {
		case *moneyv1.Record_Account:
			s.feed.touchAt(stored.Version, r.Account)
		case *moneyv1.Record_Channel:
			s.catalog.addChannel(r.Channel)
			s.feed.touchAt(stored.Version, r.Channel)
		case *moneyv1.Record_Worker:
			s.funds.addWorker(&worker{Worker: r.Worker})
			s.feed.touchAt(stored.Version, r.Worker)
		case *moneyv1.Record_Gateway:
			s.membership.gateways[r.Gateway.Name] = &gateway{Gateway: r.Gateway}
			if !r.Gateway.Absent {
				s.membership.markPresent(r.Gateway.Name)
			}
			s.feed.touchAt(stored.Version, r.Gateway)
		case *moneyv1.Record_Engine:
			s.membership.engines[r.Engine.Id] = r.Engine
			s.feed.touchAt(stored.Version, r.Engine)
		case *moneyv1.Record_Witnesses:
			s.membership.witnesses[r.Witnesses.Cell] = r.Witnesses
			s.feed.touchAt(stored.Version, r.Witnesses)
		case *moneyv1.Record_Cell:
			s.membership.cells[r.Cell.Number] = r.Cell
			s.feed.touchAt(stored.Version, r.Cell)
		case *moneyv1.Record_Revoked:
			s.membership.revoked[holderOf(r.Revoked)] = r.Revoked
			s.feed.touchAt(stored.Version, r.Revoked)
		}
	}
}
