package client

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

// Library returns a client of that service, which retries at one node after another. Keep it, since it remembers which answers.
func (c *Client) Library() tombolav1connect.LibraryServiceClient {
	at := func(nodes *Client) tombolav1connect.LibraryServiceClient {
		router := newRouter(nodes.transport, nodes.network.Nodes)
		router.cell = nodes.network.Cell()
		return tombolav1connect.NewLibraryServiceClient(router, "https://ledger", options()...)
	}
	return library{at(c), at(c.cellNodes)}
}

// A library sends the cell the calls that playlist groups answer, and the money group the rest.
type library struct {
	tombolav1connect.LibraryServiceClient
	cell tombolav1connect.LibraryServiceClient
}

func (l library) AnnounceRecording(ctx context.Context, r *pb.AnnounceRecordingRequest) (*pb.AnnounceRecordingResponse, error) {
	return l.cell.AnnounceRecording(ctx, r)
}

func (l library) ConfirmWithdrawal(ctx context.Context, r *pb.ConfirmWithdrawalRequest) (*pb.ConfirmWithdrawalResponse, error) {
	return l.cell.ConfirmWithdrawal(ctx, r)
}
