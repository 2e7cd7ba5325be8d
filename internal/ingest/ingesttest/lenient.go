// Package ingesttest helps tests stand in for a gateway.
package ingesttest

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// Lenient has all methods of an ingest.Gateway but Authorize, Start, Submit and End. It refuses no stream, and keeps no playlist.
type Lenient struct{}

// Passphrase knows none.
func (Lenient) Passphrase(context.Context, string) (string, error) { return "", nil }

// Admit admits all.
func (Lenient) Admit(context.Context, ingest.Start) (ends uint64, err error) { return 0, nil }

// Preview passes all.
func (Lenient) Preview(context.Context, *proof.Header, []byte, *proof.Source) error { return nil }

// ReadPlaylist finds none.
func (Lenient) ReadPlaylist(context.Context, string) (*playview.View, error) {
	return nil, playview.ErrUnknownChannel
}

// CheckRoom always has some.
func (Lenient) CheckRoom(*proof.Header) error { return nil }

// CheckOrder passes all.
func (Lenient) CheckOrder(context.Context, string, proof.Statement) error { return nil }

// ReportGap does nothing.
func (Lenient) ReportGap(context.Context, *ingest.Segment) {}

// OweGap holds nothing back.
func (Lenient) OweGap(string, time.Time) func() { return func() {} }

// ReportOverdue does nothing.
func (Lenient) ReportOverdue(*ingest.Segment) {}

// Grace asks for none.
func (Lenient) Grace() time.Duration { return 0 }

// InTouch never vouches for a wait.
func (Lenient) InTouch(string) bool { return false }

// AwaitListed says at once that the playlist has passed the position.
func (Lenient) AwaitListed(_ context.Context, _ string, position proof.Position) (*playview.View, error) {
	return &playview.View{First: position + 1}, nil
}

// FetchOutputs holds none.
func (Lenient) FetchOutputs(context.Context, string, proof.Position) ([]ingest.Output, error) {
	return nil, nil
}

// ClaimUploads has no playlist group to ask.
func (Lenient) ClaimUploads(context.Context, string, playlist.UploadClaim) (*playlist.Uploads, error) {
	return nil, ingest.ErrUnavailable
}

// LowLatency implements ingest.Pipeline.
func (Lenient) LowLatency(string) bool { return false }

// ReserveBacklog has no room, so a backlog goes one segment at a time.
func (Lenient) ReserveBacklog(context.Context, ingest.Request, int) int { return 0 }

// Welcome takes any channel back.
func (Lenient) Welcome(context.Context, string) error { return nil }
