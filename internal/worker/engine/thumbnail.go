package engine

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	thumbnailInFlags = `-nostdin -v error -threads 1 -filter_threads 1 -protocol_whitelist pipe
		-nofind_stream_info -fflags +noparse+nofillin -max_pixels 17000000 -noautorotate`
	// A JPEG has the full range and the matrix of BT.601, whatever its source had.
	thumbnailFilter   = `setparams=colorspace=%d,scale=%d:%d:flags=area:out_color_matrix=bt601:out_range=pc,format=yuvj420p,setsar=1`
	thumbnailOutFlags = `-map 0:v -frames:v 1 -threads 1 -flags +bitexact -q:v 4 -huffman default -f mjpeg pipe:3`
	maxThumbnailBytes = 4 << 20
)

// A Thumbnailer makes JPEGs with this machine's ffmpeg, in a sandbox. It looks for ffmpeg at its first use, and again after an upgrade.
// Its zero value is ready, and any goroutine may call it.
type Thumbnailer struct{ finder finder }

// JPEG returns a segment's first frame, upright and at most twice as high as width. It fails with ErrBadSource if that is no keyframe.
// Each picture has a fresh process, so no channel's video can show in another's thumbnail.
func (t *Thumbnailer) JPEG(ctx context.Context, segment []byte, width int) ([]byte, error) {
	info, err := mpegts.Scan(segment)
	if err != nil || !info.Picture.Refresh {
		return nil, fmt.Errorf("%w: it does not begin with a keyframe", ErrBadSource)
	}
	in, err := t.finder.installation(false)
	if err != nil {
		return nil, fmt.Errorf("no thumbnail can be made: %w", err)
	}
	r := recipe{codec: info.Video.Codec, picture: info.Picture, coding: info.Coding}
	input := slices.Concat([]byte(inputMagic), r.inputHeader(), slices.Concat(inputFrame(&info.Video, info.Video.Frame(0))...))
	return in.makeThumbnail(ctx, r.thumbnailArgs(width), input)
}

func (r *recipe) thumbnailArgs(width int) []string {
	const anyHeight = 1<<16 - 1
	shown := r.size(anyHeight)
	to := size{width, max((width*shown.height+shown.width/2)/shown.width, 2)}
	if to.height > 2*width {
		to = size{max(2*width*shown.width/shown.height, 2), 2 * width}
	}
	filters := append(r.prepare(), fmt.Sprintf(thumbnailFilter, r.color().Matrix, to.width, to.height))
	return strings.Fields(strings.Join([]string{processorFlags(), thumbnailInFlags, r.inputFlags(), "-vf", strings.Join(filters, ","), thumbnailOutFlags}, " "))
}

func (f *ffmpeg) makeThumbnail(ctx context.Context, args []string, input []byte) ([]byte, error) {
	ctx, kill := context.WithCancelCause(ctx)
	defer kill(nil)
	p, outputs, err := f.startProcess(ctx, kill, args, 1, nil)
	if err != nil {
		return nil, err
	}
	go func() {
		defer endInput(p.stdin)
		_, _ = p.stdin.Write(input) // A failure shows in the exit status.
	}()
	picture, readErr := io.ReadAll(io.LimitReader(outputs[0], maxThumbnailBytes))
	closeAll(outputs)
	<-p.exited
	_, complaint := p.complaint(true)
	if err := cmp.Or(context.Cause(ctx), readErr, complaint); err != nil {
		return nil, err
	}
	if len(picture) == 0 || len(picture) == maxThumbnailBytes {
		return nil, fmt.Errorf("%w: its keyframe gave a JPEG of %d bytes", ErrBadSource, len(picture))
	}
	return picture, nil
}
