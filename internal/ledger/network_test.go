package ledger_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// hangTimeout ends a test that waits in vain. It is no speed target.
const hangTimeout = 5 * time.Minute

// A party is a key and its client.
type party struct {
	*identity.Identity
	*client.Client
}

// A network is three real ledger nodes in this process, with account "acme", operator "op",
// its worker, a gateway with an incarnation, and a referee.
// A test that floods one with calls is not parallel, since it would cause elections in the networks of the others.
type network struct {
	testing.TB
	ctx     context.Context
	dir     string
	secret  *identity.Identity
	public  *identity.Network
	members []raft.Member
	stops   map[string]func()
	// health holds each node's check, by name.
	health sync.Map
	// skew holds the time.Duration by which a node's clock is wrong, by name.
	skew sync.Map

	admin, owner, operator, worker, gateway, referee party
	incarnation                                      *proof.Signer
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func bytesOf[T ~[32]byte](array T) []byte { return array[:] }

func newNetwork(t testing.TB) *network {
	tier.System(t)
	n := layOut(t)
	n.start(n.members...)
	n.populate()
	return n
}

// layOut writes a network's files.
func layOut(t testing.TB) *network { return layOutWith(t, func(*pb.Rules) {}) }

func layOutWith(t testing.TB, adjust func(*pb.Rules)) *network {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	n := &network{TB: t, ctx: ctx, dir: t.TempDir(), secret: identity.New(), stops: map[string]func(){}, incarnation: proof.NewSigner()}
	n.public = &identity.Network{Key: n.secret.Key(), PlaylistGroups: 1, Engine: "builtin"}
	for i := range 3 {
		n.members = append(n.members, n.newMember(fmt.Sprint("ledger-", i)))
		n.public.Ledgers = append(n.public.Ledgers, n.members[i].Address)
	}
	require.NoError(t, n.public.Save(n.path("network.json")))
	require.NoError(t, n.secret.Save(n.path("network.key")))
	rules := money.DefaultRules()
	rules.RoundMs = 50
	adjust(rules)
	for _, m := range n.members {
		require.NoError(t, ledger.Create(n.path(m.Name), m.Name, n.members, n.public, rules))
	}
	return n
}

func (n *network) populate() {
	ctx := n.ctx
	n.admin, n.gateway, n.referee = n.party(proof.RoleAdmin), n.party(proof.RoleGateway), n.party(proof.RoleReferee)
	n.owner, n.operator, n.worker = n.party(proof.RoleNone), n.party(proof.RoleNone), n.party(proof.RoleNone)
	must(n.admin.CreateAccount(ctx, &pb.CreateAccountRequest{Name: "acme", Owner: bytesOf(n.owner.Key())}))
	must(n.admin.FundAccount(ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 1_000_000}))
	must(n.admin.CreateOperator(ctx, &pb.CreateOperatorRequest{Name: "op", Key: bytesOf(n.operator.Key())}))
	must(n.admin.FundOperator(ctx, &pb.FundOperatorRequest{Operator: "op", Amount: 1_000_000}))
	must(n.operator.JoinWorker(ctx, &pb.JoinWorkerRequest{
		Operator: "op", Worker: bytesOf(n.worker.Key()), Consent: money.Consent(n.public.Key, n.worker.Signer, "op"),
	}))
	started := must(n.gateway.StartRun(ctx, &pb.StartRunRequest{Run: bytesOf(n.incarnation.Key()), LinkAddress: "gateway.invalid:1", Url: "http://gateway.invalid"}))
	must(n.gateway.Report(ctx, &pb.ReportRequest{Run: bytesOf(n.incarnation.Key()), Sequence: 1})) // No void will come late.
	var certificate proof.Certificate
	n.signed(started.Certificate, &certificate)
	require.Equal(n, proof.Certificate{Role: proof.RoleRun, Key: n.incarnation.Key(), Name: "gateway", Expires: certificate.Expires, Signed: certificate.Signed}, certificate)
}

func (n *network) path(name string) string { return filepath.Join(n.dir, name) }

func (n *network) newMember(name string) raft.Member {
	require.NoError(n, identity.Issue(n.secret.Signer, proof.RoleLedger, name).Save(n.path(name+".key")))
	return raft.Member{Name: name, Address: must(cluster.FreeAddress())}
}

func (n *network) config(m raft.Member) ledger.Config {
	return ledger.Config{
		Network: n.path("network.json"), NetworkKey: n.path("network.key"),
		Key: n.path(m.Name + ".key"), Dir: n.path(m.Name), Listen: m.Address, ArchiveBackups: 2,
	}
}

// launch returns a channel that is closed when the node is ready.
func (n *network) launch(m raft.Member) <-chan struct{} {
	ctx, cancel := context.WithCancel(context.Background())
	ready, cfg := make(chan struct{}), n.config(m)
	cfg.Ready = func() { close(ready) }
	cfg.Health = func(check func() error) { n.health.Store(m.Name, check) }
	cfg.Wall = func() time.Time {
		skew, _ := n.skew.LoadOrStore(m.Name, time.Duration(0))
		return time.Now().Add(skew.(time.Duration))
	}
	var running sync.WaitGroup
	running.Go(func() {
		if err := ledger.Run(ctx, cfg); err != nil {
			n.Errorf("%s: %v", m.Name, err)
		}
	})
	n.stops[m.Name] = func() { cancel(); running.Wait() }
	n.Cleanup(n.stops[m.Name])
	return ready
}

func (n *network) start(members ...raft.Member) {
	var all []<-chan struct{}
	for _, m := range members {
		all = append(all, n.launch(m))
	}
	n.await(all...)
}

func (n *network) await(all ...<-chan struct{}) {
	for _, ready := range all {
		select {
		case <-ready:
		case <-n.ctx.Done():
			n.Fatal("a node never became ready")
		}
	}
}

func (n *network) party(role proof.Role) party {
	id := identity.New()
	if role != proof.RoleNone {
		id = identity.Issue(n.secret.Signer, role, role.String())
	}
	p := party{id, client.New(n.public, id)}
	p.LedgerServiceClient = callsAgain{p.LedgerServiceClient}
	n.Cleanup(p.Close)
	return p
}

func (n *network) until(condition func() bool) {
	for !condition() {
		require.NoError(n, n.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
}

func (n *network) leader() (leader raft.Member) {
	n.until(func() bool {
		for _, leader = range n.members {
			if node, err := n.admin.Node(leader.Address).GetNode(n.ctx, &pb.GetNodeRequest{}); err == nil && node.Groups[0].Leading {
				return true
			}
		}
		return false
	})
	return leader
}

// signed decodes a statement of the network's.
func (n *network) signed(data []byte, statement proof.Statement) {
	require.NoError(n, canon.Unmarshal(data, statement))
	require.True(n, n.public.Key.Signs(n.public.Key, statement))
}

func (n *network) round() uint64 { return must(n.gateway.Sync(n.ctx, &pb.SyncRequest{})).Round }

// winner returns the worker's ticket for the whole of a book that has been drawn.
func (n *network) winner(prize uint64) *ticket.Ticket {
	var sale *pb.BuyBooksResponse_Sale
	n.until(func() bool { // On a busy machine, the chosen round can pass before the order arrives.
		order := &pb.BuyBooksRequest_Order{Id: []byte(rand.Text()[:16]), Account: "acme", Least: prize, Most: prize, Draw: n.round() + 4}
		sale = must(n.gateway.BuyBooks(n.ctx, &pb.BuyBooksRequest{Run: bytesOf(n.incarnation.Key()), Orders: []*pb.BuyBooksRequest_Order{order}})).Sales[0]
		return sale.Refusal == ""
	})
	var book ticket.Book
	n.signed(sale.Book, &book)
	require.Equal(n, n.incarnation.Key(), book.Gateway)
	n.until(func() bool { return n.round() >= uint64(book.Draw) })
	t := &ticket.Ticket{Book: book.ID, Slice: ticket.Slice{Size: book.Prize}, Worker: n.worker.Key()}
	n.incarnation.Sign(n.public.Key, t)
	return t
}

func (n *network) redeem(by party, t *ticket.Ticket) (*pb.Payment, error) {
	return by.Redeem(n.ctx, &pb.RedeemRequest{Ticket: canon.Marshal(t)})
}

func (n *network) account() *pb.Account {
	return must(n.owner.GetAccount(n.ctx, &pb.GetAccountRequest{Account: "acme"}))
}

// code returns the code of a call's error, or 0.
func code[T any](_ T, err error) connect.Code {
	if err == nil {
		return 0
	}
	return connect.CodeOf(err)
}
