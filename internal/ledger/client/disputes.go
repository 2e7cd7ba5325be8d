package client

import (
	"context"
	"net/http"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

// Nodes returns the addresses that the network file now names for the client's cell.
func (c *Client) Nodes() []string { return c.cellNodes.network.Nodes() }

// DisputeStores returns a maker of clients of a node's dispute store, for a key with a role.
// Their connections are their own, so that no other call waits behind evidence.
func (c *Client) DisputeStores() func(address string) tombolav1connect.DocketServiceClient {
	apart := &Client{transport: c.cellNodes.transport.Clone()}
	return func(address string) tombolav1connect.DocketServiceClient {
		return polled{apart.disputeStore(address), tombolav1connect.NewDocketServiceClient(&http.Client{Transport: c.cellNodes.caller}, "https://"+address, options()...)}
	}
}

// polled makes its lists, which are many and small, on the call link.
type polled struct {
	tombolav1connect.DocketServiceClient
	lists tombolav1connect.DocketServiceClient
}

func (p polled) ListDisputes(ctx context.Context, r *pb.ListDisputesRequest) (*pb.ListDisputesResponse, error) {
	return p.lists.ListDisputes(ctx, r)
}

func (c *Client) disputeStore(address string) tombolav1connect.DocketServiceClient {
	return tombolav1connect.NewDocketServiceClient(&http.Client{Transport: c.transport}, "https://"+address, options()...)
}
