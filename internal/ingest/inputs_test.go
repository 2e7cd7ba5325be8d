package ingest_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// Each source, decoded alone, must give exactly its share of the original's pictures.
func TestEveryKindOfStreamIsCutWithoutLoss(t *testing.T) {
	t.Parallel()
	for _, sample := range samples.All {
		t.Run(sample.Name, func(t *testing.T) {
			t.Parallel()
			path, parts := sample.Make(t)
			w := newWorld(t, &pipeline{})
			if sample.RTMP() {
				samples.FFmpeg(t, "-copyts", "-i", path, "-c", "copy", "-f", "flv", w.rtmpURL(key))
			} else {
				require.NoError(t, publisher.ServePipe(t.Context(), w.server, key, bytes.NewReader(read(t, path))))
			}
			await(t, "the end", w.ended)
			requireWhole(t, sample, parts, w.listed())
			assert.Equal(t, []proof.Position{proof.Position(len(w.listed()))}, w.ends)
		})
	}
}

func TestEveryKindOfStreamIsCutWithoutLossInRealTime(t *testing.T) {
	t.Parallel()
	for _, sample := range samples.All {
		t.Run(sample.Name, func(t *testing.T) {
			t.Parallel()
			path, parts := sample.Make(t)
			stream := read(t, path)
			if sample.RTMP() {
				// ffmpeg's muxer would keep the last of an audio track that stops until the end of the file.
				info, err := mpegts.Scan(samples.FFmpeg(t, "-copyts", "-i", path, "-c", "copy", "-f", "mpegts", "-"))
				require.NoError(t, err)
				stream = mpegts.Write(info.Video.Codec, info.Video.Frames(), info.Audio.Frames())
			}
			p, leads := watched()
			synctest.Test(t, func(t *testing.T) {
				input, feed := io.Pipe()
				go func() {
					defer feed.Close()
					for packet := range slices.Chunk(stream, mpegts.PacketBytes) {
						time.Sleep(5 * time.Second * time.Duration(sample.Segments*mpegts.PacketBytes) / time.Duration(len(stream)))
						_, _ = feed.Write(packet)
					}
				}()
				require.NoError(t, publisher.ServePipe(t.Context(), ingest.NewServer(p), key, input))
			})
			assert.Greater(t, slices.Max(leads()), time.Second, "segments leave before they are whole")
			requireWhole(t, sample, parts, p.listed())
		})
	}
}

func requireWhole(t *testing.T, sample samples.Sample, parts []string, segments []submitted) {
	var want, got []string
	for _, part := range parts {
		want = append(want, pictures(t, part)...)
	}
	require.Len(t, want, sample.Frames)
	_, audio := samples.Decode(t, parts...)

	discontinuities, audioFrames, muted := 0, 0, sample.Name == "late-audio.flv" || sample.Name == "audio-stops.flv"
	for i, s := range segments {
		t.Logf("%d ms, pre-roll %d, %d frames, discontinuity %t", s.Source.DurationMs, s.Source.LeadIn, s.Source.Frames, s.Source.Discontinuity)
		require.EqualValues(t, i, s.Source.Position)
		_, err := engine.Expect(engine.FFmpeg, &s.Source, s.Data)
		require.NoError(t, err)
		if s.Source.Discontinuity {
			discontinuities++
		}
		if i+1 < len(segments) && !segments[i+1].Source.Discontinuity {
			assert.InDelta(t, 2000, s.Source.DurationMs, 450)
		}
		info, err := mpegts.Scan(s.Data)
		require.NoError(t, err)
		require.Equal(t, [2]bool{len(want) > 0, len(audio) > 0}, [2]bool{s.Source.Frames > 0, len(info.Audio.Units) > 0}, "the tracks of segment %d", i)
		const silenceBytes = 11
		sounds := info.Audio.Sounds()
		if sample.Name == "late-video.flv" && i == len(segments)-1 { // Its sound ends 0.1 s early.
			for range 5 {
				if last := len(sounds) - 1; len(sounds[last].Data) == silenceBytes {
					sounds = sounds[:last]
				}
			}
		}
		audioFrames += len(slices.DeleteFunc(sounds, func(f mpegts.Frame) bool { return muted && len(f.Data) == silenceBytes }))
		if s.Source.Frames == 0 {
			continue
		}
		path := filepath.Join(t.TempDir(), "source.ts")
		require.NoError(t, os.WriteFile(path, s.Data, 0o600))
		decoded := pictures(t, path)
		require.Len(t, decoded, len(info.Video.Units), "every frame of a source decodes")
		got = append(got, decoded[s.Source.LeadIn:][:s.Source.Frames]...)
		for _, frame := range info.Video.Frames() {
			require.Equal(t, sample.Captions, bytes.Contains(frame.Data, []byte(samples.CaptionMark)))
		}
	}
	if sample.Name == "late-video.flv" {
		got = slices.Compact(got) // Its first picture is shown from the start.
	}
	assert.Equal(t, want, got)
	assert.Len(t, audio, audioFrames)
	assert.Equal(t, sample.Discontinuities, discontinuities, "discontinuities")
	assert.Equal(t, sample.Segments, len(segments), "segments")
}

// pictures returns a checksum of each decoded picture.
func pictures(t *testing.T, path string) (sums []string) {
	output := samples.FFmpeg(t, "-threads", "1", "-i", path, "-c:a", "copy", "-fps_mode", "passthrough", "-f", "framecrc", "-")
	if !bytes.Contains(output, []byte("#media_type 0: video")) {
		return nil
	}
	for line := range strings.Lines(string(output)) {
		if strings.HasPrefix(line, "0,") {
			sums = append(sums, strings.TrimSpace(strings.Split(line, ",")[5]))
		}
	}
	return sums
}

func TestOtherCodecsAreRefusedByName(t *testing.T) {
	t.Parallel()
	const inputs = "-f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=48000 -t 1 "
	for name, codecs := range map[string]string{
		"MPEG-2 video": "-c:v mpeg2video -c:a aac", "MP2": "-c:v libx264 -c:a mp2", "AC-3": "-c:v libx264 -c:a ac3", "Opus": "-c:v libx264 -c:a libopus",
		"VP9": "-c:v libvpx-vp9 -deadline realtime -c:a aac",
	} {
		data := read(t, samples.Encode(t, "in.ts", inputs+codecs))
		err := publisher.ServePipe(t.Context(), ingest.NewServer(&pipeline{}), key, bytes.NewReader(data))
		require.ErrorIs(t, err, ingest.ErrMalformed)
		assert.ErrorContains(t, err, name)
	}
	w := newWorld(t, &pipeline{})
	for name, codecs := range map[string]string{"Sorenson H.263": "-c:v flv -an", "MP3": "-c:v libx264 -tune zerolatency -c:a libmp3lame"} {
		arguments := strings.Fields("-re -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=44100 -t 30 " + codecs + " -f flv " + w.rtmpURL(key))
		assert.Contains(t, ffmpegFails(t, arguments...), name)
	}
	assert.Empty(t, w.ends)
}
