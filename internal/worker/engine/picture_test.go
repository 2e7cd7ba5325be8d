package engine

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// Pictures that are made on the spot. Each takes a width, a height and a frame rate.
const (
	// stillPicture has the sharp edges of a page of text, and a pointer that moves.
	stillPicture = `-f lavfi -i cellauto=s=%[1]dx%[2]d:r=%[3]d:rule=73:ratio=0.1:seed=1:full=1,trim=end_frame=1,crop=iw/2:ih/2,` +
		`scale=%[1]d:%[2]d:flags=neighbor,negate,drawbox=x=iw/3:color=white:t=fill,format=yuv420p,loop=-1:1,setpts=N/%[3]d/TB[page];` +
		`color=red:s=8x12:r=%[3]d[pointer];[page][pointer]overlay=W/2+W/4*sin(t):H/2`
	// movingPicture never holds still, like a game.
	movingPicture = `-f lavfi -i mandelbrot=s=%[1]dx%[2]d:r=%[3]d:maxiter=64:start_scale=0.6,trim=end_frame=1,loop=-1:1,setpts=N/%[3]d/TB,` +
		`scroll=h=0.01,rotate=2*t,noise=c0s=6:c0f=t`
)

// A broadcast is what an encoder sent, and the sources that it was cut into.
type broadcast struct {
	file    string
	sources []*validate.Expectation
	// lookahead is that of the continuous encoder, in frames.
	lookahead int
}

// newBroadcast encodes some seconds of an input as OBS does by default, with filler, and cuts them as a gateway does.
func newBroadcast(t testing.TB, input string, seconds, kbps int) broadcast {
	data := command(t, nil, input+fmt.Sprintf(` -an -t %d -pix_fmt yuv420p -c:v libx264 -preset veryfast -threads 1 -b:v %[2]dk -maxrate %[2]dk -bufsize %[2]dk
		-nal-hrd cbr -g 999 -sc_threshold 0 -force_key_frames expr:gte(t,2*n_forced) -f mpegts -`, seconds, kbps))
	b := broadcast{file: filepath.Join(t.TempDir(), "broadcast.ts")}
	require.NoError(t, os.WriteFile(b.file, data, 0o600))
	var header proof.Header
	var whole []byte
	cutter := segmenter.New(func(c segmenter.Chunk) error {
		if c.Header != nil {
			header, whole = *c.Header, nil
		}
		if whole = append(whole, c.Data...); !c.Last {
			return nil
		}
		statement := header.Source(proof.Sum(whole), &proof.Source{DurationMs: c.Ms, Frames: c.Frames})
		source, err := Expect(FFmpeg, &statement, whole)
		b.sources = append(b.sources, source)
		return err
	})
	for _, frame := range scan(t, data).Video.Frames() {
		require.NoError(t, cutter.Add(mpegts.H264, frame))
		require.NoError(t, cutter.Advance(true))
	}
	require.NoError(t, cutter.Flush())
	return b
}

// A quality leaves out the first segment, in which a continuous encoder is cold too.
type quality struct {
	// psnr is that of the luma's mean squared error, and step the mean size of its change at a segment's boundary.
	psnr, step float64
	// ssim is the luma's, in dB.
	ssim float64
	// kbps is the video's mean bitrate, and peakKbps that of its largest segment.
	kbps, peakKbps float64
}

var squaredError, similarity = regexp.MustCompile(`psnr\.mse\.y=([0-9.]+)`), regexp.MustCompile(`ssim\.Y=([0-9.]+)`)

// measure compares the frames of a whole rendition with the broadcast, scaled once. Each segment begins with a keyframe.
func (b broadcast) measure(t testing.TB, profile proof.Profile, frames []mpegts.Frame) (q quality) {
	// The engine tags an untagged source's colour. From version 7, ffmpeg would convert one of the two before it compared them.
	const alike = "setparams=colorspace=bt709,settb=1,setpts=N"
	graph := fmt.Sprintf("[0:v]%[1]s[a];[1:v]%[2]s,%[1]s,split[b][c];[a][b]psnr[d];[d][c]ssim,metadata=print:file=-", alike, b.filters(profile))
	scores := command(t, mpegts.Write(mpegts.H264, frames, nil), "-threads 1 -i - -threads 1 -i "+b.file+" -filter_complex_threads 1 -lavfi "+graph+" -f null -")
	errors, similarities := squaredError.FindAllSubmatch(scores, -1), similarity.FindAllSubmatch(scores, -1)
	require.Len(t, errors, len(frames))
	decibels := func(squared float64) float64 { return 10 * math.Log10(255*255/max(squared, 1e-3)) }
	var sum, unlike, last, count float64
	sizes := []float64{0}
	for i, frame := range frames {
		squared, err := strconv.ParseFloat(string(errors[i][1]), 64)
		require.NoError(t, err)
		like, err := strconv.ParseFloat(string(similarities[i][1]), 64)
		require.NoError(t, err)
		if i > 0 && frame.Key {
			if sizes = append(sizes, 0); len(sizes) > 2 {
				q.step += math.Abs(decibels(squared) - decibels(last))
			}
		}
		if sizes[len(sizes)-1] += float64(len(frame.Data)) * 8 / 2000; len(sizes) > 1 {
			sum, unlike, count = sum+squared, unlike+1-like, count+1
		}
		last = squared
	}
	require.Len(t, sizes, len(b.sources))
	for _, size := range sizes[1:] {
		q.kbps += size / float64(len(sizes)-1)
	}
	q.psnr, q.step, q.peakKbps = decibels(sum/count), q.step/float64(len(sizes)-2), slices.Max(sizes[1:])
	q.ssim = -10 * math.Log10(max(unlike/count, 1e-9))
	return q
}

func (b broadcast) filters(profile proof.Profile) string {
	width, height := b.sources[0].Size(profile)
	return fmt.Sprintf("framestep=%d,scale=%d:%d:flags=bicubic+accurate_rnd", profile.FrameStep(b.sources[0].Source.FrameRate), width, height)
}

// bySegment measures the engine.
func (b broadcast) bySegment(t testing.TB, profile proof.Profile) quality {
	var frames []mpegts.Frame
	for _, source := range b.sources {
		frames = append(frames, scan(t, run(t, installed(t), source, profile)).Video.Frames()...)
	}
	return b.measure(t, profile, frames)
}

// continuous measures one x264 with the engine's preset and keyframes that aims at that bitrate.
func (b broadcast) continuous(t testing.TB, profile proof.Profile, kbps float64) quality {
	output := command(t, nil, fmt.Sprintf(`-i %s -vf %s -fps_mode passthrough -c:v libx264 -preset veryfast -threads 1 -bf 0 -g %d -sc_threshold 0
		-b:v %.0[4]fk -maxrate %.0[4]fk -bufsize %.0[5]fk -x264-params rc-lookahead=%d:sync-lookahead=0 -f mpegts -`,
		b.file, b.filters(profile), len(b.sources[0].Frames(profile)), kbps, 2*kbps, b.lookahead))
	return b.measure(t, profile, scan(t, output).Video.Frames())
}

// atSameBits returns the continuous encoder's PSNR and SSIM at the bitrate that ours really had, between two encodes on either side of it.
func (b broadcast) atSameBits(t testing.TB, profile proof.Profile, ours, nominal quality) quality {
	const overshoot, tries = 1.1, 12
	near, aim := nominal, float64(profile.Kbps)
	for range tries {
		more := ours.kbps > near.kbps
		if aim *= ours.kbps / near.kbps; more {
			aim *= overshoot
		} else {
			aim /= overshoot
		}
		far := b.continuous(t, profile, aim)
		if (ours.kbps > far.kbps) != more {
			part := math.Log(ours.kbps/near.kbps) / math.Log(far.kbps/near.kbps)
			return quality{psnr: near.psnr + (far.psnr-near.psnr)*part, ssim: near.ssim + (far.ssim-near.ssim)*part}
		}
		near = far
	}
	return near // It has no use for more bits.
}

func TestThePictureIsThatOfAContinuousEncode(t *testing.T) {
	for name, picture := range map[string]string{"still": stillPicture, "moving": movingPicture} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, profile := newBroadcast(t, fmt.Sprintf(picture, 426, 240, 30), 6, 800), proof.DefaultLadder()[3]
			ours, theirs := b.bySegment(t, profile), b.continuous(t, profile, float64(profile.Kbps))
			require.Greater(t, ours.psnr, b.atSameBits(t, profile, ours, theirs).psnr-0.5)
			require.Less(t, ours.step, theirs.step+3)
			require.Less(t, ours.kbps, 1.05*float64(profile.Kbps))
			require.Greater(t, ours.kbps, 0.75*min(theirs.kbps, float64(profile.Kbps)), "it leaves unused the bits that the other found a use for")
		})
	}
}

var pictureFiles = flag.String("pictures", "", "video files for BenchmarkPicture, with commas between them, in place of its own pictures")

// BenchmarkPicture compares eight seconds of each rendition with plain ffmpeg, which has the lookahead of its preset.
func BenchmarkPicture(b *testing.B) {
	inputs := map[string]string{"still": fmt.Sprintf(stillPicture, 1280, 720, 30), "moving": fmt.Sprintf(movingPicture, 1280, 720, 60)}
	if *pictureFiles != "" {
		clear(inputs)
		for file := range strings.SplitSeq(*pictureFiles, ",") {
			inputs[filepath.Base(file)] = "-stream_loop -1 -i " + file
		}
	}
	for name, input := range inputs {
		b.Run(name, func(b *testing.B) {
			sent, ladder := newBroadcast(b, input, 8, 6000), proof.DefaultLadder()
			sent.lookahead = 10
			rows, psnr, ssim := make([]string, len(ladder)), make([]float64, len(ladder)), make([]float64, len(ladder))
			var rungs sync.WaitGroup
			for i, profile := range ladder {
				rungs.Go(func() {
					ours, theirs := sent.bySegment(b, profile), sent.continuous(b, profile, float64(profile.Kbps))
					same, percent := sent.atSameBits(b, profile, ours, theirs), 100/float64(profile.Kbps)
					psnr[i], ssim[i] = ours.psnr-same.psnr, ours.ssim-same.ssim
					rows[i] = fmt.Sprintf("  %s: PSNR %.1f dB (%+.2f at the same bits), SSIM %.1f (%+.2f); step %.1f against %.1f; bits %.0f%% (peak %.0f) against %.0f%% (%.0f)\n",
						profile.Name, ours.psnr, psnr[i], ours.ssim, ssim[i], ours.step, theirs.step, ours.kbps*percent, ours.peakKbps*percent, theirs.kbps*percent, theirs.peakKbps*percent)
				})
			}
			rungs.Wait()
			fmt.Printf("%s, keyframe share %d: as the mean of the rungs, PSNR %+.2f dB and SSIM %+.2f; the worst SSIM is %+.2f\n%s",
				name, sent.sources[2].Source.KeyframeShare, mean(psnr), mean(ssim), slices.Min(ssim), strings.Join(rows, ""))
		})
	}
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}
