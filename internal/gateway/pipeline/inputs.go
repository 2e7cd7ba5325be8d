package pipeline

import (
	"fmt"
	"math"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A job that takes slowest times its segment's length ends 4 s after the last frame, when the segment is listed without it.
	slowest = 3
	// burstMs is how far a stream may run ahead of its cap on bitrate. It is the usual size of an encoder's buffer.
	burstMs = 2000
)

// checkInput refuses a source that is over its channel's caps, or that no worker could transcode in time.
// It is called at a segment's first frame without the source, and at its end with it.
func (p *Pipeline) checkInput(t *transcoding, src *fleet.Source) error {
	basis, caps := t.basis(src), t.channel.Settings
	t.state.mu.Lock()
	defer t.state.mu.Unlock()
	in := &t.state.input
	if in.broadcast != t.Header.Broadcast {
		in.broadcast, in.taken, in.restarted = t.Header.Broadcast, false, true
	}
	// A fleet that shrinks later is overload, which passes, so it is no cause to end a broadcast.
	var largest work.CPU
	if !in.taken {
		largest = p.Fleet.Load().Largest
	}
	err := checkPicture(basis, caps)
	if err == nil && p.Network.Engine == engine.FFmpeg {
		err = checkCost(basis, t.Ladder, largest)
	}
	if err == nil && src != nil {
		err = in.checkBitrate(src.Expect, caps.GetMaxKbps())
	}
	in.taken = in.taken || err == nil
	return err
}

// basis is what a segment's cost rests on: its header, or the source once that is whole.
func (pl *plan) basis(src *fleet.Source) work.Basis {
	if src == nil {
		return pl.Nominal()
	}
	picture := src.Expect.Info.Picture
	return work.Worked(src.Source, src.Expect.WorkMs, picture.Width, picture.Height, len(pl.Ladder))
}

func checkPicture(b work.Basis, caps *v1.ChannelSettings) error {
	if most := caps.GetMaxPixels(); most > 0 && b.Width*b.Height > int(most) {
		return fmt.Errorf("%w: its picture is %dx%d, and the channel's cap is %d pixels; send a smaller one, or raise --max-pixels",
			ingest.ErrOverLimit, b.Width, b.Height, most)
	}
	// Timestamps in whole ms make 60 frames a second look like 62.5.
	if most := caps.GetMaxFrameRate(); most > 0 && uint64(b.FrameRate) > uint64(most)*1050 {
		return fmt.Errorf("%w: it has %d frames a second, and the channel's cap is %d; send fewer, or raise --max-frame-rate",
			ingest.ErrOverLimit, (b.FrameRate+500)/1000, most)
	}
	return nil
}

// checkCost holds each job against one core, since a decoder and an encoder have a thread each, and against the largest worker, if that is known.
func checkCost(b work.Basis, ladder []proof.Profile, largest work.CPU) error {
	if b.Ms < work.Reference.Ms {
		b.Ms = work.Reference.Ms // A short segment has as long to be listed.
	}
	for _, rung := range ladder {
		var cause, remedy string
		switch decode, encode := b.Costs(rung); {
		case decode > slowest*work.Core && b.PreRoll > 0:
			cause, remedy = "decode it in time from keyframes so far apart", "send one every 2 s"
		case decode > slowest*work.Core:
			cause, remedy = "decode it in time", "send a smaller picture or fewer frames"
		case encode > slowest*work.Core:
			cause, remedy = fmt.Sprintf("encode its rendition %q in time", rung.Name), "lower that rendition's height or frame rate"
		case largest > 0 && decode+encode > slowest*largest:
			cause, remedy = fmt.Sprintf("make its rendition %q in time, of those at this gateway", rung.Name), "send a smaller picture or fewer frames, or add a larger worker"
		default:
			continue
		}
		return fmt.Errorf("%w: it is %dx%d at %d frames a second, and no worker could %s; %s",
			ingest.ErrOverLimit, b.Width, b.Height, (b.FrameRate+500)/1000, cause, remedy)
	}
	return nil
}

// An inputState is what a gateway remembers of a channel's input.
type inputState struct {
	broadcast uint64
	taken     bool
	// excessBits is how far the positions before next have run ahead of the cap. It outlasts a broadcast, since an uploader can begin one with each file.
	excessBits int64
	next       proof.Position
	// counted is when the last of them was, and restarted says that a broadcast has begun since.
	counted   time.Time
	restarted bool
}

// freshBytes counts a source's video and sound without its pre-roll, which an earlier segment has brought.
func freshBytes(e *validate.Expectation) int {
	return e.Info.Audio.Bytes + e.Info.Video.Bytes*int(e.Source.Frames)/max(len(e.Info.Video.Units), 1)
}

// checkBitrate counts each position once.
func (in *inputState) checkBitrate(e *validate.Expectation, mostKbps uint32) error {
	if mostKbps == 0 {
		return nil
	}
	burst := int64(mostKbps) * burstMs
	if position, length := e.Source.Position, int64(e.Source.DurationMs); position >= in.next || in.restarted {
		carried := min(in.excessBits, burst)
		if in.restarted {
			// Time off air pays the excess back. Positions that went to other gateways were no such time.
			sentMs := int64(min(max(position, in.next)-in.next+1, math.MaxUint32)) * length
			carried = max(carried-int64(mostKbps)*min(max(time.Since(in.counted).Milliseconds()-sentMs, 0), burstMs), 0)
		}
		in.excessBits = max(carried+8*int64(freshBytes(e))-int64(mostKbps)*length, 0)
		in.next, in.counted, in.restarted = position+1, time.Now(), false
	}
	if in.excessBits > burst {
		return fmt.Errorf("%w: its bitrate is over the channel's cap of %d kbit/s; lower it, or raise --max-kbps", ingest.ErrOverLimit, mostKbps)
	}
	return nil
}
