// Command glass measures the delay from a camera to a screen, for Tombola and for MediaMTX in the same run.
// It draws the time into each picture, has ffmpeg send that to both, and reads it back from what Chromium shows.
// Run it from the repository's root, with `make glass`.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

type options struct {
	tombola, mediaMTX, channelFlags string
	bFrames                         int
	srt, json                       bool
	warmUp, duration                time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.tombola, "tombola", "bin/tombola", "the program to measure")
	flag.StringVar(&o.mediaMTX, "mediamtx", "", "the path of MediaMTX, to measure that too")
	flag.StringVar(&o.channelFlags, "channel", "", "flags for `tombola channel create`")
	flag.IntVar(&o.bFrames, "b-frames", 0, "how many B-frames the encoder puts in a row")
	flag.BoolVar(&o.srt, "srt", false, "send by SRT, in place of RTMP")
	flag.BoolVar(&o.json, "json", false, "print JSON")
	flag.DurationVar(&o.warmUp, "warm-up", 15*time.Second, "how long the players have to settle")
	flag.DurationVar(&o.duration, "duration", time.Minute, "how long to measure")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "glass:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) error {
	dir, err := os.MkdirTemp("", "glass")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	starts := []func(context.Context, options, string) (*server, error){startTombola}
	if o.mediaMTX != "" {
		starts = append(starts, startMediaMTX)
	}
	var servers []*server
	for _, start := range starts {
		s, err := start(ctx, o, dir)
		if err != nil {
			return err
		}
		defer s.stop()
		servers = append(servers, s)
	}

	viewers, err := startBrowsers(ctx, servers)
	for _, v := range viewers {
		defer v.close()
	}
	if err != nil {
		return err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	filmed := make(chan struct{})
	go func() { cancel(film(ctx, o, servers)); close(filmed) }()
	defer func() { cancel(nil); <-filmed }()

	results, err := watch(ctx, o, viewers)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return err
	}
	return report(os.Stdout, results, o.json)
}
