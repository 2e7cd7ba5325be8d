package status

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// An election takes less than electionTime.
const electionTime, quorumCheck = 2 * time.Second, 250 * time.Millisecond

var errNoQuorum = connect.NewError(connect.CodeUnavailable, errors.New("the ledger has no quorum: no node that answers knows of a leader"))

var errNoPlaylists = connect.NewError(connect.CodeUnavailable, errors.New("no ledger node serves all of the playlist groups"))

// MembersOf returns the nodes that a network file names.
func MembersOf(network *identity.Network) (members []*tombolav1.Member) {
	for _, address := range network.Nodes() {
		members = append(members, &tombolav1.Member{Address: address})
	}
	return members
}

// WithQuorum runs a read of the ledger, and gives it up once no node has known of a leader for longer than an election takes.
func WithQuorum(ctx context.Context, ledger *client.Client, members []*tombolav1.Member, read func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel(nil)
	watchdog := time.AfterFunc(electionTime, func() { cancel(errNoQuorum) })
	defer watchdog.Stop()
	for _, m := range members {
		asking.Go(func() {
			pace.Repeat(ctx, quorumCheck, func() {
				node, _ := ledger.Node(m.Address).GetNode(ctx, &tombolav1.GetNodeRequest{}) // Its absence says enough.
				if slices.ContainsFunc(node.GetGroups(), func(g *tombolav1.GetNodeResponse_Group) bool { return g.Id == 0 && g.Serving }) {
					watchdog.Reset(electionTime)
				}
			})
		})
	}
	err := read(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errNoQuorum) {
		return errNoQuorum
	}
	return err
}
