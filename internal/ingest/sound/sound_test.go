package sound

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

var (
	// packet is 20 ms of silence in Opus.
	packet     = []byte{0xf8, 0xff, 0xfe}
	silentAAC  = aac.SilenceLike([]byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x1f, 0xfc, 0})
	packetTime = int64(20 * mpegts.TicksPerMs)
)

// A fakeLauncher's processes give silence for each packet of Opus or frame of AC-3, until the first of them does something else after a second.
type fakeLauncher struct {
	fault   func(ctx context.Context, output io.Writer)
	started int
}

func (l *fakeLauncher) Start(ctx context.Context, _ bool) (io.WriteCloser, io.ReadCloser, error) {
	input, toInput := io.Pipe()
	fromOutput, output := io.Pipe()
	context.AfterFunc(ctx, func() { input.Close(); output.Close() })
	l.started++
	faulty := l.started == 1 && l.fault != nil
	go func() {
		defer output.Close()
		for buffer, samples, frames := make([]byte, 1<<16), 0, 0; ; {
			n, err := input.Read(buffer)
			if samples += 960*bytes.Count(buffer[:n], packet) + 1536*bytes.Count(buffer[:n], []byte(ac3Start)); err != nil {
				samples += 2 * aac.BlockSamples
			}
			for ; (frames+1)*aac.BlockSamples <= samples; frames++ {
				_, _ = output.Write(silentAAC)
			}
			if faulty && samples > outputRate {
				l.fault(ctx, output)
				return
			} else if err != nil {
				return
			}
		}
	}()
	return toInput, fromOutput, nil
}

func TestSoundGoesOnAfterItsProcessFails(t *testing.T) {
	for name, fault := range map[string]func(context.Context, io.Writer){
		"it dies":           func(context.Context, io.Writer) {},
		"it hangs":          func(ctx context.Context, _ io.Writer) { <-ctx.Done() },
		"it writes garbage": func(ctx context.Context, w io.Writer) { _, _ = w.Write(make([]byte, 100)); <-ctx.Done() },
		"it writes too much": func(ctx context.Context, w io.Writer) {
			for ctx.Err() == nil {
				_, _ = w.Write(silentAAC)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var stamps []mpegts.Time
				launcher, dropped, began := &fakeLauncher{fault: fault}, 0, time.Now()
				c := Converter{Launcher: launcher, OnDropped: func(error) { dropped++ }, OnFrame: func(f mpegts.Frame) error { stamps = append(stamps, f.PTS); return nil }}
				for i := range int64(500) {
					require.NoError(t, c.Add(mpegts.Opus, mpegts.Frame{PTS: mpegts.Time(i * packetTime), Data: packet}))
					synctest.Wait()
				}
				require.NoError(t, c.Flush())
				require.Equal(t, 2, launcher.started)
				require.Equal(t, 13, dropped, "a quarter of a second")
				require.LessOrEqual(t, time.Since(began), patience, "that is all that the video waits")
				require.IsIncreasing(t, stamps)
				require.Greater(t, len(stamps), 9*outputRate/aac.BlockSamples)
				require.InDelta(t, 500*packetTime, int64(stamps[len(stamps)-1]), 2*float64(packetTime))
			})
		})
	}
}

func TestTheSendersTimestampsAreKeptAcrossAJumpAndAWrap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stamps []mpegts.Time
		c := Converter{Launcher: new(fakeLauncher), OnFrame: func(f mpegts.Frame) error { stamps = append(stamps, f.PTS); return nil }}
		first := mpegts.Time(0).Add(-10 * packetTime)
		for i := range int64(64) {
			require.NoError(t, c.Add(mpegts.Opus, mpegts.Frame{PTS: first.Add(i*packetTime + i/32*90000), Data: packet}))
		}
		require.NoError(t, c.Flush())
		require.Len(t, stamps, 60)
		for i, stamp := range stamps {
			require.Equal(t, first.Add(int64(i*1920+i/30*90000)), stamp)
		}
	})
}

// ac3Start begins a frame of 128 bytes and 32 ms.
const ac3Start = "\x0b\x77\x00\x00\x00\x40"

// convertLayouts converts a frame of AC-3 for each letter, which is in stereo for an s and otherwise in 5.1.
func convertLayouts(t *testing.T, letters string) (stamps []mpegts.Time, dropped []error, started int) {
	synctest.Test(t, func(t *testing.T) {
		launcher := new(fakeLauncher)
		c := Converter{Launcher: launcher, OnDropped: func(cause error) { dropped = append(dropped, cause) }, OnFrame: func(f mpegts.Frame) error { stamps = append(stamps, f.PTS); return nil }}
		for i, letter := range letters {
			frame := append([]byte(ac3Start+"\xe1"), make([]byte, 121)...)
			if letter == 's' {
				frame[len(ac3Start)] = 0x40
			}
			require.NoError(t, c.Add(mpegts.AC3, mpegts.Frame{PTS: mpegts.Time(i * 32 * mpegts.TicksPerMs), Data: frame}))
		}
		require.NoError(t, c.Flush())
		started = launcher.started
	})
	return stamps, dropped, started
}

func TestSoundGoesOnWhenItsLayoutChanges(t *testing.T) {
	surround, stereo := strings.Repeat("x", 100), strings.Repeat("s", 31)
	stamps, dropped, started := convertLayouts(t, "s"+surround+stereo+surround+stereo+surround+"sss")
	require.Empty(t, dropped)
	require.Equal(t, 7, started)
	for i, stamp := range stamps[1:] {
		require.InDelta(t, 1, float64(stamp.Sub(stamps[i]))/1920, 0.5, "frame %d", i)
	}
	require.InDelta(t, 366*32, int64(stamps[len(stamps)-1])/mpegts.TicksPerMs, 22)
}

func TestOnlyTheOddFramesAreDropped(t *testing.T) {
	_, dropped, started := convertLayouts(t, strings.Repeat("xxxxxxxxxxxxxxxxxxxxs", 10)+"s")
	require.Equal(t, slices.Repeat([]error{ErrOdd}, 11), dropped)
	require.Equal(t, 1, started)

	_, _, started = convertLayouts(t, strings.Repeat("xxxsss", 50))
	require.Less(t, started, 25, "in 10 s")
}

type missingLauncher struct{}

func (missingLauncher) Start(context.Context, bool) (io.WriteCloser, io.ReadCloser, error) {
	return nil, nil, errors.New("no ffmpeg")
}

func TestSoundThatCannotBeConvertedIsRefused(t *testing.T) {
	c := Converter{Launcher: missingLauncher{}}
	require.EqualError(t, c.Add(mpegts.Opus, mpegts.Frame{Data: packet}), "Opus cannot be converted here, so send AAC: no ffmpeg")
	for _, codec := range []mpegts.Codec{mpegts.AC3, mpegts.MPEGAudio} {
		require.ErrorContains(t, new(Converter).Add(codec, mpegts.Frame{Data: slices.Repeat([]byte("noise"), 10000)}), "no frame of that can be read")
	}
}

func FuzzHeaders(f *testing.F) {
	f.Add([]byte("\x0b\x77\x00\x00\x1e\x40\xe1\xff"))
	f.Add([]byte("\xff\xfb\x90\x64\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, codec := range []mpegts.Codec{mpegts.AC3, mpegts.MPEGAudio, mpegts.Opus} {
			if len(data) >= headerBytes || codec == mpegts.Opus && len(data) > 0 {
				h := readHeader(codec, data)
				require.Equal(t, h.size > 0, h.length > 0)
			}
		}
	})
}
