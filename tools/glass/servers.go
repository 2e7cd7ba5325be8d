package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

const (
	channelName = "glass"
	// startTimeout bounds a server's start, its first playlist, and its stop.
	startTimeout = time.Minute
)

// A server takes the camera's stream, and serves it to some players.
type server struct {
	name                   string
	ingestURL, playlistURL string
	players                []player

	process *cluster.Process
	logFile string
}

// A player is a server's own page, or else hls.js on its playlist.
type player struct {
	name, pageURL string
	// bufferSeconds, if set, is the buffer that hls.js is steered to.
	bufferSeconds float64
}

func startTombola(ctx context.Context, o options, dir string) (*server, error) {
	network := filepath.Join(dir, "network")
	s, err := spawn("Tombola", dir, exec.Command(o.tombola, "dev", "--dir", network, "--engine", "ffmpeg", "--no-demo"))
	if err != nil {
		return nil, err
	}
	err = s.await(ctx, func(context.Context) error {
		_, err := os.Stat(filepath.Join(network, "cluster.json"))
		return err
	})
	if err == nil {
		err = s.createChannel(ctx, o, network)
	}
	if err != nil {
		s.stop()
		return nil, err
	}
	return s, nil
}

func (s *server) createChannel(ctx context.Context, o options, network string) error {
	arguments := []string{"channel", "create", channelName, "--account", "demo", "--dir", network, "--json"}
	create := exec.CommandContext(ctx, o.tombola, append(arguments, strings.Fields(o.channelFlags)...)...)
	create.Stderr = os.Stderr
	answer, err := create.Output()
	if err != nil {
		return fmt.Errorf("creating the channel: %w", err)
	}
	var urls struct {
		RTMP       string `json:"rtmp_url"`
		SRT        string `json:"srt_url"`
		Playlist   string `json:"playlist_url"`
		LowLatency string `json:"low_latency_url"`
		Watch      string `json:"watch_url"`
	}
	if err := json.Unmarshal(answer, &urls); err != nil {
		return err
	}
	s.ingestURL, s.playlistURL = urls.RTMP, cmp.Or(urls.LowLatency, urls.Playlist)
	if o.srt {
		s.ingestURL = urls.SRT
	}
	s.players = []player{{name: "its own, verifying", pageURL: urls.Watch}, {name: "stock hls.js"}}
	return nil
}

const mediaMTXConfig = `
rtsp: false
webrtc: false
rtmpAddress: %s
srtAddress: %s
hlsAddress: %s
hlsAlwaysRemux: true
hlsVariant: lowLatency
hlsSegmentDuration: 2s
hlsPartDuration: 333ms
paths: {%s: {}}
`

func startMediaMTX(ctx context.Context, o options, dir string) (*server, error) {
	rtmp, rtmpErr := cluster.FreeAddress()
	srt, srtErr := cluster.FreeAddress()
	hls, hlsErr := cluster.FreeAddress()
	config := filepath.Join(dir, "mediamtx.yml")
	if err := errors.Join(rtmpErr, srtErr, hlsErr, os.WriteFile(config, fmt.Appendf(nil, mediaMTXConfig, rtmp, srt, hls, channelName), 0o600)); err != nil {
		return nil, err
	}
	s, err := spawn("MediaMTX", dir, exec.Command(o.mediaMTX, config))
	if err != nil {
		return nil, err
	}
	s.ingestURL, s.playlistURL = "rtmp://"+rtmp+"/"+channelName, "http://"+hls+"/"+channelName+"/index.m3u8"
	if o.srt {
		s.ingestURL = "srt://" + srt + "?streamid=publish:" + channelName
	}
	s.players = []player{{name: "hls.js, steered to 1 s of buffer", bufferSeconds: 1}, {name: "stock hls.js"}}
	if err := s.await(ctx, func(ctx context.Context) error { return knock(ctx, rtmp) }); err != nil {
		s.stop()
		return nil, err
	}
	return s, nil
}

func knock(ctx context.Context, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}

func spawn(name, dir string, cmd *exec.Cmd) (*server, error) {
	logFile := filepath.Join(dir, name+".log")
	process, err := cluster.Spawn(cmd, logFile)
	return &server{name: name, process: process, logFile: logFile}, err
}

// await repeats a check of the server until it passes.
func (s *server) await(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(100 * time.Millisecond):
			continue
		case <-ctx.Done():
		case <-s.process.Done():
		}
		log, _ := os.ReadFile(s.logFile)
		return fmt.Errorf("waiting for %s: %w\n%s", s.name, err, log)
	}
}

func (s *server) stop() {
	s.process.Signal(syscall.SIGINT)
	select {
	case <-s.process.Done():
	case <-time.After(startTimeout):
		s.process.Kill()
	}
}
