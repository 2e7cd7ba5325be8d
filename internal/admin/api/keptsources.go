package api

import (
	"context"
	"path"

	"github.com/tombola-live/tombola/internal/admin/manage"
)

type sourceFilePath struct {
	ID   string `path:"id" maxLength:"100"`
	File string `path:"file" maxLength:"100" doc:"A name from the list of kept sources."`
}

type sourceFileReply struct {
	ContentType  string `header:"Content-Type"`
	CacheControl string `header:"Cache-Control"`
	Body         []byte
}

// routeKeptSources gives video only to a token that could also make a playback token, since the channel may be private.
func (s *Server) routeKeptSources() {
	route(s, call{"listKeptSources", "GET /v1/recordings/{id}/sources", ScopeRead, "List the kept sources of a recording's segments that were never listed", 0},
		func(ctx context.Context, token Token, in *recordingPath) (manage.KeptSources, error) {
			return s.admin.KeptSources(ctx, token.Account, in.ID)
		})
	register(s, call{"getKeptSourceFile", "GET /v1/recordings/{id}/sources/{file}", ScopeChannels, "Download a kept source, its statement, or their signed index", 0},
		func(ctx context.Context, token Token, in *sourceFilePath) (*sourceFileReply, error) {
			data, err := s.admin.KeptSourceFile(ctx, token.Account, in.ID, in.File)
			reply := &sourceFileReply{ContentType: "application/octet-stream", CacheControl: "no-store", Body: data}
			if path.Ext(in.File) == ".ts" {
				reply.ContentType = "video/mp2t"
			}
			return reply, err
		})
}
