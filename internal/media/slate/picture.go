package slate

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/color"
	"sort"

	"github.com/disintegration/imaging"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/process/crash"
)

// This file turns a user's image into a keyframe. That is done once, by the command or the API, so no gateway decodes an image.

// Limits on an image.
const (
	MaxImageBytes = 8 << 20
	maxImageSide  = 4096
	minImageSide  = 16
)

// blurredAbove is the quantizer past which a smaller picture looks better.
const blurredAbove = 36

// Encode turns a PNG or a JPEG into a keyframe of up to 1280 by 720 pixels, or 720 by 1280. maxBytes must be some thousands. Its errors are for the user.
func Encode(file []byte, maxBytes int) ([]byte, error) {
	img, err := decode(file)
	if err != nil {
		return nil, err
	}
	for long, short := 1280, 720; ; long, short = long*3/4, short*3/4 {
		width, height := long, short
		if img.Bounds().Dx() < img.Bounds().Dy() {
			width, height = short, long
		}
		planes := toVideoRange(imaging.Fit(img, width, height, imaging.CatmullRom))
		encode := func(steps int) []byte { return h26x.EncodeKeyframe(planes, h26x.LeastQuantizer+steps) }
		const choices = blurredAbove - h26x.LeastQuantizer + 1
		if len(encode(choices-1)) <= maxBytes {
			return encode(sort.Search(choices-1, func(steps int) bool { return len(encode(steps)) <= maxBytes })), nil
		}
	}
}

func decode(file []byte) (image.Image, error) {
	config, format, err := image.DecodeConfig(bytes.NewReader(file))
	switch long, short := max(config.Width, config.Height), min(config.Width, config.Height); {
	case len(file) > MaxImageBytes:
		return nil, fmt.Errorf("the image has %d bytes; the most is %d MiB", len(file), MaxImageBytes>>20)
	case format != "png" && format != "jpeg":
		return nil, errors.New("the image must be a PNG or a JPEG")
	case err != nil:
		return nil, fmt.Errorf("the image is damaged: %w", err)
	case long > maxImageSide || short < minImageSide:
		return nil, fmt.Errorf("the image is %dx%d; each side must be from %d to %d pixels", config.Width, config.Height, minImageSide, maxImageSide)
	}
	var img image.Image
	err = crash.Contain(func() (err error) {
		img, err = imaging.Decode(bytes.NewReader(file))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the image is damaged: %w", err)
	}
	return withBars(upright(img, format, file)), nil
}

// withBars puts a banner between black bars, so that it has enough rows and columns at any size.
func withBars(img image.Image) image.Image {
	const widest = 4
	size := img.Bounds().Size()
	barred := image.Pt(max(size.X, size.Y/widest), max(size.Y, size.X/widest))
	if barred == size {
		return img
	}
	return imaging.PasteCenter(imaging.New(barred.X, barred.Y, color.Black), img)
}

// toVideoRange converts to BT.709 in limited range, on black. It drops an odd last row or column.
func toVideoRange(img *image.NRGBA) *image.YCbCr {
	out := image.NewYCbCr(image.Rect(0, 0, img.Rect.Dx()&^1, img.Rect.Dy()&^1), image.YCbCrSubsampleRatio420)
	for at := range out.Cb {
		var cb, cr float64
		for corner := range 4 {
			x, y := at%out.CStride*2+corner%2, at/out.CStride*2+corner/2
			r, g, b := onBlack(img.NRGBAAt(x, y))
			luma := 0.2126*r + 0.7152*g + 0.0722*b
			out.Y[out.YOffset(x, y)] = uint8(16.5 + 219*luma)
			cb, cr = cb+(b-luma)/1.8556, cr+(r-luma)/1.5748
		}
		out.Cb[at], out.Cr[at] = uint8(128.5+224*cb/4), uint8(128.5+224*cr/4)
	}
	return out
}

// onBlack returns values from 0 to 1.
func onBlack(c color.NRGBA) (r, g, b float64) {
	scale := float64(c.A) / (255 * 255)
	return scale * float64(c.R), scale * float64(c.G), scale * float64(c.B)
}
