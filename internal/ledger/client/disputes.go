package client

import (
	"context"
	"net/http"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

// Nodes returns the addresses that the network file now names for the client's cell.
func (c *Client) Nodes() []string { return c.cellNodes.network.Nodes() }

// smallEvidenceBytes holds up no other call for long.
const smallEvidenceBytes = 64 << 10

// DisputeStores returns a maker of clients of a node's dispute store, for a key with a role.
// Large evidence has connections of its own, so that no other call waits behind it.
func (c *Client) DisputeStores() func(address string) tombolav1connect.DocketServiceClient {
	apart := c.cellNodes.transport.Clone()
	return func(address string) tombolav1connect.DocketServiceClient {
		return smallOnCallLink{disputeStoreAt(apart, address), disputeStoreAt(c.cellNodes.caller, address)}
	}
}

// smallOnCallLink spares the ledger a handshake with each gateway that a cheat has served, just when bans are urgent. The call link is open already.
type smallOnCallLink struct {
	tombolav1connect.DocketServiceClient
	small tombolav1connect.DocketServiceClient
}

func (s smallOnCallLink) ListDisputes(ctx context.Context, r *pb.ListDisputesRequest) (*pb.ListDisputesResponse, error) {
	return s.small.ListDisputes(ctx, r)
}

func (s smallOnCallLink) OfferEvidence(ctx context.Context, r *pb.OfferEvidenceRequest) (*pb.OfferEvidenceResponse, error) {
	return s.small.OfferEvidence(ctx, r)
}

func (s smallOnCallLink) FileDispute(ctx context.Context, d *pb.Dispute) (*pb.FileDisputeResponse, error) {
	if proto.Size(d) <= smallEvidenceBytes {
		return s.small.FileDispute(ctx, d)
	}
	return s.DocketServiceClient.FileDispute(ctx, d)
}

func disputeStoreAt(via http.RoundTripper, address string) tombolav1connect.DocketServiceClient {
	return tombolav1connect.NewDocketServiceClient(&http.Client{Transport: via}, "https://"+address, options()...)
}
