package publisher

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// remote is the network as an ingest.Pipeline, so that a publisher cuts with the code that a gateway does.
type remote struct {
	sender    *pushclient.Sender
	streamKey string
}

func (r remote) Authorize(_ context.Context, request ingest.Request) (string, error) {
	if subtle.ConstantTimeCompare([]byte(ingest.AsIssued(r.sender.Channel(), request.StreamKey)), []byte(r.streamKey)) != 1 {
		return "", fmt.Errorf("%w: this is not the stream key that the publisher was given", ingest.ErrUnauthorized)
	}
	return r.sender.Channel(), nil
}

// A publisher takes no SRT. It learns of every refusal from Start, which also previews, and has no playlist to read.

func (remote) Passphrase(context.Context, string) (string, error) { return "", nil }

func (remote) Admit(context.Context, ingest.Start) (ends uint64, err error) { return 0, nil }

func (remote) ReadPlaylist(context.Context, string) (*playview.View, error) {
	return nil, errors.ErrUnsupported
}

func (r remote) LowLatency(string) bool { return r.sender.LowLatency() }

func (r remote) Start(ctx context.Context, s ingest.Start) (playview.Broadcast, error) {
	return r.sender.StartWith(ctx, s)
}

// Preview returns only a verdict on the stream. Any other failure would have a standby send its every segment, as to a gateway that is too old.
func (r remote) Preview(ctx context.Context, header *proof.Header, first []byte, end *proof.Source) error {
	if err := r.sender.Preview(ctx, header, first, end); errors.Is(err, ingest.ErrMalformed) {
		return err
	}
	return nil
}

// TracksOnAir implements ingest.TrackFinder.
func (r remote) TracksOnAir(ctx context.Context) (video, audio bool) {
	return r.sender.TracksOnAir(ctx)
}

func (r remote) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	return r.sender.Submit(ctx, s)
}

// KeepTerms implements ingest.Keeper.
func (r remote) KeepTerms(string) string { return r.sender.KeepTerms() }

// KeepSource implements ingest.Keeper.
func (r remote) KeepSource(ctx context.Context, s ingest.KeptSource) error {
	return r.sender.Keep(ctx, s)
}

// FailsOver implements ingest.Failover.
func (remote) FailsOver() {}

func (r remote) ReserveBacklog(ctx context.Context, _ ingest.Request, segments int) int {
	return r.sender.ReserveBacklog(ctx, segments)
}

func (r remote) End(ctx context.Context, _ string, broadcast uint64, next proof.Position) error {
	return r.sender.End(ctx, broadcast, next)
}
