package api

import (
	"context"

	"github.com/danielgtaylor/huma/v2"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/media/slate"
)

type slateImage struct {
	Named
	RawBody []byte `contentType:"image/*"`
}

func (*slateImage) maxFileBytes() int64 { return slate.MaxImageBytes }

func (s *Server) routeSlatePicture() {
	const path = " /v1/channels/{name}/slate-picture"
	route(s, call{"setSlatePicture", "PUT" + path, ScopeChannels, "Give a channel's slate a PNG or a JPEG, of up to 8 MiB", 0},
		func(ctx context.Context, token Token, in *slateImage) (manage.Channel, error) {
			return s.setSlatePicture(ctx, token, in.Name, func() ([]byte, error) { return slate.Encode(in.RawBody, money.MaxSlatePictureBytes) })
		})
	route(s, call{"resetSlatePicture", "DELETE" + path, ScopeChannels, "Go back to the default slate", 0},
		func(ctx context.Context, token Token, in *Named) (manage.Channel, error) {
			return s.setSlatePicture(ctx, token, in.Name, func() ([]byte, error) { return []byte{}, nil })
		})
}

// encodingSlates has one at a time, since the largest takes about 200 MB and a second of a core.
var encodingSlates = make(chan struct{}, 1)

func (s *Server) setSlatePicture(ctx context.Context, token Token, name string, encode func() ([]byte, error)) (none manage.Channel, _ error) {
	if _, err := s.admin.Channel(ctx, token.Account, name); err != nil {
		return none, err
	}
	select {
	case encodingSlates <- struct{}{}:
	case <-ctx.Done():
		return none, huma.Error503ServiceUnavailable("too many pictures are being converted; call again")
	}
	keyframe, err := func() ([]byte, error) {
		defer func() { <-encodingSlates }()
		return encode()
	}()
	if err != nil {
		return none, money.Refuse(money.Invalid, "%v", err)
	}
	return s.admin.ChangeChannel(ctx, &pb.UpdateChannelRequest{Name: name, Settings: &pb.ChannelSettings{SlatePicture: keyframe}, AsTenant: token.Account != ""})
}
