package ledger_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/proof"
)

// A slowPath relays one connection, and can keep back what the client sends.
type slowPath struct {
	node    net.Conn
	holding atomic.Bool
	held    chan []byte
}

func (p *slowPath) Write(data []byte) (int, error) {
	if !p.holding.Load() {
		return p.node.Write(data)
	}
	p.held <- bytes.Clone(data)
	return len(data), nil
}

func (p *slowPath) relay(listener net.Listener) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	go io.Copy(p, conn) //nolint:errcheck // It ends with the connection.
	for buffer := make([]byte, 1<<16); err == nil; {
		var size int
		size, err = p.node.Read(buffer)
		_, _ = conn.Write(buffer[:size])
	}
}

// giveUp makes a call that reaches the leader only at deliver, which then waits for some rounds.
func (n *network) giveUp(call func(context.Context, *client.Client) error) (deliver func(wait uint64)) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	n.Cleanup(func() { listener.Close() })
	path := &slowPath{node: must(net.Dial("tcp", n.leader().Address)), held: make(chan []byte, 100)}
	n.Cleanup(func() { path.node.Close() })
	go path.relay(listener)
	distant := *n.public
	distant.Ledgers = []string{listener.Addr().String()}
	caller := client.New(&distant, n.admin.Identity)
	n.Cleanup(caller.Close)
	must(caller.Node(distant.Ledgers[0]).GetNode(n.ctx, &pb.GetNodeRequest{}))

	// The whole call is on its way when its caller gives up, and the news of that is lost.
	path.holding.Store(true)
	ctx, giveUp := context.WithCancel(n.ctx)
	failed := make(chan error)
	go func() { failed <- call(ctx, caller) }()
	sent := <-path.held
	rounds := func(count uint64) {
		last := n.round() + count
		n.until(func() bool { return n.round() >= last })
	}
	for rounds(5); len(path.held) > 0; {
		sent = append(sent, <-path.held...)
	}
	giveUp()
	require.Error(n, <-failed)
	return func(wait uint64) {
		must(path.node.Write(sent))
		rounds(wait)
	}
}

func TestACallThatWasGivenUpDoesNotUndoLaterChanges(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	rotate := func(ctx context.Context, by *client.Client, key string) error {
		return second(by.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: "news", StreamKeyHash: bytesOf(proof.Sum([]byte(key)))}))
	}
	deliver := n.giveUp(func(ctx context.Context, by *client.Client) error { return rotate(ctx, by, "never shown") })
	require.NoError(t, rotate(n.ctx, n.admin.Client, "shown"))
	deliver(10)
	require.Equal(t, bytesOf(proof.Sum([]byte("shown"))), must(n.admin.Inspect(n.ctx, &pb.InspectRequest{Channels: true})).Channels[0].StreamKeyHash)
}

func TestAChangeOfMembersThatWasGivenUpDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	fresh := n.newMember("fresh")
	n.launch(fresh)
	n.until(func() bool { return code(n.admin.Node(fresh.Address).GetNode(n.ctx, &pb.GetNodeRequest{})) == 0 })
	add := func(ctx context.Context, by *client.Client) error {
		return second(by.AddMember(ctx, &pb.Member{Name: fresh.Name, Address: fresh.Address}))
	}
	remove := func(ctx context.Context, by *client.Client) error {
		return second(by.RemoveMember(ctx, &pb.RemoveMemberRequest{Name: fresh.Name}))
	}
	membersAfter := func(late, confirmed func(context.Context, *client.Client) error) int {
		deliver := n.giveUp(late)
		require.NoError(t, confirmed(n.ctx, n.admin.Client))
		deliver(40)
		return len(must(n.admin.ListMembers(n.ctx, &pb.ListMembersRequest{})).Members)
	}
	require.Equal(t, []int{3, 4}, []int{membersAfter(add, remove), membersAfter(remove, add)})
}

func TestAnOwnerCannotKeepStaffFromNamingARecordsVersion(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	// Staff are far away, so the owner gets a call in between any two of theirs.
	between := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		seen := "0"
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set(client.VersionHeader, seen)
			response, err := next(ctx, request)
			if refusal, ok := errors.AsType[*connect.Error](err); ok {
				seen = cmp.Or(refusal.Meta().Get(client.VersionHeader), seen)
				_, _ = n.owner.Node(n.leader().Address).UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: "news", End: true})
			}
			return response, err
		}
	})
	transport := &http.Transport{TLSClientConfig: n.admin.ClientTLS(n.public.Key, proof.RoleLedger, "h2"), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	staff := func() error {
		far := tombolav1connect.NewLedgerServiceClient(&http.Client{Transport: transport}, "https://"+n.leader().Address, connect.WithInterceptors(between))
		suspend := &pb.UpdateChannelRequest{RequestId: "far", Name: "news", Suspended: new(true)}
		_, _ = far.UpdateChannel(n.ctx, suspend) // It learns the version.
		return second(far.UpdateChannel(n.ctx, suspend))
	}
	for tries := 1; staff() != nil; tries++ { // An election or a stall can cost a try.
		require.Less(t, tries, 20)
	}
	must(n.owner.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", End: true}))
}
