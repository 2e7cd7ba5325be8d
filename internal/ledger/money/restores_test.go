package money_test

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/changelog"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

var sagas = flag.Uint64("sagas", 60, "how many seeds of work and restores to play")

// A saga is a world that is restored now and then. Its three nodes keep real change logs.
type saga struct {
	*world
	files []string
	logs  []*changelog.Log
	// behind is a node that logs nothing for now, or -1.
	behind int
	// in and out are what staff's bank has seen, over all lives.
	in, out uint64
	// lives has each life's restored_unix_ms.
	lives map[int64]bool
}

// newSaga has what newWorld has, with less money, and account "beta".
func newSaga(t *testing.T) *saga {
	s := &saga{behind: -1, lives: map[int64]bool{0: true}}
	s.world = &world{TestingT: t, rules: shortRules(), random: rand.NewChaCha8([32]byte{1}), unixMs: 1_800_000_000_000}
	s.newDisks(t)
	s.m = s.machine()
	s.must(nil, s.rules)
	s.addAccount("acme", 3_000_000, 100_000)
	s.addAccount("beta", 200_000, 100_000)
	s.addOperator("op", "w0", "w1")
	s.must(gateway("g0"), start("g0"))
	return s
}

func (s *saga) sync() {
	for _, log := range s.logs {
		require.NoError(s, log.Sync())
	}
}

// newDisks gives the nodes empty change logs.
func (s *saga) newDisks(t *testing.T) {
	s.sync()
	s.files, s.logs = nil, nil
	for dir := t.TempDir(); len(s.logs) < 3; {
		path := filepath.Join(dir, fmt.Sprint(len(s.logs)))
		log, err := changelog.Open(path, proof.Key{})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, log.Close()) })
		s.files, s.logs = append(s.files, path), append(s.logs, log)
	}
}

func (s *saga) machine() *money.Machine {
	m := money.New()
	write := func(how func(*changelog.Log, *pb.Change), c *pb.Change) {
		for i, log := range s.logs {
			if i != s.behind {
				how(log, c)
			}
		}
	}
	m.Hook(money.Hooks{Redone: func(c *pb.Change) { write((*changelog.Log).Keep, c) }, Log: func(c *pb.Change) {
		s.in += c.GetFundAccount().GetDeposit() + c.GetFundAccount().GetReserve() + c.GetFundOperator().GetAmount()
		s.out += c.GetPayout().GetAmount()
		write((*changelog.Log).Append, c)
	}})
	return m
}

func (s *saga) restore(backup []byte) {
	s.m = s.machine()
	require.NoError(s, s.m.Restore(backup))
	s.m.Apply(money.RestoreCommand())
	s.unixMs += 1000
	s.advance(1)
	life := s.inspect().RestoredUnixMs
	require.False(s, s.lives[life], "two lives share a name")
	s.lives[life] = true
}

func (s *saga) redoSome(changes ...*pb.Change) *pb.RedoResponse {
	return s.must(admin, &pb.RedoRequest{Changes: changes}).(*pb.RedoResponse)
}

func (s *saga) plan(files ...string) *changelog.Plan {
	s.sync()
	plan, err := changelog.Read(proof.Key{}, s.redoSome(), files...)
	require.NoError(s, err)
	return plan
}

// redo does what the command does, and returns the refusals.
func (s *saga) redo(files ...string) (refused []string) {
	plan := s.plan(files...)
	require.Empty(s, plan.Missing)
	require.Empty(s, plan.Forked)
	for changes := range slices.Chunk(plan.Changes, money.MaxRedone) {
		for _, r := range s.redoSome(changes...).Refusals {
			refused = append(refused, r.Cause+": "+changelog.Line(changes[r.Index]))
		}
	}
	return refused
}

func (s *saga) release() { s.must(admin, &pb.ReleaseWithdrawalsRequest{}) }

// recover restores a backup by the guide.
func (s *saga) recover(backup []byte) {
	s.restore(backup)
	require.Empty(s, s.redo(s.files...))
	s.release()
}

// cashOut takes out all that anybody can, and requires the bank's books to balance.
func (s *saga) cashOut() {
	for _, w := range s.inspect().Workers {
		s.do(as(w.Operator), &pb.RetireWorkerRequest{Worker: w.Key})
	}
	s.advance(2 * s.rules.HoldRounds)
	all := s.inspect()
	for _, a := range all.Accounts {
		s.do(as(a.Name), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: a.Name, Deposit: a.Deposit, Reserve: a.Reserve})
	}
	for _, o := range all.Operators {
		s.do(as(o.Name), &pb.WithdrawEarningsRequest{RequestId: s.id(), Operator: o.Name, Amount: o.Balance})
	}
	s.advance(s.rules.UnlockRounds)
	require.Equal(s, s.in, s.out+all.Burnt, "what came in, against what left or was burnt")
}

// confirmed is all that a redo must bring back. A book that is still open counts as its account's money.
// Without money it is the settings alone.
func confirmed(t require.TestingT, m *money.Machine, withMoney bool) string {
	all, err := m.Inspect(&pb.InspectRequest{Channels: true})
	require.NoError(t, err)
	all = proto.CloneOf(all)
	for _, a := range all.Accounts {
		a.Deposit, a.Reserve, a.Escrow, a.Debt = a.Deposit+a.Reserve+a.Escrow-a.Debt, 0, 0, 0
		if proto.Size(a.Limits) == 0 {
			a.Limits = nil
		}
	}
	for _, w := range all.Workers {
		w.Probation, w.HeldUntil = 0, min(w.HeldUntil, 1)
	}
	for _, c := range all.Channels {
		if c.KeptUntil = min(c.KeptUntil, 1); proto.Size(c.Settings) == 0 {
			c.Settings = nil
		}
	}
	slices.SortFunc(all.Convictions, func(a, b *pb.Conviction) int { return bytes.Compare(a.Id, b.Id) })
	for _, c := range all.Convictions {
		c.Round, c.HeldUntil = 0, min(c.HeldUntil, 1)
	}
	if !withMoney {
		for i, a := range all.Accounts {
			all.Accounts[i] = &pb.Account{Name: a.Name, RateCap: a.RateCap, Suspended: a.Suspended, Limits: a.Limits, Withdrawn: a.Withdrawn}
		}
		for _, c := range all.Channels {
			c.Ends = 0
		}
		all.Operators, all.Workers, all.Convictions, all.Burnt = nil, nil, nil, 0
	}
	return prototext.Format(&pb.InspectResponse{
		Accounts: all.Accounts, Operators: all.Operators, Workers: all.Workers, Channels: all.Channels, Convictions: all.Convictions,
		Engines: all.Engines, Revoked: all.Revoked, Funded: all.Funded, Burnt: all.Burnt,
	})
}

// A chronicle plays a saga by the dice.
type chronicle struct {
	*saga
	dice    *rand.Rand
	books   []*ticket.Book
	backups [][]byte
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

// setting returns a command that is allowed while the ledger is paused.
func (c *chronicle) setting() (*moneyv1.Caller, proto.Message) {
	account, channel := pick(c.dice, "acme", "beta"), pick(c.dice, "news", "sport", "film")
	switch c.dice.IntN(7) {
	case 0:
		return admin, &pb.UpdateChannelRequest{RequestId: c.id(), Name: channel, Suspended: new(pick(c.dice, true, false))}
	case 1:
		return as(account), &pb.SetRateCapRequest{RequestId: c.id(), Account: account, RateCap: pick[uint32](c.dice, 100, 200)}
	case 2:
		return admin, &pb.UpdateAccountRequest{RequestId: c.id(), Account: account, Suspended: new(pick(c.dice, true, false))}
	case 3:
		return admin, &pb.FundAccountRequest{RequestId: c.id(), Account: account, Deposit: c.dice.Uint64N(50_000), Reserve: 100}
	case 4:
		return admin, &pb.Holder{Role: "admin", Name: "admin" + c.id()}
	case 5:
		return as("op"), &pb.RetireWorkerRequest{Worker: key(c.someWorker())}
	}
	return admin, &pb.UpdateChannelRequest{RequestId: c.id(), Name: channel, StreamKeyHash: key(c.id())}
}

func (c *chronicle) someWorker() string { return pick(c.dice, "w0", "w1", "w2", "w3") }

func (c *chronicle) work() {
	dice, worker := c.dice, c.someWorker()
	account, channel := pick(dice, "acme", "beta"), pick(dice, "news", "sport", "film")
	switch n := dice.IntN(26); {
	case n < 4:
		order := c.order(account, 20_000, 20_000)
		order.Draw, order.Rerun = order.Draw+dice.Uint64N(8), dice.IntN(3) == 0
		if book := c.buy("g0", order); book != nil {
			c.books = append(c.books, book)
			c.mark(pb.Book_CHARGE_CHARGED, stub(book, worker, 0, uint64(book.Prize)))
		}
	case n < 9 && len(c.books) > 0:
		switch book := pick(dice, c.books[max(len(c.books)-4, 0):]...); n {
		case 4:
			c.do(gateway("g0"), voids(book, 0, pick(dice, uint64(book.Prize), uint64(book.Prize)/2)))
		case 5:
			c.do(nil, claim(book, worker, 0, book.Prize))
		default:
			c.lodge(stub(book, worker, 0, uint64(book.Prize)))
		}
	case n < 13:
		c.unixMs += 1000
		c.advance(1 + dice.Uint64N(8))
	case n == 13:
		a := c.account(account)
		c.do(as(account), &pb.WithdrawFundsRequest{RequestId: c.id(), Account: account, Deposit: a.Deposit / pick[uint64](dice, 1, 5), Reserve: a.Reserve / 2})
	case n == 14:
		c.do(as("op"), &pb.WithdrawEarningsRequest{RequestId: c.id(), Operator: "op", Amount: c.operator("op").Balance})
	case n == 15:
		c.do(admin, &pb.FundOperatorRequest{RequestId: c.id(), Operator: "op", Amount: bond})
	case n == 16:
		c.do(as("op"), c.join("op", worker, pick[uint32](dice, 50, 100, 150)))
	case n == 17 && dice.IntN(2) == 0:
		c.do(nil, &pb.Conviction{Id: key(c.id()), Worker: key(worker)})
	case n == 18:
		if all := c.inspect().Convictions; len(all) > 0 {
			c.do(admin, &pb.OverturnRequest{Id: pick(dice, all...).Id})
		}
	case n == 19:
		c.do(as(account), &pb.Channel{Name: channel, Account: account, StreamKeyHash: key(c.id())})
	case n == 20:
		settings := &pb.ChannelSettings{MaxKbps: new(pick[uint32](dice, 0, 3000, 5000)), CheckPercent: new(pick[uint32](dice, 5, 100))}
		c.do(pick(dice, admin, as(account)), &pb.UpdateChannelRequest{RequestId: c.id(), Name: channel, Settings: settings, Delete: dice.IntN(3) == 0})
	case n == 21:
		engine := pick(dice, "a", "b", "c")
		c.do(admin, pick[proto.Message](dice, &pb.ApproveEngineRequest{RequestId: c.id(), Id: engine}, &pb.RetireEngineRequest{RequestId: c.id(), Id: engine}))
	case n == 22:
		c.behind = pick(dice, -1, 0, 1, 2)
	default:
		c.do(c.setting())
	}
}

// both makes a change in the paused ledger and in the one that was lost, if both would take it.
func (c *chronicle) both(lost *money.Machine) {
	cmd := command(c.setting())
	cmd.UnixMs = c.unixMs
	entry := money.Encode(cmd)
	for _, m := range []*money.Machine{c.m, lost} {
		if twinOf(c, m).Apply(entry).(money.Result).Err != nil {
			return
		}
	}
	c.m.Apply(entry)
	lost.Apply(entry)
}

// disaster restores any backup so far, and does all that staff may do before they get it right.
// With skipping, they also redo one node's log alone, past its gaps, before they find the others.
// One worker's convictions may then be redone out of order, so its bond may end elsewhere, but no money may be made.
func (c *chronicle) disaster(skipping bool) {
	lost := twinOf(c, c.m)
	c.restore(pick(c.dice, c.backups...))
	for range c.dice.IntN(8) {
		switch c.dice.IntN(7) {
		case 0:
			c.advance(pick[uint64](c.dice, 1, 10, 100))
		case 1:
			c.both(lost)
		case 2:
			c.backups = append(c.backups, c.m.Snapshot())
		case 3:
			c.restore(pick(c.dice, c.backups...))
		case 4: // Gateways and workers that were never stopped.
			c.do(gateway("g0"), &pb.BuyBooksRequest{Run: key("g0"), Orders: []*pb.BuyBooksRequest_Order{c.order("beta", 1000, 1000)}})
			for _, book := range c.books {
				c.do(nil, claim(book, "w0", 0, book.Prize))
			}
		default: // A redo that is cut short, and whose last call comes twice.
			files := c.files
			if skipping {
				files = []string{pick(c.dice, files...)}
			}
			changes := c.plan(files...).Changes
			for some := range slices.Chunk(changes[:c.dice.IntN(len(changes)+1)], 50) {
				c.redoSome(some...)
				c.redoSome(some...)
			}
		}
	}
	// A node that starts from a snapshot in the middle of all this must end like the others.
	c.twin = twinOf(c, c.m)
	for range 2 {
		refused := c.redo(c.files...)
		require.True(c, skipping || len(refused) == 0, refused)
		require.Equal(c, confirmed(c, lost, !skipping), confirmed(c, c.m, !skipping))
	}
	c.release()
	require.True(c, bytes.Equal(c.m.Snapshot(), c.twin.Snapshot()), "a restored node drifted")
	c.twin = nil
	for _, a := range c.inspect().Accounts {
		require.Zero(c, a.Debt)
	}
}

func TestRestoresAndRedosLoseNothingAndPayNothingTwice(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := range *sagas {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &chronicle{saga: newSaga(t), dice: rand.New(rand.NewPCG(seed, 0))}
			c.backups = append(c.backups, c.m.Snapshot())
			for range 400 {
				switch n := c.dice.IntN(100); {
				case n < 3:
					c.must(nil, &pb.BackupRequest{})
					c.backups = append(c.backups, c.m.Snapshot())
				case n < 5:
					c.disaster(seed%2 == 1)
				default:
					c.work()
				}
				require.LessOrEqual(t, c.out, c.in)
			}
			c.cashOut()
		})
	}
}

// Staff release ledgers that lack some changes, and every log turns up later. Any backup of what has lived on must then give the same ledger.
func TestARestoreLacksWhatAnEarlierReleaseWentOnWithout(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := range *sagas / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &chronicle{saga: newSaga(t), dice: rand.New(rand.NewPCG(seed, 1))}
			work := func() {
				c.must(nil, &pb.BackupRequest{})
				c.backups = append(c.backups, c.m.Snapshot())
				for range 40 {
					c.work()
				}
			}
			for range 1 + c.dice.IntN(3) {
				work()
				c.backups = c.backups[:1+c.dice.IntN(len(c.backups))]
				c.restore(c.backups[len(c.backups)-1])
				changes := c.plan(c.files...).Changes
				from := c.dice.IntN(len(changes) + 1) // The log has a hole, or is cut short.
				to := min(from+pick(c.dice, 1, 5, len(changes)), len(changes))
				for some := range slices.Chunk(slices.Delete(changes, from, to), money.MaxRedone) {
					c.redoSome(some...)
				}
				c.release()
			}
			work()
			want := confirmed(t, c.m, true)
			c.restore(pick(c.dice, c.backups...))
			for range 2 {
				require.Empty(t, c.redo(c.files...))
				require.Equal(t, want, confirmed(t, c.m, true))
			}
		})
	}
}

func twinOf(t require.TestingT, m *money.Machine) *money.Machine {
	twin := money.New()
	require.NoError(t, twin.Restore(m.Snapshot()))
	return twin
}
