package ledger

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file holds a change that takes something away until no gateway can act without it. Package witness has the rules.

const (
	confirmPoll, listPoll = 10 * time.Millisecond, 100 * time.Millisecond
	// confirmLimit outlasts the wait for a silent half of the gateways, and ends before the API's and the command line's 15 s.
	confirmLimit = 13 * time.Second
)

// gatewayCopies is what this node has heard of the gateways' copies while it has led.
// Each cell's gateways vouch only for each other, so each has a tally of its own. Its zero value is ready.
type gatewayCopies struct{ byCell sync.Map }

// lead notes that this node leads in a term, and returns a cell's tally.
func (g *gatewayCopies) lead(cell uint32, term uint64) *witness.Tally {
	stored, ok := g.byCell.Load(cell)
	if !ok {
		stored, _ = g.byCell.LoadOrStore(cell, new(witness.Tally))
	}
	tally := stored.(*witness.Tally)
	tally.Lead(time.Now(), term)
	return tally
}

func (g *gatewayCopies) leadAll(cells []uint32, term uint64) {
	for _, cell := range cells {
		g.lead(cell, term)
	}
}

// An unconfirmedError says who may not know of a change which is made, and for how long they can go on without the money group.
type unconfirmedError struct {
	cause string
	limit time.Duration
}

func (e unconfirmedError) Error() string {
	return fmt.Sprintf("%s, for up to %v from when they lost the ledger. Call again once they are back, or after that", e.cause, e.limit)
}

// noteRead comes before the answer to a gateway's Sync.
func (s *service) noteRead(name string, r *pb.SyncRequest) {
	read := witness.Read{Address: cmp.Or(r.LinkAddress, s.machine.LinkAddress(name), name), Version: r.Version, Vouched: r.VouchedVersion, Mute: r.LinkAddress == ""}
	if read.Left = len(r.LeavingRun) > 0; read.Left && s.machine.HasSuccessor(read.Address, r.LeavingRun) {
		return
	}
	s.copies.lead(r.Cell, s.node.Status(moneyGroup).Term).Note(time.Now(), read)
}

// awaitLeases follows a commit. It returns once each gateway of these cells has that, or holds a lapsed copy.
// That is enough for all that a gateway does only under a lease: admitting, dispatching, and serving recordings.
// If the commit concerns only some channels, a gateway that has lost the money group goes on with the others.
func (s *service) awaitLeases(ctx context.Context, cells []uint32, onlyChannels ...string) error {
	version := s.machine.SyncVersion()
	return inEach(s.machine.WithUnawareCells(cells), func(number uint32) error { return s.awaitCopies(ctx, number, version, false, onlyChannels) })
}

// awaitTakedown is awaitLeases for what a gateway also does in an outage: serving listed segments, and taking keys.
func (s *service) awaitTakedown(ctx context.Context, cells []uint32, version uint64, onlyChannels ...string) error {
	cells = s.machine.WithUnawareCells(cells)
	lost := slices.DeleteFunc(s.machine.WitnessedLostCells(onlyChannels...), func(number uint32) bool { return slices.Contains(cells, number) })
	return inEach(slices.Concat(cells, lost), func(number uint32) error {
		if slices.Contains(lost, number) {
			return s.awaitLostWitnesses(ctx, number, version)
		}
		return s.awaitCopies(ctx, number, version, true, onlyChannels)
	})
}

// awaitLostWitnesses is for a cell that staff have given up. Its gateways may be cut off and running, and never get the change.
func (s *service) awaitLostWitnesses(ctx context.Context, number uint32, version uint64) error {
	copies := s.copies.lead(number, s.node.Status(moneyGroup).Term)
	ctx, cancel := context.WithTimeout(ctx, confirmLimit)
	defer cancel()
	return awaitGateways(ctx, func() []string { return copies.Unconfirmed(time.Now(), version, nil, s.machine.Witnesses(number)) })
}

// awaitCopies waits for the leases that a cell's gateways have from both groups, and for a takedown until none of them is unaware.
// The cell's floor rises early in the wait for a silent gateway, so that the rest of it needs no ledger node but this one.
func (s *service) awaitCopies(ctx context.Context, number uint32, version uint64, isTakedown bool, onlyChannels []string) error {
	copies, recent := s.copies.lead(number, s.node.Status(moneyGroup).Term), s.machine.RecentLinkAddresses(number)
	ctx, cancel := context.WithTimeout(ctx, confirmLimit)
	defer cancel()
	leased := func() []string { return copies.Leased(time.Now(), version, recent) }
	headStart, stop := context.WithTimeout(ctx, cell.FloorDelay)
	defer stop()
	_ = awaitGateways(headStart, leased) // Those that are still behind are waited for below.
	if err := s.raiseFloor(ctx, number, version, onlyChannels...); err != nil {
		return err
	}
	if !isTakedown {
		return awaitGateways(ctx, leased)
	}
	return awaitGateways(ctx, func() []string { return copies.Unconfirmed(time.Now(), version, recent, s.machine.Witnesses(number)) })
}

// awaitGateways waits until behind returns no link address.
func awaitGateways(ctx context.Context, behind func() []string) error {
	for addresses := behind(); len(addresses) > 0; addresses = behind() {
		if !pace.Sleep(ctx, confirmPoll) {
			return unconfirmedError{fmt.Sprintf("the change is made, but the gateways at %s have not confirmed it. If they are running, they may act on what they knew before",
				strings.Join(slices.Compact(slices.Sorted(slices.Values(addresses))), ", ")), witness.OutageLimit}
		}
	}
	return nil
}

// updateWitnesses keeps each cell's list in step with those of its gateways that read the ledger. A lost cell's runs empty.
func (s *service) updateWitnesses(ctx context.Context) {
	pace.Repeat(ctx, listPoll, func() {
		if status := s.node.Status(moneyGroup); status.Leading {
			for _, number := range slices.Concat(s.machine.Cells(), s.machine.WitnessedLostCells()) {
				s.updateList(ctx, number, s.copies.lead(number, status.Term))
			}
		}
	})
}

func (s *service) updateList(ctx context.Context, number uint32, copies *witness.Tally) {
	list, before := s.machine.Witnesses(number), time.Now()
	// A new leader may not have applied the start of a process that its predecessor has answered.
	if quiet := copies.Quiet(before, list); len(quiet) > 0 && len(s.machine.GoneWitnesses(number, quiet)) > 0 && s.readIndex(ctx) == nil {
		gone := s.machine.GoneWitnesses(number, quiet)
		copies.NoteGone(before, time.Now(), gone)
	}
	if next := copies.NextList(time.Now(), list); next != nil {
		next.Cell = number
		if _, err := s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_SetWitnesses{SetWitnesses: next}}); err != nil {
			slog.Debug("the list of witnesses is unchanged", "error", err)
		}
	}
}

// awaitAccountsLeases is awaitLeases for a change to an account.
func (s *service) awaitAccountsLeases(ctx context.Context, account string) error {
	return s.awaitLeases(ctx, s.machine.CellsOfAccount(account), s.machine.ChannelNames(account, cell.MaxClosings/2)...)
}
