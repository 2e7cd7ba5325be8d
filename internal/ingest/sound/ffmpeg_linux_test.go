package sound_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/sound"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

var encodings = map[string]string{
	"Opus": "-c:a libopus", "Opus in mono, 60 ms": "-c:a libopus -ac 1 -frame_duration 60",
	"MP3": "-c:a libmp3lame -ar 44100", "MP3 at 22 kHz": "-c:a libmp3lame -ar 22050 -ac 1", "MP2": "-c:a mp2",
	"MP3 at 11 kHz": "-c:a libmp3lame -ar 11025", "MP3 at 8 kHz": "-c:a libmp3lame -ar 8000",
	"AC-3 in 5.1": "-c:a ac3 -ac 6", "AC-3 as DVB has it": "-c:a ac3 -ar 44100 -mpegts_flags system_b",
}

// beeps has one at the start of each second.
const beeps = `aevalsrc=0.5*sin(2*PI*1000*t)*lt(mod(t\,1)\,0.1):s=48000:c=stereo:d=8`

func ffmpeg(t testing.TB, input []byte, args string) []byte {
	cmd := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error "+args+" -")...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), os.Stderr
	output, err := cmd.Output()
	require.NoError(t, err)
	return output
}

type message struct {
	codec mpegts.Codec
	mpegts.Frame
}

func messagesOf(t testing.TB, stream []byte) (all []message) {
	reader := mpegts.Reader{Converts: true, OnFrame: func(codec mpegts.Codec, f mpegts.Frame) error {
		f.Data = slices.Clone(f.Data)
		all = append(all, message{codec, f})
		return nil
	}}
	_, err := reader.Write(stream)
	require.NoError(t, err)
	require.NoError(t, reader.Flush())
	return all
}

func convert(t *testing.T, messages []message) (frames []mpegts.Frame) {
	c := sound.Converter{
		Launcher:  new(engine.SoundConverter),
		OnFrame:   func(f mpegts.Frame) error { frames = append(frames, f); return nil },
		OnDropped: func(error) { t.Error("a frame was dropped") },
	}
	for _, m := range messages {
		require.NoError(t, c.Add(m.codec, m.Frame))
	}
	require.NoError(t, c.Flush())
	return frames
}

// onsets returns when each beep begins in MPEG-TS, in ms by its timestamps.
func onsets(t *testing.T, stream []byte) (all []float64) {
	pcm, quiet := ffmpeg(t, stream, "-copyts -f mpegts -i - -af aresample=48000:async=1:min_hard_comp=0.01:first_pts=0 -ac 1 -f s16le"), math.MaxInt32
	for i := 0; i < len(pcm); i += 2 {
		if quiet++; math.Abs(float64(int16(binary.LittleEndian.Uint16(pcm[i:])))) > 2000 {
			if quiet > 24000 {
				all = append(all, float64(i/2)/48)
			}
			quiet = 0
		}
	}
	return all
}

func TestConvertedSoundIsHeardWhenTheOriginalWouldBe(t *testing.T) {
	tier.System(t)
	for name, flags := range encodings {
		t.Run(name, func(t *testing.T) {
			original := ffmpeg(t, nil, "-f lavfi -i "+beeps+" "+flags+" -f mpegts")
			want := onsets(t, original)
			require.Len(t, want, 8)
			got := onsets(t, mpegts.Write(0, nil, convert(t, messagesOf(t, original))))
			require.Len(t, got, 8)
			require.InDeltaSlice(t, want[1:], got[1:], 3)
		})
	}
}

func TestLostAndDamagedSoundPutsNoneAfterItOutOfSync(t *testing.T) {
	tier.System(t)
	for _, name := range []string{"Opus", "MP3", "AC-3 in 5.1"} {
		t.Run(name, func(t *testing.T) {
			original := ffmpeg(t, nil, "-f lavfi -i "+beeps+" "+encodings[name]+" -pes_payload_size 0 -f mpegts")
			messages := messagesOf(t, original)
			for _, m := range messages[len(messages)*2/8+8:][:5] {
				m.Data[0] |= 3 // In Opus, this says that the next byte counts the frames.
				copy(m.Data[8:], bytes.Repeat([]byte{0xff}, 40))
				if m.codec != mpegts.Opus {
					m.Data[0] = messages[0].Data[0]
				} else {
					m.Data[1] = 0x81
				}
			}
			messages = slices.Delete(messages, len(messages)*4/8+8, len(messages)*4/8+14)
			want, got := onsets(t, original), onsets(t, mpegts.Write(0, nil, convert(t, messages)))
			require.InDeltaSlice(t, want[5:], got[len(got)-3:], 3)
		})
	}
}

// Chromium sends that once it has heard of lost packets, if it is allowed to.
func TestOpusWithErrorCorrectionIsNotGarbled(t *testing.T) {
	tier.System(t)
	original := ffmpeg(t, nil, "-f lavfi -i aevalsrc=0.3*sin(2*PI*t*(500+50*t)):s=48000:d=4 -ac 2 -c:a libopus -b:a 128k -fec 1 -packet_loss 20 -application voip -f mpegts")
	pcm := ffmpeg(t, mpegts.Write(0, nil, convert(t, messagesOf(t, original))), "-f mpegts -i - -ss 2.5 -t 1 -ac 1 -f s16le")
	periods := 0
	for i := 3; i < len(pcm); i += 2 {
		if int8(pcm[i-2]) < 0 && int8(pcm[i]) >= 0 {
			periods++
		}
	}
	require.InDelta(t, 800, periods, 5, "the pitch rises by 100 Hz a second")
}

func TestAChangeOfLayoutOrRateMovesNoSound(t *testing.T) {
	tier.System(t)
	var messages []message
	var want []float64
	for i, name := range []string{"AC-3 in 5.1", "AC-3 as DVB has it", "MP3"} {
		original := ffmpeg(t, nil, fmt.Sprintf("-f lavfi -i %s %s -ss 0.5 -t 1.9 -output_ts_offset %d -f mpegts", beeps, encodings[name], 2*i))
		messages, want = append(messages, messagesOf(t, original)...), append(want, onsets(t, original)...)
	}
	require.Len(t, want, 6)
	require.InDeltaSlice(t, want, onsets(t, mpegts.Write(0, nil, convert(t, messages))), 3)
}

// BenchmarkConversion sends 20 s of noise in real time. It reports the process's share of a core, and how long after its end came each frame.
func BenchmarkConversion(b *testing.B) {
	for _, name := range []string{"Opus", "MP3", "AC-3 in 5.1"} {
		b.Run(name, func(b *testing.B) {
			const seconds, frameLength = 20, 1024 * time.Second / 48000
			messages := messagesOf(b, ffmpeg(b, nil, "-f lavfi -i anoisesrc=c=pink:d=20:seed=1 -f lavfi -i anoisesrc=c=pink:d=20:seed=2 -filter_complex amerge "+encodings[name]+" -pes_payload_size 0 -f mpegts"))
			var began time.Time
			var delays []time.Duration
			due := func(pts mpegts.Time) time.Time {
				return began.Add(time.Duration(pts.Sub(messages[0].PTS)) * time.Millisecond / mpegts.TicksPerMs)
			}
			c := sound.Converter{Launcher: new(engine.SoundConverter), OnDropped: func(error) { b.Fail() }, OnFrame: func(f mpegts.Frame) error {
				delays = append(delays, time.Since(due(f.PTS).Add(frameLength)))
				return nil
			}}
			require.NoError(b, c.Add(messages[0].codec, messages[0].Frame))
			before := engine.CPUTime()
			began = time.Now()
			for i, m := range messages[1 : len(messages)-1] {
				time.Sleep(time.Until(due(messages[i+2].PTS))) // A frame is sent once it has been heard.
				require.NoError(b, c.Add(m.codec, m.Frame))
			}
			b.ReportMetric(100*(engine.CPUTime()-before).Seconds()/seconds, "%core")
			c.Close()
			slices.Sort(delays)
			b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
