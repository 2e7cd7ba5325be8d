// Package standby is the cell's part of the money. While the money group is away it sells books from the allowances
// that the group has set aside, and queues what gateways would have told the group. Its leader hands that queue over.
//
// See journal/decisions/payments/standby-money.md.
package standby

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	standbyv1 "github.com/tombola-live/tombola/api/tombola/standby/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// A book takes one share of what is left of an allowance. So a gateway that dies takes little of it along.
	shares = 16
	// rememberedRuns is for each gateway, as in the money group.
	rememberedRuns = 16
)

// A State is replicated in the cell's log. It does no I/O, reads no clock, and is safe for concurrent use. Its zero value is empty.
type State struct {
	mu sync.RWMutex
	// life granted the allowances. It is 0 until the money group has first answered.
	life       int64
	allowances map[string]uint64
	grantsSeen uint64
	// resetEntry is the entry that began this life. Grants count only once the money group has it.
	resetEntry uint64
	// runs never change in place. The one that has been silent for longest comes first.
	runs  []*standbyv1.Run
	queue queue
}

// Encode turns a command into what Apply takes.
func Encode(cmd *standbyv1.Command) []byte { return encode(cmd) }

func encode(m proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		panic(err) // Only text that is not UTF-8 fails, and all text was decoded from protobuf.
	}
	return data
}

// Apply runs a command. The reply to a gateway's is a *pb.UseStandbyResponse, whose books are not signed yet.
func (s *State) Apply(command []byte) (proto.Message, error) {
	var cmd standbyv1.Command
	if err := proto.Unmarshal(command, &cmd); err != nil {
		return nil, fmt.Errorf("a standby command is damaged: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if use := cmd.GetUse(); use != nil {
		answer, err := s.use(cmd.Gateway, use)
		return proto.Clone(answer), err
	}
	s.takeAnswer(cmd.GetAnswer())
	return nil, nil
}

func (s *State) use(gateway string, r *pb.UseStandbyRequest) (*pb.UseStandbyResponse, error) {
	if err := money.CheckStandbyUse(r); err != nil {
		return nil, err
	}
	at := slices.IndexFunc(s.runs, func(run *standbyv1.Run) bool { return bytes.Equal(run.Key, r.Run) })
	switch {
	case s.life == 0 || s.life < r.LifeUnixMs: // Its numbers may be ones that the money group has had.
		return nil, money.Refuse(money.Unfounded, "the cell has yet to hear from the money group; try again")
	case at >= 0 && s.runs[at].Gateway != gateway:
		return nil, money.Refuse(money.Denied, "key %x is a run of another gateway", r.Run)
	case at >= 0 && r.Sequence == s.runs[at].Sequence:
		return s.runs[at].Answer, nil
	case at >= 0 && r.Sequence < s.runs[at].Sequence:
		return nil, money.Refuse(money.Unmet, "call %d of this run has been answered, and so has a later one", r.Sequence)
	case s.queue.full():
		return nil, money.Refuse(money.Full, "the cell holds its limit of %d MiB of tickets for the money group", maxQueueBytes>>20)
	}
	entry := &pb.StandbyEntry{Run: r.Run, Tickets: r.Tickets, Voids: r.Voids, Tallies: r.Tallies}
	answer := &pb.UseStandbyResponse{}
	for _, order := range r.Orders {
		answer.Sales = append(answer.Sales, s.sell(r.LifeUnixMs, order, entry))
	}
	answer.Entry = s.queue.add(entry)
	s.remember(at, &standbyv1.Run{Gateway: gateway, Key: r.Run, Sequence: r.Sequence, Answer: answer})
	return answer, nil
}

// sell adds the book to the entry. A run from another life gets none, since that life's allowances are gone.
func (s *State) sell(life int64, order *pb.BuyBooksRequest_Order, entry *pb.StandbyEntry) *pb.BuyBooksResponse_Sale {
	left := s.allowances[order.Account]
	if life != s.life || left < order.Least {
		return &pb.BuyBooksResponse_Sale{NoFunds: true}
	}
	prize := money.Prize(left, shares, order.Least, order.Most)
	s.setAllowance(order.Account, left-prize)
	entry.Books = append(entry.Books, &pb.Book{Id: order.Id, Account: order.Account, Prize: prize, Draw: order.Draw, Rerun: order.Rerun})
	book := &ticket.Book{ID: ticket.BookID(order.Id), Gateway: proof.Key(entry.Run), Prize: ticket.Amount(prize), Draw: ticket.Round(order.Draw)}
	return &pb.BuyBooksResponse_Sale{Book: canon.Marshal(book)}
}

func (s *State) setAllowance(account string, amount uint64) {
	switch {
	case amount == 0:
		delete(s.allowances, account)
	case s.allowances == nil:
		s.allowances = map[string]uint64{account: amount}
	default:
		s.allowances[account] = amount
	}
}

// remember replaces the run at an index. For a new run that is negative, and its gateway's quietest may have to go.
func (s *State) remember(at int, run *standbyv1.Run) {
	if at < 0 {
		var same []int
		for i, other := range s.runs {
			if other.Gateway == run.Gateway {
				same = append(same, i)
			}
		}
		if len(same) == rememberedRuns {
			at = same[0]
		}
	}
	if at >= 0 {
		s.runs = slices.Delete(s.runs, at, at+1)
	}
	s.runs = append(s.runs, run)
}

// Freeze holds changes up only to point at the entries. Its result writes the state of this moment, which is nothing until the money group has first answered.
func (s *State) Freeze() func(io.Writer) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	entries, ids := slices.Clone(s.queue.entries), s.queue.ids.ids
	head := encode(&standbyv1.Snapshot{
		LifeUnixMs: s.life, Allowances: s.allowances, GrantsSeen: s.grantsSeen, ResetEntry: s.resetEntry, Runs: s.runs, LastEntry: s.queue.last,
	})
	// Encoded messages in a row read as one.
	return func(w io.Writer) error {
		_, err := w.Write(slices.Concat(head, encode(&standbyv1.Snapshot{Ids: ids})))
		for entry := range slices.Chunk(entries, 1) {
			if err == nil {
				_, err = w.Write(encode(&standbyv1.Snapshot{Queue: entry}))
			}
		}
		return err
	}
}

// Restore replaces the state with one that Freeze wrote.
func (s *State) Restore(snapshot []byte) error {
	var snap standbyv1.Snapshot
	if err := proto.Unmarshal(snapshot, &snap); err != nil {
		return fmt.Errorf("the standby snapshot is damaged: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.life, s.allowances, s.grantsSeen, s.resetEntry, s.runs = snap.LifeUnixMs, snap.Allowances, snap.GrantsSeen, snap.ResetEntry, snap.Runs
	s.queue = restoreQueue(snap.LastEntry, snap.Queue, snap.Ids)
	return nil
}
