package api

import (
	"context"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/recording/library"
)

type recordingsQuery struct {
	Named
	After string `query:"after" maxLength:"100" doc:"The next of the page before."`
	Limit uint32 `query:"limit" default:"100" minimum:"1" maximum:"1000"`
}

type recordingPath struct {
	ID string `path:"id" maxLength:"100"`
}

func (s *Server) routeRecordings() {
	route(s, call{"listRecordings", "GET /v1/channels/{name}/recordings", ScopeRead, "List a channel's recordings, newest first", 0},
		func(ctx context.Context, token Token, in *recordingsQuery) (manage.Recordings, error) {
			return s.admin.Recordings(ctx, token.Account, in.Name, manage.Page{After: in.After, Limit: in.Limit})
		})
	route(s, call{"getRecording", "GET /v1/recordings/{id}", ScopeRead, "Show a recording", 0},
		func(ctx context.Context, token Token, in *recordingPath) (manage.Recording, error) {
			recording, _, err := s.admin.Recording(ctx, token.Account, in.ID)
			return recording, err
		})
	routeDeletion(s, call{"deleteRecording", "DELETE /v1/recordings/{id}", ScopeChannels, "Delete a recording. If it is live, a new one begins", 0},
		func(ctx context.Context, token Token, in *recordingPath) error {
			return s.admin.DeleteRecording(ctx, token.Account, in.ID)
		})
	route(s, call{"getStorage", "GET /v1/accounts/{name}/storage", ScopeRead, "Sum up an account's recordings", 0},
		func(ctx context.Context, token Token, in *Named) (library.Storage, error) {
			account, err := token.reach(in.Name)
			if err != nil {
				return library.Storage{}, err
			}
			return s.admin.Storage(ctx, account)
		})
}
