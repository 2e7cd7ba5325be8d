package playlink

import (
	"context"
	"errors"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// Handshake binds a session to a connection. It fails with playview.ErrReplayed if another has shown that session.
func (c *Client) Handshake(ctx context.Context, channel string, session, connection uint64) error {
	_, err := c.call(ctx, &pb.Command{Channel: channel, Op: &pb.Command_Handshake{Handshake: &pb.Handshake{Session: session, Connection: connection}}})
	if errors.Is(err, playview.ErrInvalid) {
		return nil // Until version 7 is active, only a Start notes a session.
	}
	return err
}
