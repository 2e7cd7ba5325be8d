package library

import (
	"context"
	"errors"
	"slices"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/thumbnail"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// nearbyEntries is how far from a moment its picture may be, if the moment's own segment is a gap or has no keyframe.
const nearbyEntries = 5

// An unableError says why one recorder cannot do what another might. It is not asked again.
type unableError string

func (e unableError) Error() string { return string(e) }

// Thumbnails are what a library makes pictures with.
type Thumbnails struct {
	*thumbnail.Maker
	// Fetch reads a live segment from the gateways that hold it.
	Fetch func(ctx context.Context, channel string, hash proof.Hash, holders [2]string) ([]byte, error)
}

// A LiveThumbnailRequest names a listed segment. Its channel need not be recorded.
type LiveThumbnailRequest struct {
	Channel string     `json:"channel"`
	Hash    proof.Hash `json:"hash"`
	Holders [2]string  `json:"holders"`
	Width   int        `json:"width"`
}

// A ThumbnailRequest asks for a picture of a recording or a clip. With no moment, it is from the middle.
type ThumbnailRequest struct {
	Recording
	thumbnail.Options
	// Without HasToken, the answer for a private recording says only that it is private.
	HasToken bool `json:"has_token"`
}

func (l *Library) liveThumbnail(ctx context.Context, r LiveThumbnailRequest) (File, error) {
	return l.picture(ctx, r.Hash, r.Width, func(ctx context.Context) ([]byte, error) {
		segment, err := l.Thumbnails.Fetch(ctx, r.Channel, r.Hash, r.Holders)
		if err == nil && proof.Sum(segment) != r.Hash {
			return nil, errors.New("a gateway gave other bytes than were listed")
		}
		return segment, err
	})
}

func (l *Library) picture(ctx context.Context, segment proof.Hash, width int, read func(context.Context) ([]byte, error)) (File, error) {
	picture, err := l.Thumbnails.Picture(ctx, segment, width, read)
	switch {
	case errors.Is(err, engine.ErrBadSource):
		err = invalid("the video there has no picture that can be decoded")
	case errors.Is(err, thumbnail.ErrBusy), errors.Is(err, engine.ErrNoFFmpeg), errors.Is(err, engine.ErrNoSandbox):
		err = unableError(err.Error())
	}
	return File{Body: picture, Hash: new(proof.Sum(picture))}, err
}

func (l *Library) thumbnail(ctx context.Context, r ThumbnailRequest) (File, error) {
	head, err := l.head(ctx, r.Recording, playlistHeadAge)
	if err != nil {
		return File{}, err
	}
	if head.Private && !r.HasToken {
		return File{Private: true}, nil
	}
	zeroMs, lastMs, err := l.playableMs(ctx, head)
	if err != nil {
		return File{}, err
	}
	lengthMs := lastMs - zeroMs
	ms, reach := lengthMs/2, proof.PageEntries
	if r.Second != nil {
		ms, reach = 1000*uint64(*r.Second), nearbyEntries
	}
	if ms >= lengthMs {
		if !head.Closed() && !l.reader.MayShow(head) {
			return File{}, errBehind
		}
		return File{}, invalid("second %d is outside the recording, which lasts %g s", ms/1000, float64(lengthMs)/1000)
	}
	blob, err := l.keyframeNear(ctx, head, zeroMs+ms, reach, r.Width)
	if err != nil {
		return File{}, err
	}
	file, err := l.picture(ctx, blob.Hash, r.Width, func(ctx context.Context) ([]byte, error) { return l.readBlob(ctx, head, blob) })
	file.Private, file.Ready, file.InParts = head.Private, head.Manifest.Ready, head.InParts
	return file, err
}

// keyframeNear returns the nearest segment to a moment that begins with one, at most reach entries away.
func (l *Library) keyframeNear(ctx context.Context, head *recording.Head, ms uint64, reach, width int) (none recording.Blob, _ error) {
	at, err := l.entryAt(ctx, head, ms)
	if err != nil {
		return none, err
	}
	numbers := []int{at}
	for distance := 1; distance <= reach; distance++ {
		numbers = append(numbers, at-distance, at+distance)
	}
	for _, number := range slices.DeleteFunc(numbers, func(n int) bool { return n < 0 || n >= int(head.Manifest.Entries) }) {
		entry, err := l.entry(ctx, head, number)
		if err != nil {
			return none, err
		}
		if rendition, ok := thumbnail.Rendition(entry.Listing.Renditions, width); ok {
			blob, _ := entry.Rendition(rendition.Name)
			return blob, nil
		}
	}
	return none, invalid("the recording has no picture near its second %d", ms/1000)
}
