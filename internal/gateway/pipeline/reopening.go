package pipeline

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// A broadcast that silence has closed resumes with its next segment. An encoder has lost its connection by then, but a push needs none.

// reopeningCheckEvery is too short for a playlist to close after a segment that was let in.
const reopeningCheckEvery = playview.Silence / 2

// A reopeningCheck is the last look at whether a publisher may go on.
type reopeningCheck struct {
	at      time.Time
	refusal error
}

// approveReopening asks the auth webhook before a pushed segment opens a closed playlist.
func (p *Pipeline) approveReopening(ctx context.Context, in *ingest.Segment, account string) error {
	known := p.state(in.Header.Channel).ladder.Load()
	if p.Auth.URL == "" || in.Delegated || known == nil || known.broadcast != in.Header.Broadcast {
		return nil
	}
	if last := known.reopening.Load(); last != nil && time.Since(last.at) < reopeningCheckEvery {
		return last.refusal
	}
	check, channel := &reopeningCheck{at: time.Now()}, in.Header.Channel
	view, err := p.Playlists.Read(ctx, channel, nil)
	if err != nil {
		return passing(err)
	}
	if view.Ended {
		if in.Header.Position < view.Next() {
			return nil // A repeat gets its first answer.
		}
		start := ingest.Start{Request: in.Encoder, Channel: channel}
		start.Ends = p.Registry.Ends(channel)
		check.refusal = p.askAuthWebhook(ctx, start, account)
	}
	if check.refusal == nil || errors.Is(check.refusal, ingest.ErrUnauthorized) {
		known.reopening.Store(check)
	}
	return check.refusal
}
