package pipeline

import (
	"context"
	"log/slog"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/media/slate"
)

const (
	// keptSlatePictures take up to 12 MB.
	keptSlatePictures = 512
	pictureTimeout    = 700 * time.Millisecond
)

// A SlatePictureSource is the ledger.
type SlatePictureSource interface {
	GetSlatePicture(context.Context, *v1.GetSlatePictureRequest) (*v1.GetSlatePictureResponse, error)
}

// slatePictures has the keyframes of channels' own slates, by their hashes.
type slatePictures struct {
	ledger SlatePictureSource
	kept   *lru.Cache[string, []byte]
}

func newSlatePictures(ledger SlatePictureSource) *slatePictures {
	kept, _ := lru.New[string, []byte](keptSlatePictures) // It fails only for a size of 0.
	return &slatePictures{ledger, kept}
}

// of returns the default if the channel has no picture of its own, or while that cannot be had.
func (s *slatePictures) of(ctx context.Context, c *registry.Channel) []byte {
	hash := c.Settings.GetSlatePicture()
	if len(hash) == 0 {
		return slate.DefaultPicture()
	} else if keyframe, ok := s.kept.Get(string(hash)); ok {
		return keyframe
	}
	ctx, cancel := context.WithTimeout(ctx, pictureTimeout)
	defer cancel()
	reply, err := s.ledger.GetSlatePicture(ctx, &v1.GetSlatePictureRequest{Account: c.Account, Hash: hash})
	if err != nil {
		return slate.DefaultPicture()
	}
	keyframe := reply.Keyframe
	// An owner who calls the ledger with a program of their own can store any bytes.
	if _, err := slateRendition(slate.Slate{Picture: keyframe}, 0); err != nil {
		slog.Warn("a channel's slate picture cannot be shown, so it gets the default", "channel", c.Certificate.Name, "cause", err)
		keyframe = slate.DefaultPicture()
	}
	s.kept.Add(string(hash), keyframe)
	return keyframe
}
