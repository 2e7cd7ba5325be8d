package e2e

import (
	"bufio"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// inspect returns the ledger's state, in which no money may have been made or lost.
func (n *network) inspect() *tombolav1.InspectResponse {
	n.t.Helper()
	state, err := n.Admin.Inspect(bounded(n.t), &tombolav1.InspectRequest{Books: true})
	require.NoError(n.t, err)
	total, paid, won := state.Burnt+state.Fund.Balance+state.Fund.Withdrawn, uint64(0), uint64(0)
	for _, a := range state.Accounts {
		total, paid = total+a.Deposit+a.Reserve+a.Escrow+a.Unlocking+a.Withdrawn, paid+a.Paid
	}
	for _, o := range state.Operators {
		total += o.Balance + o.Unlocking + o.Withdrawn
	}
	for _, w := range state.Workers {
		total, won = total+w.Bond, won+w.Won
	}
	require.Equal(n.t, state.Funded, total, "money in the ledger")
	require.Equal(n.t, paid, won, "prizes that accounts paid and workers won")
	return state
}

// requireNobodyConvicted also requires that every worker may still work.
func (n *network) requireNobodyConvicted() {
	n.t.Helper()
	state := n.inspect()
	require.Empty(n.t, state.Convictions)
	for _, w := range state.Workers {
		require.Equal(n.t, tombolav1.Worker_STANDING_ACTIVE, w.Standing)
	}
}

// A payroll checks that work which viewers were served is paid for.
type payroll struct {
	*tap
	stop func()
	// voids are collected as they appear, because the ledger drops them at the draw.
	voids map[ticket.BookID][]*tombolav1.Slice
}

func (n *network) payroll() *payroll {
	tap := n.tapWorkers()
	p := n.watchVoids()
	p.tap = tap
	return p
}

// watchVoids returns a payroll whose offers the caller fills in.
func (n *network) watchVoids() *payroll {
	p := &payroll{tap: &tap{n: n, diary: bufio.NewReader(http.NoBody)}, voids: map[ticket.BookID][]*tombolav1.Slice{}}
	p.stop = repeat(n.t, 500*time.Millisecond, func() {
		state, _ := n.Admin.Inspect(n.t.Context(), &tombolav1.InspectRequest{Books: true})
		for _, b := range state.GetBooks() {
			if len(b.Voids) > 0 {
				p.voids[ticket.BookID(b.Id)] = b.Voids
			}
		}
	})
	return p
}

// requirePaid waits for the draws. No ticket behind a listed output may be void, and each that won must be paid in full.
func (p *payroll) requirePaid(proofs map[proof.Position]*proof.Proof) (wins []*tombolav1.Payment) {
	t, network := p.n.t, p.n.Network.Key
	t.Helper()
	offered, all := map[proof.Hash]offer{}, p.offers()
	for _, o := range all {
		offered[proof.Digest(network, &o.Pay.Ticket)] = o
	}
	var earned []offer
	var lastDraw ticket.Round
	for _, listed := range proofs {
		for _, receipt := range listed.Receipts {
			if receipt.Ticket != (proof.Hash{}) { // A referee has none.
				require.Contains(t, offered, receipt.Ticket)
				earned = append(earned, offered[receipt.Ticket].earned(all, &listed.Source, receipt.Job.Profile)...)
			}
		}
	}
	for _, o := range earned {
		lastDraw = max(lastDraw, o.Pay.Book.Draw)
	}
	require.NotEmpty(t, earned)
	var state *tombolav1.InspectResponse
	eventually(t, "the last draw", func() bool { state = p.n.inspect(); return state.Round >= uint64(lastDraw) })
	p.stop()

	for _, o := range earned {
		book, held := &o.Pay.Book, &o.Pay.Ticket
		for _, void := range p.voids[book.ID] {
			require.False(t, overlap(held.Slice, ticket.Slice{Offset: ticket.Amount(void.Offset), Size: ticket.Amount(void.Size)}), "%+v is void", held)
		}
		draw := slices.IndexFunc(state.Draws, func(d *tombolav1.Draw) bool { return d.Round == uint64(book.Draw) })
		if !held.Covers(book.Point(ticket.Seed(state.Draws[draw].Seed))) {
			continue
		}
		var settled *tombolav1.Book
		eventually(t, "a winner's book to be settled", func() bool {
			books := p.n.inspect().Books
			settled = books[slices.IndexFunc(books, func(b *tombolav1.Book) bool { return ticket.BookID(b.Id) == book.ID })]
			return settled.State != tombolav1.Book_STATE_ESCROWED
		})
		require.Equal(t, held.Worker[:], settled.GetPayment().GetWorker(), "who was paid for %+v", held)
		require.EqualValues(t, book.Prize, settled.Payment.Amount)
		wins = append(wins, settled.Payment)
	}
	t.Logf("%d tickets of listed outputs stand, and their %d wins are paid", len(earned), len(wins))
	return wins
}

func overlap(a, b ticket.Slice) bool { return a.Covers(b.Offset) || b.Covers(a.Offset) }

// moneyLeader returns the name of the node that leads the money group.
func (n *network) moneyLeader() (name string) {
	n.t.Helper()
	eventually(n.t, "a leader", func() bool {
		for _, node := range n.Ledgers {
			if node.Running() {
				state, err := n.Admin.Node(node.Link()).GetNode(bounded(n.t), &tombolav1.GetNodeRequest{})
				if err == nil && state.Groups[0].Leading {
					name = node.Name
				}
			}
		}
		return name != ""
	})
	return name
}
