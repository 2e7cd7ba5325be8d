// Package footage is the real video of a run. ffmpeg encodes a short clip ahead of time, and each
// channel plays it in a loop, under timestamps and marks of its own.
package footage

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/proof"
)

// grain is a texture with coarse and fine detail that pans and sways, a patch that turns and crosses it, and
// fresh noise on every frame. It costs an encoder about what a camera's picture does; a flat test pattern costs far less.
const grain = `color=gray:s=%[4]dx%[5]d:r=%[3]d:d=0.001,format=yuv444p,noise=alls=100:all_seed=1,eq=contrast=0.4:saturation=0.3,` +
	`scale=%[1]dx%[2]d:flags=bicubic,noise=c0s=30:all_seed=2,gblur=sigma=0.8,format=yuv420p,loop=-1:1,setpts=N/%[3]d/TB,split[a][b];` +
	`[a]scroll=h=0.004:v=0.001,rotate=0.08*sin(2*t),crop=iw*0.85:ih*0.8,scale=%[1]d:%[2]d,setsar=1[back];` +
	`[b]hflip,crop=iw/3:ih/2,rotate=t/2[patch];` +
	`[back][patch]overlay=x=(W-w)*(1+sin(t*0.9))/2:y=(H-h)*(1+cos(t*1.3))/2,noise=c0s=12:c0f=t`

// encoding is a broadcaster's usual choice: a capped bitrate, B-frames, and a keyframe every two seconds.
const encoding = `-map 0:v:0 -map 1:a -vf scale=%[1]d:%[2]d,setsar=1,fps=%[3]d -t %[6]d -pix_fmt yuv420p
	-c:v libx264 -preset veryfast -b:v %[4]dk -maxrate %[4]dk -bufsize %[4]dk -g %[5]d -keyint_min %[5]d -sc_threshold 0
	-c:a aac -b:a 128k -ac 2 -f mpegts pipe:1`

// File is where a run keeps a clip.
func File(dir string, clip scenario.Clip) string {
	return filepath.Join(dir, "clips", clip.Name()+".ts")
}

// Make puts each of a scenario's clips into a run's folder. It encodes those that the user's cache lacks.
func Make(ctx context.Context, dir string, s *scenario.Scenario) error {
	for _, clip := range s.Clips() {
		data, err := cached(ctx, clip, s.Video.ClipSegments)
		if err == nil {
			err = save(File(dir, clip), data)
		}
		if err != nil {
			return fmt.Errorf("make the %s clip: %w", clip.Format, err)
		}
	}
	return nil
}

func cached(ctx context.Context, clip scenario.Clip, segments int) ([]byte, error) {
	width, height, fps := clip.Picture()
	seconds := int(scenario.VideoPeriod.Seconds())
	version, err := FFmpeg(ctx, nil, "-version")
	if err != nil {
		return nil, err
	}
	args := []string{"-f", "lavfi", "-i", fmt.Sprintf(grain, width, height, fps, width/32*2, height/32*2)}
	if clip.Footage != "" {
		file, err := os.Stat(clip.Footage)
		if err != nil {
			return nil, fmt.Errorf("footage: %w", err)
		}
		args, version = []string{"-stream_loop", "-1", "-i", "file:" + clip.Footage}, fmt.Append(version, file.Size(), file.ModTime().UnixNano())
	}
	args = append(args, "-f", "lavfi", "-i", "anoisesrc=color=pink:amplitude=0.2:seed=1:sample_rate="+strconv.Itoa(SampleRate))
	args = append(args, strings.Fields(fmt.Sprintf(encoding, width, height, fps, clip.Kbps, seconds*fps, seconds*segments))...)

	cache, cacheErr := os.UserCacheDir()
	path := filepath.Join(cache, "tombola-lab", fmt.Sprintf("%s-%.16s.ts", clip.Name(), proof.Sum(fmt.Append(version, args))))
	if data, err := os.ReadFile(path); cacheErr == nil && err == nil {
		return data, nil
	}
	slog.Info("encoding a clip", "clip", clip.Name())
	data, err := FFmpeg(ctx, nil, args...)
	if err == nil && cacheErr == nil {
		_ = save(path, data) // The next run can encode it again.
	}
	return data, err
}

func save(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}

// Command returns an ffmpeg that reads input, and prints only errors.
func Command(ctx context.Context, input []byte, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "ffmpeg", append([]string{"-nostdin", "-v", "error"}, args...)...)
	cmd.Stdin = bytes.NewReader(input)
	return cmd
}

// FFmpeg runs a Command and returns its output. It fails if ffmpeg complains, even if it carries on.
func FFmpeg(ctx context.Context, input []byte, args ...string) ([]byte, error) {
	cmd := Command(ctx, input, args...)
	var log strings.Builder
	cmd.Stderr = &log
	output, err := cmd.Output()
	if complaint, _, _ := strings.Cut(log.String(), "\n"); complaint != "" {
		return nil, fmt.Errorf("ffmpeg: %s", complaint)
	}
	if err != nil {
		return nil, fmt.Errorf("real video needs ffmpeg with libx264: %w", err)
	}
	return output, nil
}
