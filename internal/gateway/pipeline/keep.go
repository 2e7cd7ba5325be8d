package pipeline

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/keptsources"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A kept source costs its sender no ticket. So a channel may have no more kept than it could broadcast: keptMsPerSecond, after a backlog of keptBurstMs.
	keptMsPerSecond, keptBurstMs = 1100, 300_000
	// A shorter one counts as leastKeptMs.
	leastKeptMs = 250
	// keptChannels is how many channels' speeds are remembered.
	keptChannels = 1 << 14
)

// A SourceKeeper is a gateway's ingest.Keeper. It goes by its copy of the ledger however old that is, since the recorders check the terms again.
type SourceKeeper struct {
	pipeline  *Pipeline
	recorders *keptsources.Client
	speeds    *lru.Cache[string, *rate.Limiter]
}

// NewSourceKeeper returns one that checks and signs sources as the pipeline does.
func NewSourceKeeper(p *Pipeline, recorders *keptsources.Client) *SourceKeeper {
	speeds, _ := lru.New[string, *rate.Limiter](keptChannels) // Only a size of 0 is refused.
	return &SourceKeeper{p, recorders, speeds}
}

// KeepTerms implements ingest.Keeper.
func (k *SourceKeeper) KeepTerms(name string) string {
	channel := k.pipeline.Registry.Channel(name)
	if channel == nil || !channel.Settings.GetRecording().GetAutomatic() || !k.recorders.HasKeepers() {
		return ""
	}
	terms := k.pipeline.Registry.SenderTerms(channel).Hash()
	return hex.EncodeToString(terms[:])
}

// KeepSource implements ingest.Keeper. Its caller has checked the stream key.
func (k *SourceKeeper) KeepSource(ctx context.Context, kept ingest.KeptSource) error {
	header, err := k.describe(kept)
	if err != nil {
		return err
	}
	if k.pipeline.Store.OwnLinkIsFull() { // Its two copies would make more gaps.
		return fmt.Errorf("%w: its link is full", ingest.ErrUnavailable)
	}
	speed, cost := k.speedOf(header.Channel.Name), int(max(kept.Source.DurationMs, leastKeptMs))
	if speed.Tokens() < float64(cost) {
		return fmt.Errorf("%w: sources are kept no faster than real time", ingest.ErrTooFast)
	}
	now := time.Now()
	charged := speed.ReserveN(now, cost)
	switch err := k.recorders.Keep(ctx, header, kept.Data); {
	case errors.Is(err, keptsources.ErrNoRoom):
		return fmt.Errorf("%w: %w", ingest.ErrTooLarge, err)
	case err != nil:
		charged.CancelAt(now)
		slog.Debug("no recorder took a source", "channel", header.Channel.Name, "error", err) // It may name their addresses.
		return fmt.Errorf("%w: no recorder took the source", ingest.ErrUnavailable)
	}
	return nil
}

func (k *SourceKeeper) speedOf(channel string) *rate.Limiter {
	fresh := rate.NewLimiter(keptMsPerSecond, keptBurstMs)
	known, _, _ := k.speeds.PeekOrAdd(channel, fresh)
	return cmp.Or(known, fresh)
}

// describe binds a source to its broadcaster, as for a segment that is to be listed.
func (k *SourceKeeper) describe(kept ingest.KeptSource) (*keptsources.Header, error) {
	p, name := k.pipeline, kept.Encoder.Channel
	channel, err := p.channel(name, kept.Delegated)
	if err != nil {
		return nil, err
	}
	terms, _ := hex.DecodeString(kept.Terms)
	switch {
	case kept.Source.Channel != name:
		return nil, fmt.Errorf("%w: the stream key is not for channel %q", ingest.ErrUnauthorized, kept.Source.Channel)
	case !money.WasEverRecorded(channel.Settings):
		return nil, fmt.Errorf("%w: channel %q is not recorded", ingest.ErrUnauthorized, name)
	case len(terms) != len(proof.Hash{}) || kept.Source.Time == 0:
		return nil, fmt.Errorf("%w request: it needs a source of version 2, and the %s of an earlier reply", ingest.ErrMalformed, push.HeaderKeep)
	}
	statement, err := k.statement(channel, kept)
	return &keptsources.Header{
		Channel: recording.Channel{Account: channel.Account, Name: name, CreationID: channel.CreationID},
		Terms:   proof.Hash(terms), Statement: statement, Bytes: uint32(len(kept.Data)),
	}, err
}

func (k *SourceKeeper) statement(channel *registry.Channel, kept ingest.KeptSource) (proof.KeptSource, error) {
	p := k.pipeline
	whole := segment.Whole(kept.Data, segment.Trailer{Source: kept.Source})
	in := &ingest.Segment{Header: kept.Source.Header(), Stream: whole, Delegated: kept.Delegated}
	checked, err := p.checkSource(channel, in, whole.Snapshot(), new(reading))
	if err != nil {
		return proof.KeptSource{}, err
	}
	statement := proof.KeptSource{Channel: channel.Certificate, Source: checked.Source, Gateway: *p.certificate()}
	if kept.Delegated {
		statement.Delegation = channel.Delegation
	}
	return statement, nil
}
