package engine

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// Nobody follows these logs, as if their goroutines never ran.
func TestNoFrameIsReleasedAheadOfItsLog(t *testing.T) {
	const damage, report = "[h264 @ 0x1] [error] error while decoding MB 1 2\n", "frame=1\nfps=0\nprogress=continue\n"
	for name, c := range map[string]struct {
		decoder, encoder string
		released         int
	}{
		"silence":                    {"", "", 1},
		"damage":                     {damage, "", 1},
		"a decoder's shortage":       {"[h264 @ 0x1] [error] get_buffer() failed\n" + damage, "", 0},
		"a report inside that line":  {"[h264 @ 0x1] [error] get_buf" + report + "fer() failed\n", "", 0},
		"a warning of a shortage":    {"[warning] Cannot allocate memory\n" + damage, "", 0},
		"an encoder's shortage":      {"", "x264 [error]: malloc of size 9 failed\n", 0},
		"an error that is not known": {"[scale @ 0x1] [error] no\n", "", 0},
	} {
		var processes []*process
		for _, text := range []string{c.decoder, c.encoder} {
			r, w, err := os.Pipe()
			require.NoError(t, err)
			t.Cleanup(func() { closeAll([]*os.File{r, w}) })
			_, err = w.WriteString(text)
			require.NoError(t, err)
			processes = append(processes, &process{log: newProcessLog(r, func(error) {}, func() {})})
		}
		p := &pipeline{frames: [][]mpegts.Frame{nil}, withheld: [][]mpegts.Frame{{{}}}}
		p.releaseFrames(t.Context(), processes)
		require.Len(t, p.frames[0], c.released, name)
	}
}
