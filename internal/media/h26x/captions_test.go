package h26x_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/h26x"
)

func TestCaptionChannelsAreFoundByTheirControlCodes(t *testing.T) {
	const slice = "\x00\x00\x01\x65\x88"
	require.Zero(t, h26x.CaptionChannels(h26x.H264, []byte(slice)))
	for pair, want := range map[string]uint8{
		"\xfc\x80\x80": 0b0001, "\xfc\x94\x20": 0b0001, "\xfc\x1c\x20": 0b0011, "\xfd\x15\x20": 0b0101, "\xfd\x9d\x20": 0b1001,
		"\xf9\x15\x20": 0b0001, "\xfe\x15\x20": 0b0001, "\xfd\x01\x03": 0b0001,
	} {
		frame := "\x00\x00\x01\x06\x04\x0e\xb5\x00\x31GA94\x03\x41\xff" + pair + "\xff\x80" + slice
		require.Equal(t, want, h26x.CaptionChannels(h26x.H264, []byte(frame)), "%x", pair)
	}
}
