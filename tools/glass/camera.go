package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	width, height, frameRate = 1280, 720, 30
	pictureBytes             = width * height * 3 / 2
)

// film sends stamped pictures to every server through one ffmpeg, until ctx ends or that fails.
func film(ctx context.Context, o options, servers []*server) error {
	pattern := fmt.Sprintf("testsrc2=s=%dx%d:r=%d:d=3", width, height, frameRate)
	scene, err := ffmpeg(ctx, "-f lavfi -i "+pattern+" -pix_fmt yuv420p -f rawvideo -").Output()
	if err != nil {
		return fmt.Errorf("making the scene: %w", err)
	}
	encoder := ffmpeg(ctx, encoderArguments(o, servers))
	lens, err := encoder.StdinPipe()
	if err != nil {
		return err
	}
	if err := encoder.Start(); err != nil {
		return err
	}
	err = shoot(lens, slices.Collect(slices.Chunk(scene, pictureBytes)))
	return fmt.Errorf("the encoder stopped: %w", errors.Join(err, encoder.Wait()))
}

func ffmpeg(ctx context.Context, arguments string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "ffmpeg", strings.Fields("-v error "+arguments)...)
	cmd.Stderr = os.Stderr
	return cmd
}

func encoderArguments(o options, servers []*server) string {
	format := "flv"
	if o.srt {
		format = "mpegts:bsfs/v=dump_extra"
	}
	var outputs []string
	for _, s := range servers {
		outputs = append(outputs, fmt.Sprintf("[f=%s:flush_packets=1]%s", format, s.ingestURL))
	}
	return strings.Join([]string{
		fmt.Sprintf("-probesize 32 -f rawvideo -pix_fmt yuv420p -s %dx%d -framerate %d -i -", width, height, frameRate),
		"-f lavfi -i sine=r=48000 -map 0 -map 1 -c:a aac -ac 2 -b:a 128k",
		fmt.Sprintf("-c:v libx264 -preset veryfast -tune zerolatency -bf %d -b_strategy 0 -g %d -sc_threshold 0", o.bFrames, 2*frameRate),
		"-b:v 3M -maxrate 3M -bufsize 3M -flags +global_header -f tee", strings.Join(outputs, "|"),
	}, " ")
}

// shoot writes pictures in real time until that fails. Each has the time at which it was due, so an encoder that falls behind counts.
func shoot(lens io.Writer, scene [][]byte) error {
	for n, began := 0, time.Now(); ; n++ {
		picture, due := scene[n%len(scene)], began.Add(time.Duration(n)*time.Second/frameRate)
		stampOf(due).draw(picture)
		time.Sleep(time.Until(due))
		if _, err := lens.Write(picture); err != nil {
			return err
		}
	}
}
