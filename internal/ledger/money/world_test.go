package money_test

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"strconv"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A world drives a machine as the service would. Everybody's key is the hash of their name.
type world struct {
	require.TestingT
	m      *money.Machine
	rules  *pb.Rules
	random *rand.ChaCha8
	serial uint64
	// unixMs dates its commands.
	unixMs     int64
	leadership uint64
	// version, if set, is that of its commands.
	version uint32
	// twin, if set, is given every command too.
	twin *money.Machine
	// applied, if set, hears of every command.
	applied func(entry []byte, result money.Result)
}

const (
	funds = 1_000_000_000
	// bond is at the default rate.
	bond = 400_000
)

var admin = &moneyv1.Caller{Key: key("admin"), Admin: true}

func key(name string) []byte { return new(proof.Sum([]byte(name)))[:] }

func as(name string) *moneyv1.Caller { return &moneyv1.Caller{Key: key(name)} }

func shortRules() *pb.Rules {
	rules := money.DefaultRules()
	rules.BookRounds, rules.ClaimRounds, rules.UnlockRounds, rules.ReceiptRounds = 10, 20, 15, 8
	rules.HoldRounds = 40 // Longer than the ledger keeps a seed.
	return rules
}

func emptyWorld(t require.TestingT, rules *pb.Rules) *world {
	w := &world{TestingT: t, m: money.New(), rules: rules, random: rand.NewChaCha8([32]byte{1})}
	w.must(nil, rules)
	return w
}

// newWorld has account "acme", gateway "g0", and operator "op" with workers "w0" and "w1".
func newWorld(t require.TestingT, rules *pb.Rules) *world {
	w := emptyWorld(t, rules)
	w.addAccount("acme", funds, 0)
	w.addOperator("op", "w0", "w1")
	w.addGateway("g0")
	return w
}

// addGateway starts one, whose first report says that no void will come late. A test's own reports begin at sequence 2.
func (w *world) addGateway(name string) {
	w.must(gateway(name), start(name))
	w.must(gateway(name), &pb.ReportRequest{Run: key(name), Sequence: 1})
}

func gateway(name string) *moneyv1.Caller {
	return &moneyv1.Caller{Key: key("gateway " + name), Gateway: name}
}

// start is for an incarnation with the gateway's own name, unless the test needs several.
func start(incarnation string) *pb.StartRunRequest {
	return &pb.StartRunRequest{Run: key(incarnation), LinkAddress: incarnation + ":1", Url: "http://" + incarnation}
}

// command wraps a change in whichever of the command's fields has its type.
func command(caller *moneyv1.Caller, change proto.Message) *moneyv1.Command {
	cmd := &moneyv1.Command{Caller: caller}
	fields := cmd.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.Message() == change.ProtoReflect().Descriptor() {
			cmd.ProtoReflect().Set(field, protoreflect.ValueOfMessage(change.ProtoReflect()))
			break
		}
	}
	return cmd
}

func (w *world) do(caller *moneyv1.Caller, change proto.Message) money.Result {
	cmd := command(caller, change)
	cmd.Version, cmd.UnixMs, cmd.Leadership = cmp.Or(w.version, version.Newest), w.unixMs, w.leadership
	entry := money.Encode(cmd)
	result := w.m.Apply(entry).(money.Result)
	if w.applied != nil {
		w.applied(entry, result)
	}
	if w.twin != nil {
		other := w.twin.Apply(entry).(money.Result)
		require.Equal(w, result.Err, other.Err)
		require.True(w, proto.Equal(result.Reply, other.Reply))
	}
	return result
}

func (w *world) must(caller *moneyv1.Caller, change proto.Message) proto.Message {
	result := w.do(caller, change)
	require.NoError(w, result.Err)
	return result.Reply
}

func (w *world) refused(reason money.Reason, caller *moneyv1.Caller, change proto.Message) {
	var refusal *money.Refusal
	require.ErrorAs(w, w.do(caller, change).Err, &refusal, "%v", change)
	require.Equal(w, reason, refusal.Reason, refusal.Text)
}

func (w *world) id() string {
	w.serial++
	return strconv.FormatUint(w.serial, 10)
}

func (w *world) round() uint64 { return w.m.Stats().Round }

// advance returns the seed of the last round.
func (w *world) advance(rounds uint64) (seed ticket.Seed) {
	for range rounds {
		_, _ = w.random.Read(seed[:])
		w.must(nil, &pb.Draw{Round: w.round() + 1, Seed: seed[:]})
	}
	return seed
}

func (w *world) addAccount(name string, deposit, reserve uint64) {
	w.must(admin, &pb.CreateAccountRequest{Name: name, Owner: key(name)})
	w.must(admin, &pb.FundAccountRequest{RequestId: w.id(), Account: name, Deposit: deposit, Reserve: reserve})
}

func (w *world) addOperator(name string, workers ...string) {
	w.must(admin, &pb.CreateOperatorRequest{Name: name, Key: key(name)})
	w.must(admin, &pb.FundOperatorRequest{RequestId: w.id(), Operator: name, Amount: 10 * bond})
	for _, worker := range workers {
		w.must(as(name), w.join(name, worker, 0))
	}
}

func (w *world) join(operator, worker string, rate uint32) *moneyv1.Join {
	request := &pb.JoinWorkerRequest{RequestId: w.id(), Operator: operator, Worker: key(worker), Rate: rate, Consent: []byte("checked")}
	return &moneyv1.Join{Request: request, Salt: w.random.Uint64()}
}

// order is for a book that is drawn in the next round.
func (w *world) order(account string, least, most uint64) *pb.BuyBooksRequest_Order {
	w.serial++
	id := binary.BigEndian.AppendUint64(make([]byte, 8), w.serial)
	return &pb.BuyBooksRequest_Order{Id: id, Account: account, Least: least, Most: most, Draw: w.round() + 1}
}

func (w *world) sale(name string, order *pb.BuyBooksRequest_Order) *pb.BuyBooksResponse_Sale {
	request := &pb.BuyBooksRequest{Run: key(name), Orders: []*pb.BuyBooksRequest_Order{order}}
	return w.must(gateway(name), request).(*pb.BuyBooksResponse).Sales[0]
}

// buy returns nil if the account cannot pay.
func (w *world) buy(name string, order *pb.BuyBooksRequest_Order) *ticket.Book {
	sale := w.sale(name, order)
	if sale.NoFunds {
		return nil
	}
	var book ticket.Book
	require.NoError(w, canon.Unmarshal(sale.Book, &book), sale.Refusal)
	return &book
}

func voids(book *ticket.Book, bounds ...uint64) *pb.ReportRequest {
	v := &pb.ReportRequest_Voids{Book: book.ID[:]}
	for i := 0; i < len(bounds); i += 2 {
		v.Slices = append(v.Slices, &pb.Slice{Offset: bounds[i], Size: bounds[i+1]})
	}
	return &pb.ReportRequest{Run: book.Gateway[:], Voids: []*pb.ReportRequest_Voids{v}}
}

func claim(book *ticket.Book, worker string, offset, size ticket.Amount) *moneyv1.Claim {
	t := &ticket.Ticket{Book: book.ID, Slice: ticket.Slice{Offset: offset, Size: size}, Worker: proof.Key(key(worker))}
	return money.Claim(t, book.Gateway)
}

// pay has an account pay a worker a prize, for a job that was listed.
func (w *world) pay(account, worker string, prize uint64) {
	book := w.buy("g0", w.order(account, prize, prize))
	w.advance(1)
	w.must(nil, claim(book, worker, 0, book.Prize))
	w.mark(pb.Book_CHARGE_CHARGED, stub(book, worker, 0, prize))
}

func (w *world) convict(worker string) *pb.Conviction {
	return w.must(nil, &pb.Conviction{Id: key(w.id()), Worker: key(worker)}).(*pb.Conviction)
}

// forfeit waits out the hold, and returns the newest conviction.
func (w *world) forfeit() *pb.Conviction {
	w.advance(w.rules.HoldRounds)
	all := w.inspect().Convictions
	return all[len(all)-1]
}

func (w *world) account(name string) *pb.Account {
	a, err := w.m.Account(admin, name)
	require.NoError(w, err)
	return a
}

func (w *world) operator(name string) *pb.Operator {
	o, err := w.m.Operator(admin, name)
	require.NoError(w, err)
	return o.Operator
}

func (w *world) poll(worker string, drawsFrom uint64) *pb.PollResponse {
	reply, err := w.m.Poll(proof.Key(key(worker)), false, &pb.PollRequest{DrawsFrom: drawsFrom})
	require.NoError(w, err)
	return reply
}

func (w *world) worker(name string) *pb.Worker { return w.poll(name, 0).Worker }

func (w *world) sync(version uint64) *pb.SyncResponse {
	reply, err := w.m.Sync(&pb.SyncRequest{Version: version})
	require.NoError(w, err)
	return reply
}

func (w *world) inspect() *pb.InspectResponse {
	all, err := w.m.Inspect(&pb.InspectRequest{Books: true, Channels: true})
	require.NoError(w, err)
	return all
}
