package mpegts

import (
	"errors"
	"strconv"

	"github.com/tombola-live/tombola/internal/media/h26x"
)

// describeVideo reads no more of the first frame than it takes to reach a slice.
func (i *Info) describeVideo() error {
	for limit := 128; ; limit *= 16 {
		d, err := h26x.Describe(h26x.Codec(i.Video.Codec), i.Video.Head(0, limit))
		if !errors.Is(err, h26x.ErrNoPicture) || limit >= i.Video.Units[0].bytes {
			i.Picture, i.Coding, i.Video.Name = d.Picture, d.Coding, d.Name
			return err
		}
	}
}

func (i *Info) describeAudio() error {
	header := i.Audio.Head(0, 7)
	if len(header) < 7 || header[0] != 0xff || header[1]&0xf6 != 0xf0 {
		return errors.New("the AAC does not begin with an ADTS header")
	}
	i.Audio.Name = "mp4a.40." + strconv.Itoa(int(header[2]>>6)+1)
	return nil
}
