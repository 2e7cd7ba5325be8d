package api

import (
	"context"
	"net/http"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
)

type newSigningKey struct {
	Name name `json:"name" doc:"Your label for it."`
}

type signingKeyPath struct {
	Named
	ID string `path:"id" maxLength:"64"`
}

type newPlaybackToken struct {
	Channel   name                     `json:"channel"`
	Recording playtoken.RecordingClaim `json:"recording,omitempty" maxLength:"100" doc:"Open only this recording. Without it, the token opens the live channel and all of its recordings."`
	Seconds   uint32                   `json:"seconds" minimum:"1" maximum:"2592000" doc:"How long it lasts. Playback stops then, unless the player is given another."`
}

func (s *Server) routePlayback() {
	route(s, call{"createSigningKey", "POST /v1/accounts/{name}/signing-keys", ScopeChannels, "Make a key that signs playback tokens, and show its secret once", http.StatusCreated},
		func(ctx context.Context, token Token, in *namedBody[newSigningKey]) (manage.SigningKey, error) {
			account, err := token.reach(in.Name)
			if err != nil {
				return manage.SigningKey{}, err
			}
			return s.actingFor(token).NewSigningKey(ctx, account, string(in.Body.Name))
		})
	route(s, call{"listSigningKeys", "GET /v1/accounts/{name}/signing-keys", ScopeRead, "List signing keys, without their secrets", 0},
		func(ctx context.Context, token Token, in *Named) (manage.SigningKeys, error) {
			account, err := token.reach(in.Name)
			if err != nil {
				return manage.SigningKeys{}, err
			}
			return s.admin.SigningKeys(ctx, account)
		})
	routeDeletion(s, call{"revokeSigningKey", "DELETE /v1/accounts/{name}/signing-keys/{id}", ScopeChannels, "Revoke a signing key, and all tokens that it signed", 0},
		func(ctx context.Context, token Token, in *signingKeyPath) error {
			account, err := token.reach(in.Name)
			if err == nil {
				_, err = s.admin.RevokeSigningKey(ctx, &pb.RevokeSigningKeyRequest{Account: account, Id: in.ID, AsTenant: token.Account != ""})
			}
			return err
		})
	route(s, call{"createPlaybackToken", "POST /v1/playback-tokens", ScopeChannels, "Make a token that lets a viewer watch a private channel", http.StatusCreated},
		func(ctx context.Context, token Token, in *body[newPlaybackToken]) (manage.PlaybackToken, error) {
			request := &pb.CreatePlaybackTokenRequest{Channel: string(in.Body.Channel), Recording: string(in.Body.Recording), Seconds: in.Body.Seconds}
			return s.admin.NewPlaybackToken(ctx, token.Account, request)
		})
}
