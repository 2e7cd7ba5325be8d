package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
)

type recordingsQuery struct {
	Named
	After string `query:"after" maxLength:"100" doc:"The next of the page before."`
	Limit uint32 `query:"limit" default:"100" minimum:"1" maximum:"1000"`
}

type recordingPath struct {
	ID string `path:"id" maxLength:"100"`

	underClips bool
}

// Resolve notes which kind the path asks for.
func (p *recordingPath) Resolve(ctx huma.Context) []error {
	p.underClips = strings.HasPrefix(ctx.Operation().Path, "/v1/clips/")
	return nil
}

// checkKind keeps a call that is meant for a clip from deleting a whole recording.
func (p *recordingPath) checkKind() error {
	if recording.IsClip(p.ID) != p.underClips {
		return money.Refuse(money.Unknown, "there is no %q here; recordings are under /v1/recordings, and clips under /v1/clips", p.ID)
	}
	return nil
}

func (s *Server) routeRecordings() {
	s.routeKeptSources()
	route(s, call{"listRecordings", "GET /v1/channels/{name}/recordings", ScopeRead, "List a channel's recordings, newest first", 0},
		func(ctx context.Context, token Token, in *recordingsQuery) (manage.Recordings, error) {
			return s.admin.Recordings(ctx, token.Account, in.Name, manage.Page{After: in.After, Limit: in.Limit})
		})
	route(s, call{"getRecording", "GET /v1/recordings/{id}", ScopeRead, "Show a recording", 0}, s.getRecording)
	register(s, call{"deleteRecording", "DELETE /v1/recordings/{id}", ScopeChannels, "Delete a recording. If it is live, a new one begins", http.StatusNoContent}, s.deleteRecording)
	route(s, call{"createClip", "POST /v1/clips", ScopeChannels, "Copy a part of a recording, as a playlist and an MP4", http.StatusCreated},
		func(ctx context.Context, token Token, in *body[manage.NewClip]) (manage.Recording, error) {
			return s.admin.NewClip(ctx, token.Account, in.Body)
		})
	route(s, call{"listClips", "GET /v1/channels/{name}/clips", ScopeRead, "List a channel's clips, newest first", 0},
		func(ctx context.Context, token Token, in *recordingsQuery) (manage.Clips, error) {
			return s.admin.Clips(ctx, token.Account, in.Name, manage.Page{After: in.After, Limit: in.Limit})
		})
	route(s, call{"getClip", "GET /v1/clips/{id}", ScopeRead, "Show a clip", 0}, s.getRecording)
	register(s, call{"deleteClip", "DELETE /v1/clips/{id}", ScopeChannels, "Delete a clip", http.StatusNoContent}, s.deleteRecording)
	route(s, call{"getStorage", "GET /v1/accounts/{name}/storage", ScopeRead, "Sum up an account's recordings and clips", 0},
		func(ctx context.Context, token Token, in *Named) (library.Storage, error) {
			account, err := token.reach(in.Name)
			if err != nil {
				return library.Storage{}, err
			}
			return s.admin.Storage(ctx, account)
		})
}

func (s *Server) getRecording(ctx context.Context, token Token, in *recordingPath) (manage.Recording, error) {
	if err := in.checkKind(); err != nil {
		return manage.Recording{}, err
	}
	described, _, err := s.admin.Recording(ctx, token.Account, in.ID)
	return described, err
}

// A deletionReply has no body. Its status is 202 while the store is still erasing.
type deletionReply struct{ Status int }

func (s *Server) deleteRecording(ctx context.Context, token Token, in *recordingPath) (*deletionReply, error) {
	if err := in.checkKind(); err != nil {
		return nil, err
	}
	deletion, err := s.admin.DeleteRecording(ctx, token.Account, in.ID)
	if deletion.Erasing {
		return &deletionReply{http.StatusAccepted}, err
	}
	return &deletionReply{http.StatusNoContent}, err
}
