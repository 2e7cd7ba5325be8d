package manage

import (
	"context"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
)

// ImportChannel is NewChannelFor with a stream key from another service. The client must be the admin's.
func (c Client) ImportChannel(ctx context.Context, owner Client, request *pb.CreateChannelRequest, publisherOnly bool, key Secret) (Channel, error) {
	if err := ingest.CheckImportedKey(request.Name, string(key)); err != nil {
		return Channel{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	request.ImportedKeyHash = new(ingest.ImportedKeyHash(string(key)))[:]
	record, _, err := c.create(ctx, owner, request, publisherOnly)
	if err != nil {
		return Channel{}, err
	}
	return c.changed(ctx, record, string(key)), nil
}
