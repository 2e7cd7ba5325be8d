package pipeline

import (
	"cmp"
	"context"
	"crypto/subtle"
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
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A kept source costs its sender no ticket. So a channel may have no more kept than it could broadcast: keptMsPerSecond, after a backlog of keptBurstMs.
	keptMsPerSecond, keptBurstMs = 1100, 300_000
	// A shorter one counts as leastKeptMs.
	leastKeptMs = 250
	// An honest sender has long given up a source that is as old as oldestKept.
	oldestKept = 2 * ingest.KeepFor
	// keptChannels is how many channels' speeds are remembered.
	keptChannels = 1 << 14
)

// A SourceKeeper is a gateway's ingest.Keeper. It goes by its copy of the ledger however old that is, since the recorders apply the orders.
type SourceKeeper struct {
	pipeline  *Pipeline
	ledger    LedgerView
	recorders *keptsources.Client
	speeds    *lru.Cache[string, *rate.Limiter]
}

// A LedgerView is what a gateway knows of the ledger through any outage.
type LedgerView interface {
	Date() time.Time
	ActiveVersion() uint32
}

// NewSourceKeeper returns one that checks and signs sources as the pipeline does.
func NewSourceKeeper(p *Pipeline, ledger LedgerView, recorders *keptsources.Client) *SourceKeeper {
	speeds, _ := lru.New[string, *rate.Limiter](keptChannels) // Only a size of 0 is refused.
	return &SourceKeeper{p, ledger, recorders, speeds}
}

// datesSources is false while the ledger does not date its orders.
func (k *SourceKeeper) datesSources() bool { return k.ledger.ActiveVersion() >= version.V9 }

func (k *SourceKeeper) isDated(kept *ingest.KeptSource) bool {
	return k.datesSources() && !kept.Undated
}

// KeepTerms implements ingest.Keeper.
func (k *SourceKeeper) KeepTerms(name string) string {
	switch channel := k.pipeline.Registry.Channel(name); {
	case channel == nil:
		return ingest.UnknownTerms
	case !money.IsRecorded(channel.Settings):
		return ""
	default:
		orders := k.pipeline.Registry.SenderTerms(channel).Hash()
		if !k.datesSources() {
			return hex.EncodeToString(orders[:])
		}
		return termsOfKey(channel.StreamKeyHash[:]) + hex.EncodeToString(orders[:])
	}
}

// splitTerms returns the part that names a stream key, and the part that each order changes. Version 8 has only the second.
func splitTerms(terms string) (ofKey, ofOrders string) {
	at := max(len(terms)-hex.EncodedLen(len(proof.Hash{})), 0)
	return terms[:at], terms[at:]
}

// termsOfKey are shown only to senders that have the key, in any of its forms. So they prove that once it has been replaced.
func termsOfKey(streamKeyHash []byte) string {
	sum := proof.Sum(append([]byte("tombola/keep-terms/1\x00"), streamKeyHash...))
	return hex.EncodeToString(sum[:])
}

// WasSender implements ingest.FormerSenders.
func (k *SourceKeeper) WasSender(kept *ingest.KeptSource) bool {
	name := kept.Encoder.Channel
	channel := k.pipeline.Registry.Channel(name)
	if channel == nil || !k.isDated(kept) {
		return false
	}
	mayPredateKey := k.ledger.Date().Sub(channel.Rekeyed) < oldestKept && k.dateOf(kept.Came.Add(-kept.Doubt)) <= uint64(channel.Rekeyed.UnixMilli())
	ofKey, _ := splitTerms(kept.Terms)
	return k.pipeline.opens(&kept.Encoder, name) ||
		mayPredateKey && subtle.ConstantTimeCompare([]byte(ofKey), []byte(termsOfKey(channel.FormerKeyHash))) == 1
}

// dateOf puts a time of this process's on the ledger's calendar.
func (k *SourceKeeper) dateOf(t time.Time) uint64 {
	return uint64(max(k.ledger.Date().UnixMilli()-time.Since(t).Milliseconds(), 0))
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
	name := kept.Encoder.Channel
	defer k.pipeline.Registry.Want(name)()
	channel := k.pipeline.Registry.Channel(name)
	if err := k.check(channel, kept); err != nil {
		return nil, err
	}
	statement, err := k.statement(channel, kept)
	header := &keptsources.Header{
		Channel: recording.Channel{Account: channel.Account, Name: name, CreationID: channel.CreationID}, Statement: statement, Bytes: uint32(len(kept.Data)),
	}
	if err != nil || !k.isDated(&kept) {
		return header, cmp.Or(err, addTerms(header, channel, kept))
	}
	header.Dates = keptsources.Dates{Allowed: k.allowedDate(channel, kept), Earliest: k.dateOf(kept.Came.Add(-kept.Doubt)), Latest: k.dateOf(kept.Came)}
	header.Upload = kept.Upload
	return header, nil
}

// allowedDate is no later than when the sender's key was last known to be good. A gateway that is cut off takes one that has been replaced.
func (k *SourceKeeper) allowedDate(channel *registry.Channel, kept ingest.KeptSource) uint64 {
	allowed := k.dateOf(kept.Allowed)
	if wasNeverListed := kept.Encoder.Unknown || kept.Source.Broadcast == 0 && !kept.Delegated; wasNeverListed {
		allowed = min(allowed, k.dateOf(k.pipeline.Registry.ReadAt()))
	}
	ofKey, _ := splitTerms(kept.Terms)
	switch rekeyed := channel.Rekeyed.UnixMilli(); {
	case rekeyed <= 0:
	case kept.Upload != 0 && k.pipeline.opens(&kept.Encoder, kept.Encoder.Channel): // Its timestamps may say that it began before its key did.
		allowed = max(allowed, uint64(rekeyed))
	case kept.Terms != ingest.UnknownTerms && ofKey != termsOfKey(channel.StreamKeyHash[:]):
		allowed = min(allowed, uint64(rekeyed-1))
	}
	return allowed
}

func (k *SourceKeeper) check(channel *registry.Channel, kept ingest.KeptSource) error {
	p, name := k.pipeline, kept.Encoder.Channel
	switch elsewhere := p.CheckCell(name); {
	case channel == nil && p.Registry.Knows(name):
		return fmt.Errorf("%w: there is no channel %q", ingest.ErrUnauthorized, name)
	case channel == nil:
		return errOutOfTouch
	case elsewhere != nil:
		return elsewhere
	case kept.Source.Channel != name:
		return fmt.Errorf("%w: the stream key is not for channel %q", ingest.ErrUnauthorized, kept.Source.Channel)
	case kept.Delegated && channel.Delegation == nil:
		return fmt.Errorf("%w: channel %q takes only segments signed by `tombola publish`", ingest.ErrUnauthorized, name)
	case !money.WasEverRecorded(channel.Settings):
		return fmt.Errorf("%w: channel %q is not recorded", ingest.ErrUnauthorized, name)
	case !k.isDated(&kept) && p.Registry.Suspended(name):
		return errSuspended
	case kept.Encoder.Unknown && p.Auth.URL != "":
		return fmt.Errorf("%w: the auth webhook has not approved the sender", ingest.ErrUnauthorized)
	case time.Since(kept.Came) > oldestKept: // Or a publisher could date all of its video before an order.
		return fmt.Errorf("%w: the source is said to be over %v old", ingest.ErrUnauthorized, oldestKept)
	case kept.Source.Time == 0:
		return fmt.Errorf("%w request: it needs a source of version 2", ingest.ErrMalformed)
	}
	return nil
}

// addTerms is for version 8 and its senders, for which a recorder can only compare a source's terms with the channel's.
func addTerms(header *keptsources.Header, channel *registry.Channel, kept ingest.KeptSource) error {
	_, ofOrders := splitTerms(kept.Terms)
	terms, _ := hex.DecodeString(ofOrders)
	switch {
	case !money.IsRecorded(channel.Settings) || kept.Source.Broadcast == 0:
		return fmt.Errorf("%w: until the network and the sender are upgraded, a source is kept only while its broadcast is recorded", ingest.ErrUnauthorized)
	case len(terms) != len(proof.Hash{}) || proof.Hash(terms) == proof.Hash{}:
		return fmt.Errorf("%w request: it needs the %s of an earlier reply", ingest.ErrMalformed, push.HeaderKeep)
	}
	header.Terms = proof.Hash(terms)
	return nil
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
