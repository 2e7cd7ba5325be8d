package engine

import (
	"context"
	"io"
	"os"
	"strings"
)

const (
	// aresample fills in for a frame that the decoder refuses, so the output's samples count the input's time.
	// The fast coder takes under half of the default's CPU: see journal/decisions/ingest/converting-sound.md.
	soundFlags = `-nostdin -nostats -v fatal -max_error_rate 1 -threads 1 -filter_threads 1 -protocol_whitelist pipe -codec_whitelist opus,libopus,mp2,mp3,mp3float,ac3
		-nofind_stream_info -fflags +noparse+nofillin -reinit_filter 0 -copyts -f matroska -i pipe:0
		-map 0:a -af aresample=48000:async=1:min_hard_comp=0.002:first_pts=0 -ac 2
		-c:a aac -aac_coder fast -b:a 160k -threads 1 -flush_packets 1 -f adts pipe:3`
	soundMemoryBytes = 32 << 20
)

// A SoundConverter makes AAC with this machine's ffmpeg, in the sandbox that workers use. Its zero value is ready, and any goroutine may call it.
type SoundConverter struct {
	// MayBeUnconfined is for a process that decodes only its own user's sound.
	MayBeUnconfined bool
	finder          finder
}

// Start returns the input and the output of a new process, which lasts until its input is closed or ctx ends. The caller closes both.
// It takes one track in Matroska, whose timestamps begin at 0. It gives AAC-LC in ADTS, in stereo at 48 kHz, after one frame of priming.
func (c *SoundConverter) Start(ctx context.Context, opus bool) (io.WriteCloser, io.ReadCloser, error) {
	in, err := c.finder.installation(c.MayBeUnconfined)
	if err != nil {
		return nil, nil, err
	}
	small, flags := in.ffmpeg, strings.Fields(soundFlags)
	// The own decoder of ffmpeg 5.1 garbles stereo that has forward error correction.
	if opus && in.hasLibopus {
		flags = append([]string{"-c:a", "libopus"}, flags...)
	}
	small.memoryBytes = soundMemoryBytes
	ctx, kill := context.WithCancelCause(ctx)
	p, outputs, err := small.startProcess(ctx, kill, flags, 1, nil)
	if err != nil {
		kill(nil)
		return nil, nil, err
	}
	go func() { <-p.exited; kill(nil) }()
	return processInput{p.stdin}, outputs[0], nil
}

type processInput struct{ *os.File }

func (in processInput) Close() error {
	endInput(in.File)
	return nil
}
