package ingest_test

import (
	"bytes"
	"io"
	"net"
	"os/exec"
	"slices"
	"sort"
	"testing"
	"testing/iotest"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// A wire notes when each byte was passed on. It carries at most bitrate, if that is set.
type wire struct {
	to      io.Writer
	bitrate int
	free    time.Time
	sent    []byte
	ends    []int
	times   []time.Time
}

func (w *wire) Write(data []byte) (int, error) {
	if now := time.Now(); now.Sub(w.free) > 5*time.Millisecond {
		w.free = now
	}
	for piece := range slices.Chunk(data, 7*mpegts.PacketBytes) {
		if w.bitrate > 0 {
			w.free = w.free.Add(time.Duration(8*len(piece)) * time.Second / time.Duration(w.bitrate))
			time.Sleep(time.Until(w.free))
		}
		w.sent = append(w.sent, piece...)
		w.ends, w.times = append(w.ends, len(w.sent)), append(w.times, time.Now())
		if _, err := w.to.Write(piece); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// sendRTMP and sendTS have ffmpeg send a file in real time, and return the offset at which each picture ends.
func sendRTMP(b *testing.B, w *world, path string, through *wire) (ends []int) {
	tap, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer tap.Close()
	cmd := exec.CommandContext(b.Context(), "ffmpeg", "-re", "-i", path, "-c", "copy", "-tcp_nodelay", "1", "-f", "flv", "rtmp://"+tap.Addr().String()+"/live/"+key)
	require.NoError(b, cmd.Start())
	near, err := tap.Accept()
	require.NoError(b, err)
	defer near.Close()
	far, err := net.Dial("tcp", w.rtmp)
	require.NoError(b, err)
	defer far.Close()
	go io.Copy(near, far) //nolint:errcheck // It ends with the connections.
	through.to = far
	_, _ = io.Copy(through, near)
	require.NoError(b, cmd.Wait())

	sent := bytes.NewReader(through.sent)
	conn, _, err := rtmp.Open(struct {
		io.Reader
		io.Writer
	}{iotest.OneByteReader(sent), io.Discard})
	require.NoError(b, err)
	for err = conn.Accept(); err == nil; {
		var codec mpegts.Codec
		var frame mpegts.Frame
		// The parameter sets come as a frame of their own.
		if codec, frame, err = conn.ReadFrame(); codec == mpegts.H264 && len(frame.Data) > 100 {
			ends = append(ends, len(through.sent)-sent.Len())
		}
	}
	return ends
}

func sendTS(b *testing.B, path string, to io.WriteCloser, through *wire) (ends []int) {
	defer to.Close()
	cmd := exec.CommandContext(b.Context(), "ffmpeg", "-re", "-i", path, "-c", "copy", "-f", "mpegts", "-")
	through.to, cmd.Stdout = to, through
	require.NoError(b, cmd.Run())
	for at := 0; at < len(through.sent); at += mpegts.PacketBytes {
		if p := through.sent[at:]; p[1]&0x1f == 1 && p[2] == 0 {
			if p[1]&0x40 != 0 {
				ends = append(ends, 0)
			}
			ends[len(ends)-1] = at + mpegts.PacketBytes
		}
	}
	return ends
}

// BenchmarkTrailer times ingest from the last byte of a segment's last picture to its trailer, with 720p30 at 4 Mbit/s.
func BenchmarkTrailer(b *testing.B) {
	path := samples.Encode(b, "in.flv", "-f lavfi -i testsrc2=s=1280x720:r=30,noise=alls=12,noise=alls=3:allf=t -f lavfi -i sine=r=48000 -t 20 "+
		"-c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -b:v 4M -maxrate 4M -bufsize 4M -c:a aac")
	silent := samples.Encode(b, "silent.flv", "-i "+path+" -c copy -an")
	for name, send := range map[string]func(*testing.B, *world, *wire) []int{
		"rtmp":        func(b *testing.B, w *world, through *wire) []int { return sendRTMP(b, w, path, through) },
		"rtmp-silent": func(b *testing.B, w *world, through *wire) []int { return sendRTMP(b, w, silent, through) },
		"rtmp-8-Mbit": func(b *testing.B, w *world, through *wire) []int {
			through.bitrate = 8e6
			return sendRTMP(b, w, path, through)
		},
		"pipe": func(b *testing.B, w *world, through *wire) []int {
			stream, feed := io.Pipe()
			go publisher.ServePipe(b.Context(), w.server, key, stream) //nolint:errcheck // The frames are counted.
			return sendTS(b, path, feed, through)
		},
		"srt": func(b *testing.B, w *world, through *wire) []int {
			config := gosrt.DefaultConfig()
			config.StreamId = key
			conn, err := gosrt.Dial("srt", w.srt, config)
			require.NoError(b, err)
			return sendTS(b, path, conn, through)
		},
	} {
		b.Run(name, func(b *testing.B) {
			var delays []time.Duration
			for b.Loop() {
				p, _ := watched()
				w, through, frames := newWorld(b, p), &wire{}, 0
				ends := send(b, w, through)
				await(b, "the end", w.ended)
				require.Len(b, ends, 600)
				for _, s := range w.listed()[:9] {
					frames += int(s.Source.Frames)
					delays = append(delays, s.Ingested.Sub(through.times[sort.SearchInts(through.ends, ends[frames-1])]))
				}
			}
			slices.Sort(delays)
			b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(delays[len(delays)-1].Seconds()*1000, "max-ms")
		})
	}
}
