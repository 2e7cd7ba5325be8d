package api

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"
	"github.com/danielgtaylor/huma/v2"

	"github.com/tombola-live/tombola/internal/admin/manage"
)

type newMetadata struct {
	Data string `json:"data" doc:"Text of 1 to 1,024 bytes. Players get it as the TXXX frame of an ID3 tag."`
}

type newAdBreak struct {
	Seconds float64 `json:"seconds" minimum:"4" maximum:"3600" doc:"It ends at the nearest boundary of a segment."`
}

func (s *Server) routeCues() {
	register(s, call{"postMetadata", "POST /v1/channels/{name}/metadata", ScopeChannels, "Add timed metadata to the next segment, up to five times a second", 0},
		func(ctx context.Context, token Token, in *namedBody[newMetadata]) (*struct{}, error) {
			return nil, s.post(ctx, token, in.Name, func() error { return s.admin.PostMetadata(ctx, in.Name, in.Body.Data) })
		})
	route(s, call{"startAdBreak", "POST /v1/channels/{name}/ad-breaks", ScopeChannels, "Start an ad break with the next segment", http.StatusCreated},
		func(ctx context.Context, token Token, in *namedBody[newAdBreak]) (posted manage.AdBreak, err error) {
			err = s.post(ctx, token, in.Name, func() (err error) {
				posted, err = s.admin.PostAdBreak(ctx, in.Name, in.Body.Seconds)
				return err
			})
			return posted, err
		})
}

// post makes a call about a channel that the token reaches.
func (s *Server) post(ctx context.Context, token Token, channel string, call func() error) error {
	if _, err := s.admin.Channel(ctx, token.Account, channel); err != nil {
		return err
	}
	err := call()
	switch refusal, _ := errors.AsType[*connect.Error](err); connect.CodeOf(err) {
	case connect.CodeResourceExhausted:
		return huma.ErrorWithHeaders(huma.Error429TooManyRequests(refusal.Message()), http.Header{"Retry-After": {"1"}})
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded:
		return huma.Error503ServiceUnavailable("the ledger did not answer, so this may or may not be listed; a second call could list it twice")
	default:
		return err
	}
}
