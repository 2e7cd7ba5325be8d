package engine

import (
	"context"
	"io"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// Where part of an HEVC picture is missing, ffmpeg says nothing, and leaves what the buffer last held. From version 7 that
// depends on the timing of its threads. A run that frees no buffer gets each one zeroed, so there a hole is a patch of zeros.
var holeFilters = []string{
	"reverse", "scale=ceil(iw/8)*2:ceil(ih/8)*2:flags=neighbor", "signalstats",
	"metadata=select:key=lavfi.signalstats.YMIN:value=0:function=equal",
	"metadata=select:key=lavfi.signalstats.UMIN:value=0:function=equal",
	"metadata=select:key=lavfi.signalstats.VMIN:value=0:function=equal",
}

// MayDiffer reports whether honest runs of the engine may differ on a source without its decoder's complaint, or that cannot be ruled out.
// For HEVC it decodes the source again and keeps all of its pictures, so it is only for disputes.
func MayDiffer(ctx context.Context, engine Engine, source *validate.Expectation) bool {
	decoder, ok := engine.(interface {
		hasHoles(context.Context, *validate.Expectation) bool
	})
	return ok && source.Info.Video.Codec == mpegts.HEVC && decoder.hasHoles(ctx, source)
}

func (f *ffmpeg) hasHoles(ctx context.Context, source *validate.Expectation) bool {
	info := &source.Info
	r := recipe{codec: info.Video.Codec, picture: info.Picture, coding: info.Coding}
	halfSamples := [...]int{2, 3, 4, 6}[r.coding.Chroma] * r.picture.Width * r.picture.Height * len(info.Video.Units)
	// Grey and RGB would be converted first, which frees the buffers. The process may have twice memoryBytes.
	if r.coding.Chroma == 0 || r.isRGB() || uint64(halfSamples)*uint64(r.coding.Depth+7)/8/2 > f.memoryBytes*3/2 {
		return true
	}
	ctx, kill := context.WithCancelCause(ctx)
	defer kill(nil)
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	var line commandLine
	line.output(holeFilters, "-c:v rawvideo -f rawvideo")
	proc, outputs, err := f.startProcess(ctx, kill, line.args("-flags2 +ignorecrop "+r.inputFlags()), 1, nil)
	if err != nil {
		return true
	}
	defer closeAll(outputs)
	go func() {
		defer proc.stdin.Close()
		_, _ = proc.stdin.Write(append([]byte(inputMagic), r.inputHeader()...))
		for i, unit := range info.Video.Units {
			for _, part := range inputFrame(unit.PTS.Sub(info.Video.Units[0].PTS), h26x.WithoutOrientation(h26x.HEVC, info.Video.Frame(i).Data)) {
				_, _ = proc.stdin.Write(part) // Its exit says if it has stopped reading.
			}
		}
	}()
	holed, err := io.Copy(io.Discard, outputs[0])
	<-proc.exited
	return holed > 0 || err != nil || proc.exit != nil
}
