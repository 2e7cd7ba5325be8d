package api

import (
	"context"
	"net/http"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/admin/vitals"
)

type newRestream struct {
	// The ledger judges it. A refusal by the schema would repeat it.
	URL string `json:"url" doc:"An rtmp, rtmps or srt URL of up to 1,024 bytes, with the service's stream key. It is never shown again."`
}

// MarshalJSON keeps the URL out of the log of calls.
func (newRestream) MarshalJSON() ([]byte, error) { return []byte(`{"url":"(secret)"}`), nil }

type restreamPath struct {
	Named
	ID string `path:"id" maxLength:"64"`
}

func (s *Server) routeRestreams() {
	const path = " /v1/channels/{name}/restreams"
	route(s, call{"addRestream", "POST" + path, ScopeChannels, "Send a channel's source to another service too", http.StatusCreated},
		func(ctx context.Context, token Token, in *namedBody[newRestream]) (vitals.Restream, error) {
			if _, err := s.admin.Channel(ctx, token.Account, in.Name); err != nil {
				return vitals.Restream{}, err
			}
			return s.admin.AddRestream(ctx, in.Name, in.Body.URL)
		})
	route(s, call{"listRestreams", "GET" + path, ScopeRead, "List a channel's restreams, with their states", 0},
		func(ctx context.Context, token Token, in *Named) (manage.Restreams, error) {
			return s.admin.Restreams(ctx, s.gateways, token.Account, in.Name)
		})
	routeDeletion(s, call{"removeRestream", "DELETE" + path + "/{id}", ScopeChannels, "Stop a restream, and forget its URL", 0},
		func(ctx context.Context, token Token, in *restreamPath) error {
			if _, err := s.admin.Channel(ctx, token.Account, in.Name); err != nil {
				return err
			}
			return s.admin.RemoveRestream(ctx, in.Name, in.ID)
		})
}
