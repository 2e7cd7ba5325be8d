// Package pipeline takes a gateway's segments from their first frames to the playlist. process.go has a segment's whole path.
package pipeline

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/ownlink"
	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/gateway/status"
	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A Pipeline is the ingest.Gateway of a gateway. Its fields are the rest of the gateway.
type Pipeline struct {
	Network *identity.Network
	// Incarnation signs this start's seals and delegated sources.
	Incarnation *identity.Identity
	Registry    *registry.Registry
	Playlists   *playlink.Client
	Store       *segmentstore.Store
	Fleet       *fleet.Fleet
	Peers       *peers.Watch
	Admission   *admission.Controller
	Link        *admission.LinkMeter
	OwnLink     *ownlink.Monitor
	Extra       *extra.Budget
	Channels    *status.Channels
	Auth        webhook.Endpoint
	Events      *webhook.Events
	// Awake times a sender's silence.
	Awake func() time.Duration
	// OnSourceHeld, if set, is told of each position that is about to be listed here.
	OnSourceHeld func(channel string, position proof.Position)

	// renewed replaces the incarnation's first certificate in proofs.
	renewed atomic.Pointer[proof.Certificate]
	// channels holds a *channelState for each channel of the registry that has been sent here, or been ended.
	channels sync.Map
	// submissions holds a *submission for each submissionKey that is on its way through.
	submissions sync.Map
	// passingOn has the submissionKey of each source whose cues wait to hear whether it is a gap.
	passingOn sync.Map
	// waiting counts the segments that wait for their turn.
	waiting atomic.Int64
	// openTasks counts the bills that wait for their positions to show, and the withdrawals that the ledger has yet to take.
	openTasks atomic.Int64
}

var _ ingest.Gateway = (*Pipeline)(nil)

// A channelState is what the pipeline remembers of a channel.
type channelState struct {
	// started is the number of the last broadcast that began here, and ladder that of the last that sent a segment.
	started atomic.Uint64
	ladder  atomic.Pointer[broadcastLadder]
	// endsObeyed is the playlist group's count of ends, if that was ahead of the copy's when a sender was last admitted.
	endsObeyed atomic.Uint64
	// refuted has the newest outputs that this gateway knows to be wrong. It is replaced under mu.
	refuted atomic.Pointer[[]playview.Withdrawal]
	// unanswered has, for each position, the *transcoding whose bill waits to hear whether its listing stands.
	unanswered sync.Map
	// lastBound is the bound on its last segment's renditions.
	lastBound atomic.Int64
	// small says that its last segment's renditions were too small for an early copy.
	small  atomic.Bool
	demand demandState

	mu    sync.Mutex
	input inputState
}

func (p *Pipeline) state(channel string) *channelState {
	stored, ok := p.channels.Load(channel)
	if !ok {
		stored, _ = p.channels.LoadOrStore(channel, new(channelState))
	}
	return stored.(*channelState)
}

// Grace implements ingest.Gateway.
func (p *Pipeline) Grace() time.Duration { return p.Playlists.Grace() }

// InTouch implements ingest.Gateway.
func (p *Pipeline) InTouch(channel string) bool { return p.Peers.Allows(health.Reassure, channel) }

// ReadPlaylist implements ingest.Pipeline.
func (p *Pipeline) ReadPlaylist(ctx context.Context, channel string) (*playview.View, error) {
	return p.Playlists.Read(ctx, channel, nil)
}

// AwaitListed implements ingest.Gateway.
func (p *Pipeline) AwaitListed(ctx context.Context, channel string, position proof.Position) (*playview.View, error) {
	view, err := p.Playlists.Read(ctx, channel, &position)
	return view, passing(err)
}

// ClaimUploads implements ingest.Gateway.
func (p *Pipeline) ClaimUploads(ctx context.Context, channel string, claim playlist.UploadClaim) (*playlist.Uploads, error) {
	return p.Playlists.ClaimUploads(ctx, channel, claim)
}
