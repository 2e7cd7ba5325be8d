package money_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/restore"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

var sagas = flag.Uint64("sagas", 40, "how many seeds of work, losses and restores to play")

// A chronicle plays a saga by the dice. It keeps its own tree of every state that the ledger has had, and of where each entry was written.
type chronicle struct {
	*saga
	// changesAccess adds keys, owners, policies and namesakes to its work.
	changesAccess bool
	dice          *rand.Rand
	books         []*ticket.Book
	// steps is by hash. at is the ledger's present one.
	steps map[string]*step
	at    *step
	// sizes has each file's, as last seen. ruined has, for each file, the offsets of bytes that were changed.
	sizes  map[string]int64
	ruined map[string][]int64
	// kept has states for a node's old disk, or a backup that staff took.
	kept  [][]byte
	tally map[string]int
	// fundedAtFirst came before the first step.
	fundedAtFirst uint64
	// reachedChannels are those of the last replay's end.
	reachedChannels []*pb.Channel
}

// A step is an entry, and the state after it.
type step struct {
	parent *step
	count  uint64
	state  proof.Hash
	life   int64
	// accepted is set if the entry was a decision, with the owner that its account or operator had.
	accepted *moneyv1.Command
	owner    []byte
	// channel is the one that it created or changed, and replacedKey the stream key or the owner's key that it replaced.
	channel     *pb.Channel
	replacedKey []byte
	// carried has the steps that a restore has left out.
	carried []*step
	copies  []place
}

type place struct {
	path     string
	from, to int64
}

// lineage returns the steps that a state has, by replay or carried over.
func (s *step) lineage() map[*step]bool {
	all := map[*step]bool{}
	for ; s != nil; s = s.parent {
		all[s] = true
		for _, left := range s.carried {
			all[left] = true
		}
	}
	return all
}

func (c *chronicle) listen() {
	var next *step
	c.heard = func(follows *moneyv1.Mark, entry *moneyv1.Batch_Entry, after *moneyv1.Moment) {
		if next = c.steps[string(after.Mark.Hash)]; next == nil {
			next = &step{parent: c.steps[string(follows.GetHash())], count: after.Mark.Count, life: after.Life, owner: entry.Decision.GetOwner()}
		}
		if entry.Decision != nil {
			next.accepted = money.CommandOf(&moneyv1.Decision{Command: entry.Command})
		}
		c.steps[string(after.Mark.Hash)], c.at = next, next
	}
	streamKeys := map[string][]byte{}
	c.applied = func(_ []byte, result money.Result) {
		c.settle()
		if channel, ok := result.Reply.(*pb.Channel); ok {
			c.at.channel, c.at.replacedKey = channel, streamKeys[channel.Name]
		} else if len(c.at.accepted.GetUpdateAccount().GetNewOwner()) > 0 {
			former := result.Reply.(*pb.Account).FormerOwners
			c.at.replacedKey = former[len(former)-1].Key
		}
		c.m.EachAccess(func(channel *pb.Channel, _ uint64) { streamKeys[channel.Name] = channel.StreamKeyHash })
		c.at.state = proof.Sum(c.m.Snapshot())
		for _, path := range c.files(".entries") {
			if info, _ := c.fs.Stat(path); info.Size() > c.sizes[path] {
				c.at.copies = append(c.at.copies, place{path, c.sizes[path], info.Size()})
				c.sizes[path] = info.Size()
			}
		}
	}
}

// survives reports whether some folders have a whole copy of a step's entry.
func (c *chronicle) survives(s *step, folders []string) bool {
	return slices.ContainsFunc(s.copies, func(p place) bool {
		info, err := c.fs.Stat(p.path)
		return err == nil && info.Size() >= p.to && slices.Contains(folders, c.fs.PathDir(p.path)) &&
			!slices.ContainsFunc(c.ruined[p.path], func(at int64) bool { return p.from <= at && at < p.to })
	})
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

func (c *chronicle) setting() (*moneyv1.Caller, proto.Message) {
	account, channel := pick(c.dice, "acme", "beta"), pick(c.dice, "news", "sport", "film")
	switch c.dice.IntN(7) {
	case 0:
		return admin, &pb.UpdateChannelRequest{RequestId: c.id(), Name: channel, Suspended: new(pick(c.dice, true, false))}
	case 1:
		return c.ownerOf(account), &pb.SetRateCapRequest{RequestId: c.id(), Account: account, RateCap: pick[uint32](c.dice, 100, 200)}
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
	switch n := dice.IntN(28); {
	case n < 4:
		order := c.order(account, 20_000, 20_000)
		order.Draw, order.Rerun = order.Draw+dice.Uint64N(8), dice.IntN(3) == 0
		if c.m.Stats().Paused {
			c.refused(money.Early, gateway("g0"), &pb.BuyBooksRequest{Run: key("g0"), Orders: []*pb.BuyBooksRequest_Order{order}})
		} else if book := c.buy("g0", order); book != nil {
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
			c.registerTickets(stub(book, worker, 0, uint64(book.Prize)))
		}
	case n < 13:
		c.unixMs += 1000
		c.advance(1 + dice.Uint64N(8))
	case n == 13:
		a := c.account(account)
		c.do(c.ownerOf(account), &pb.WithdrawFundsRequest{RequestId: c.id(), Account: account, Deposit: a.Deposit / pick[uint64](dice, 1, 5), Reserve: a.Reserve / 2})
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
		c.do(c.ownerOf(account), &pb.Channel{Name: channel, Account: account, StreamKeyHash: key(c.id())})
	case n == 20:
		settings := &pb.ChannelSettings{MaxKbps: new(pick[uint32](dice, 0, 3000, 5000)), CheckPercent: new(pick[uint32](dice, 5, 100))}
		c.do(pick(dice, admin, c.ownerOf(account)), &pb.UpdateChannelRequest{RequestId: c.id(), Name: channel, Settings: settings, Delete: dice.IntN(3) == 0})
	case n == 21:
		engine := pick(dice, "a", "b", "c")
		c.do(admin, pick[proto.Message](dice, &pb.ApproveEngineRequest{RequestId: c.id(), Id: engine}, &pb.RetireEngineRequest{RequestId: c.id(), Id: engine}))
	case n == 22:
		c.down[dice.IntN(3)].Store(dice.IntN(3) > 0)
		c.noBackups.Store(dice.IntN(2) == 0)
	case n == 23: // Another branch may have given the name to somebody else.
		c.do(admin, &pb.CreateAccountRequest{Name: "late", Owner: key(c.id())})
		c.do(admin, &pb.FundAccountRequest{RequestId: c.id(), Account: "late", Deposit: 1000})
		c.do(c.ownerOf("late"), &pb.WithdrawFundsRequest{RequestId: pick(dice, "a", "b", "c"), Account: "late", Deposit: pick[uint64](dice, 10, 20)})
	case n == 24 && dice.IntN(3) == 0:
		c.unixMs += pick[int64](dice, 8, -8, 100, -100) * 3_600_000
	default:
		c.do(c.setting())
	}
}

// ruin deletes some files, cuts some short, and changes a byte in others.
func (c *chronicle) ruin() {
	paths := c.files("")
	for range pick(c.dice, 0, 0, 1, 3, 10) {
		path := pick(c.dice, paths...)
		file, err := c.fs.Open(path)
		if err != nil {
			continue
		}
		data, _ := io.ReadAll(file)
		require.NoError(c, errors.Join(file.Close(), c.fs.Remove(path)))
		if len(data) == 0 || c.dice.IntN(3) == 0 {
			continue
		}
		if at := c.dice.IntN(len(data)); c.dice.IntN(2) == 0 {
			data = data[:at]
		} else {
			data[at], c.ruined[path] = data[at]+1, append(c.ruined[path], int64(at))
		}
		file, err = c.fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(c, err)
		_, err = file.Write(data)
		require.NoError(c, errors.Join(err, file.Close()))
	}
}

// fork has the ledger go on from an earlier state: that of a node which was behind, or of a backup loaded without the archives.
func (c *chronicle) fork() {
	m := money.New()
	require.NoError(c, m.Restore(pick(c.dice, c.kept...)))
	c.run(m)
	if c.tally["forks"]++; c.dice.IntN(2) == 0 {
		c.load(c.backup())
		c.release()
	}
	c.advance(1)
}

// disaster loses the ledger, and restores it from what some nodes' archives have left.
func (c *chronicle) disaster() {
	c.stop()
	c.ruin()
	folders := slices.DeleteFunc(slices.Clone(c.folders), func(folder string) bool {
		names, _ := c.fs.List(folder)
		return len(names) == 0 || c.dice.IntN(4) == 0
	})
	out, reached, asked := c.replayAny(folders)
	if out == nil {
		c.tally["nothing to restore"]++
		c.load(c.backup())
		return
	}
	restored, known := &step{parent: reached, count: reached.count + 1}, reached.lineage()
	newest := reached.life
	for _, s := range c.steps {
		if c.survives(s, folders) {
			if newest = max(newest, s.life); !known[s] {
				restored.carried = append(restored.carried, s)
			}
		}
	}
	if len(restored.carried) > 0 {
		require.True(c, asked && !out.Whole, "entries were left out, and nobody was asked")
		c.tally["left something out"]++
	}
	c.tally["restores"]++
	m := c.moneyOf(out.Backup)
	restored.state, c.steps[string(m.History().Mark.Hash)] = proof.Sum(m.Snapshot()), restored
	c.loadOutcome(out)
	require.Greater(c, c.inspect().RestoredUnixMs, newest, "broadcast numbers go back")
	c.checkBans(restored.carried)
	c.checkMoney()
	c.checkReport(out, c.reachedChannels, restored.carried)
}

// replayAny chooses an end by the dice, if it is asked to. It requires the state there to be the one that the ledger had.
func (c *chronicle) replayAny(folders []string) (out *restore.Outcome, reached *step, asked bool) {
	request := restore.Request{FS: c.fs, Network: c.network, Paths: folders, Reached: func(m *money.Machine) {
		reached = c.steps[string(m.History().Mark.Hash)]
		require.NotNil(c, reached, "the ledger never had this hash")
		require.Equal(c, reached.state, proof.Sum(m.Snapshot()), "the ledger never had this state")
		c.reachedChannels = nil
		m.EachAccess(func(channel *pb.Channel, _ uint64) { c.reachedChannels = append(c.reachedChannels, channel) })
	}}
	out, err := restore.Run(request)
	if stopped, ok := errors.AsType[*restore.Stopped](err); ok {
		ends := slices.DeleteFunc(stopped.Ends, func(e restore.End) bool { return !e.Restorable })
		if len(ends) == 0 {
			return nil, nil, true
		}
		request.To, asked = pick(c.dice, ends...).Hash, true
		out, err = restore.Run(request)
	}
	require.NoError(c, err)
	return out, reached, asked
}

// checkBans requires whoever some left-out steps shut out to be so still.
func (c *chronicle) checkBans(carried []*step) {
	overturned := map[string]bool{}
	for s := range c.at.lineage() {
		overturned[string(s.accepted.GetOverturn().GetId())] = true
	}
	all := c.inspect()
	for _, s := range carried {
		if h := s.accepted.GetRevoke(); h != nil {
			require.True(c, c.m.Revoked(proof.RoleAdmin, h.Name))
		}
		verdict := s.accepted.GetConvict()
		// An overturn also pardons the evidence that came while its ban stood.
		pardoned := slices.ContainsFunc(all.Convictions, func(other *pb.Conviction) bool {
			return overturned[string(other.Id)] && bytes.Equal(other.Worker, verdict.GetWorker())
		})
		for _, w := range all.Workers {
			if bytes.Equal(w.Key, verdict.GetWorker()) && !pardoned {
				require.Equal(c, pb.Worker_STANDING_BANNED, w.Standing, "a ban was lifted")
				c.tally["bans carried"]++
			}
		}
	}
}

// checkMoney requires the ledger to have each withdrawal and funding of its lineage once, and all of its money.
func (c *chronicle) checkMoney() {
	type transfer struct {
		holder, id string
		amounts    [2]uint64
	}
	withdrawals := map[transfer]bool{}
	for s := range c.at.lineage() {
		if r := s.accepted.GetWithdrawFunds(); r != nil {
			withdrawals[transfer{r.Account + string(s.owner), r.RequestId, [2]uint64{r.Deposit, r.Reserve}}] = true
		} else if r := s.accepted.GetWithdrawEarnings(); r != nil {
			withdrawals[transfer{r.Operator + string(s.owner), r.RequestId, [2]uint64{r.Amount}}] = true
		} else if r := s.accepted.GetUpdateFund(); r != nil {
			withdrawals[transfer{"the fund", r.RequestId, [2]uint64{r.Withdraw}}] = true
		}
	}
	taken := map[string]uint64{}
	for w := range withdrawals {
		taken[w.holder] += w.amounts[0] + w.amounts[1]
	}
	var funded uint64
	for s := c.at; s != nil; s = s.parent {
		r := s.accepted.GetFundAccount()
		funded += r.GetDeposit() + r.GetReserve() + s.accepted.GetFundOperator().GetAmount() + s.accepted.GetUpdateFund().GetAdd()
	}
	all := c.inspect()
	for _, d := range c.m.Waiting() {
		taken["the fund"] -= money.CommandOf(d).GetUpdateFund().GetWithdraw()
	}
	require.Equal(c, taken["the fund"], all.Fund.Withdrawn, "the withdrawals from the fund")
	held := all.Burnt + all.Fund.Balance + all.Fund.Withdrawn
	for _, a := range all.Accounts {
		require.Equal(c, taken[a.Name+string(money.FirstOwner(a))], a.Withdrawn+a.Unlocking+a.Frozen, "the withdrawals of %s", a.Name)
		held += a.Deposit + a.Reserve + a.Escrow + a.Unlocking + a.Withdrawn
		c.tally["frozen"] += int(min(a.Frozen, 1))
	}
	for _, o := range all.Operators {
		require.Equal(c, taken[o.Name+string(o.Key)], o.Withdrawn+o.Unlocking+o.Frozen, "the withdrawals of %s", o.Name)
		held += o.Balance + o.Unlocking + o.Withdrawn
	}
	for _, w := range all.Workers {
		held += w.Bond
	}
	require.Equal(c, []uint64{all.Funded, all.Funded}, []uint64{held, funded + c.fundedAtFirst}, "money was made or lost")
}

func TestRestoresReachTheStateOfTheirHashAndPayNothingTwice(t *testing.T) { playChronicles(t, false) }

func TestWhatRestoresReportHoldsAndNobodyGetsBackIn(t *testing.T) { playChronicles(t, true) }

func playChronicles(t *testing.T, changesAccess bool) {
	tally := map[string]int{}
	for seed := range *sagas {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inSaga(t, func(s *saga) {
				c := &chronicle{saga: s, dice: rand.New(rand.NewPCG(seed, 0)), steps: map[string]*step{}, sizes: map[string]int64{}, ruined: map[string][]int64{}, tally: tally}
				c.changesAccess = changesAccess
				c.play()
			})
		})
	}
	for _, what := range slices.Sorted(maps.Keys(tally)) {
		t.Log(what, tally[what])
	}
}

func (c *chronicle) play() {
	c.newDisks()
	c.run(c.m)
	c.fundedAtFirst = c.inspect().Funded
	c.listen()
	c.advance(1)
	for c.kept = [][]byte{c.m.Snapshot()}; c.at.count < 300; c.checkMoney() {
		switch n := c.dice.IntN(100); {
		case n < 3:
			c.kept = append(c.kept, c.m.Snapshot())
		case n < 7:
			c.disaster()
		case n < 8:
			c.fork()
		case n < 10:
			c.leadership = c.dice.Uint64()
		case n < 20:
			c.release()
		case c.changesAccess && n < 65:
			c.changeAccess()
		default:
			c.work()
		}
		if c.serial > 1500 {
			break // The dice keep choosing early ends.
		}
	}
}
