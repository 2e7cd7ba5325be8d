package validate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

func TestSize(t *testing.T) {
	for _, c := range []struct{ width, height, pixelWidth, pixelHeight, profile, wantWidth, wantHeight int }{
		{1920, 1080, 1, 1, 720, 1280, 720},
		{1280, 720, 1, 1, 480, 854, 480},
		{720, 1280, 1, 1, 360, 360, 640},
		{640, 360, 1, 1, 720, 640, 360},
		{321, 181, 1, 1, 720, 320, 180},
		{1440, 1080, 4, 3, 720, 1280, 720},
		{720, 480, 8, 9, 720, 640, 480},
		{1280, 720, 1, 1, 361, 640, 360},
		{4096, 2, 1, 1, 0, 4096, 2},
	} {
		e := Expectation{Info: mpegts.Info{Picture: h26x.Picture{Width: c.width, Height: c.height, PixelWidth: c.pixelWidth, PixelHeight: c.pixelHeight}}}
		width, height := e.Size(proof.Profile{Height: uint16(c.profile)})
		require.Equal(t, [2]int{c.wantWidth, c.wantHeight}, [2]int{width, height}, "%+v", c)
	}
}
