package library

import (
	"context"
	"crypto/tls"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

// dialLimit is longer than a recorder can be silent before the ledger counts it as absent.
const dialLimit = 4 * time.Second

// CutOff reports whether this client cannot reach a channel's owner, though the ledger hears it all the while.
func (c *Client) CutOff(ctx context.Context, channel string) bool {
	before := c.owner(ctx, channel)
	if before == nil {
		return false
	}
	began := time.Now()
	dialing, cancel := context.WithTimeout(ctx, dialLimit)
	defer cancel()
	dialer := tls.Dialer{Config: c.Transport.TLSClientConfig}
	for again := true; again; again = pace.Sleep(dialing, retryAfter) {
		if conn, err := dialer.DialContext(dialing, "tcp", before.LinkAddress); err == nil {
			conn.Close()
			return false
		}
	}
	after := c.owner(ctx, channel)
	return after.GetName() == before.Name && after.PresentMs >= uint64(time.Since(began).Milliseconds())
}

// owner returns nil unless the ledger names one.
func (c *Client) owner(ctx context.Context, channel string) *pb.Recorder {
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	listed, _ := c.Ledger.ListRecorders(ctx, &pb.ListRecordersRequest{})
	if present := recording.Order(listed.GetRecorders(), channel); len(present) > 0 {
		return present[0]
	}
	return nil
}
