package api

import (
	"context"
	"net/http"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

type broadcastsQuery struct {
	Named
	Paged
}

type moderationReason struct {
	_      struct{} `nullable:"true"` // Many clients send null in place of nothing.
	Reason string   `json:"reason,omitempty" maxLength:"500" doc:"It is kept with your token's name, and only staff see it."`
}

// A moderation's body may be left out.
type moderation struct {
	Named
	Body *moderationReason
}

func (m *moderation) content() any { return m.Body }

type newReviewToken struct {
	Seconds uint32 `json:"seconds" minimum:"1" maximum:"86400" doc:"How long it lasts."`
}

// routeAudience serves what a platform needs to see its channels' past, and to moderate them and their viewers.
func (s *Server) routeAudience() {
	route(s, call{"listBroadcasts", "GET /v1/channels/{name}/broadcasts", ScopeRead, "List a channel's broadcasts of the last 30 days, newest first", 0},
		func(ctx context.Context, token Token, in *broadcastsQuery) (manage.Broadcasts, error) {
			return s.admin.Broadcasts(ctx, token.Account, in.Name, manage.Page(in.Paged))
		})
	route(s, call{"suspendChannel", "POST /v1/channels/{name}/suspend", ScopeModerate, "End the broadcast, and refuse new ones", 0}, s.moderate(true))
	route(s, call{"resumeChannel", "POST /v1/channels/{name}/resume", ScopeModerate, "Lift a channel's suspension", 0}, s.moderate(false))
	route(s, call{"listModerations", "GET /v1/channels/{name}/moderations", ScopeRead, "List who last suspended and resumed a channel, and why", 0},
		func(ctx context.Context, token Token, in *Named) (manage.Moderations, error) {
			if token.Account != "" {
				return manage.Moderations{}, money.Refuse(money.Denied, "only staff may read moderators' names and reasons")
			}
			return s.admin.Moderations(ctx, in.Name)
		})
	route(s, call{"createReviewToken", "POST /v1/channels/{name}/review-tokens", ScopeModerate, "Make a playback token that also opens a suspended channel's recordings", http.StatusCreated},
		func(ctx context.Context, _ Token, in *namedBody[newReviewToken]) (manage.PlaybackToken, error) {
			return s.admin.NewPlaybackToken(ctx, "", &pb.CreatePlaybackTokenRequest{Channel: in.Name, Seconds: in.Body.Seconds, ForReview: true})
		})
	route(s, call{"revokePlaybackToken", "POST /v1/channels/{name}/revoked-tokens", ScopeChannels, "Revoke one viewer's playback token", 0},
		func(ctx context.Context, token Token, in *namedBody[manage.Revocation]) (manage.Revoked, error) {
			return s.actingFor(token).RevokeToken(ctx, token.Account, in.Name, in.Body)
		})
}

func (s *Server) moderate(suspended bool) func(context.Context, Token, *moderation) (manage.Channel, error) {
	return func(ctx context.Context, token Token, in *moderation) (manage.Channel, error) {
		var reason string
		if in.Body != nil {
			reason = in.Body.Reason
		}
		return s.admin.Moderate(ctx, in.Name, suspended, token.Name, reason)
	}
}
