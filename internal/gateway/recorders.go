package gateway

import (
	"context"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
)

const listRecordersLimit = 2 * time.Second

// mayBeRecorded is true of a channel for which the registry has no room.
func (g *gateway) mayBeRecorded(name string) bool {
	channel := g.Registry.Channel(name)
	return channel == nil || money.WasEverRecorded(channel.Settings)
}

// unfetched returns the age up to which recorders may need a segment.
func (g *gateway) unfetched(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, listRecordersLimit)
	defer cancel()
	listed, _ := g.ledger.Recorders().ListRecorders(ctx, new(v1.ListRecordersRequest)) // With no answer, all count as away.
	return recording.Unfetched(listed.GetRecorders())
}
