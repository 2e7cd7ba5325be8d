package slate

import (
	"image"
	"sync"

	"github.com/tombola-live/tombola/internal/media/h26x"
)

// DefaultPicture returns a keyframe with a pause sign on dark grey. It has no words, since viewers speak any language.
var DefaultPicture = sync.OnceValue(func() []byte {
	const background, sign, noColor = 32, 176, 128
	img := image.NewYCbCr(image.Rect(0, 0, 640, 360), image.YCbCrSubsampleRatio420)
	bars := []image.Rectangle{image.Rect(288, 144, 312, 216), image.Rect(328, 144, 352, 216)}
	for i := range img.Y {
		img.Y[i] = background
		if at := image.Pt(i%img.YStride, i/img.YStride); at.In(bars[0]) || at.In(bars[1]) {
			img.Y[i] = sign
		}
	}
	for i := range img.Cb {
		img.Cb[i], img.Cr[i] = noColor, noColor
	}
	return h26x.EncodeKeyframe(img, h26x.LeastQuantizer)
})
