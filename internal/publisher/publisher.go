// Package publisher is the agent beside a broadcaster's encoder. It cuts the stream, signs
// each segment with the broadcaster's key, and pushes it to whichever gateway works.
package publisher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// Config describes a publisher for one channel.
type Config struct {
	// Network is the path of the network file.
	Network string `yaml:"network"`
	// Key is the path of the broadcaster's key file, which signs each segment.
	Key string `yaml:"key"`
	// StreamKey is the channel's stream key. An encoder that connects by RTMP must give it too.
	StreamKey string `yaml:"stream_key"`
	// Channel is needed only with an imported key, which does not name it.
	Channel string `yaml:"channel"`
	// Gateways holds the gateways' base URLs. The first is used whenever it is healthy.
	Gateways []string `yaml:"gateways"`
	// Listen is the address for an encoder's RTMP. If it is empty, MPEG-TS is read from standard input.
	Listen string `yaml:"listen"`

	// Input, if set, takes the place of standard input.
	Input io.Reader `yaml:"-"`
	// Ready, if set, is called once an encoder can send.
	Ready func() `yaml:"-"`
	// OnAttempt, if set, is told of each request to a gateway, in place of the log.
	OnAttempt func(pushclient.Attempt) `yaml:"-"`
	// OnSilence is as in pushclient.SenderConfig.
	OnSilence func(pushclient.Attempt) `yaml:"-"`
}

// Defaults returns a publisher that reads standard input.
func Defaults() Config { return Config{} }

// Run publishes until ctx or standard input ends, and returns once the segments in hand are decided.
func Run(ctx context.Context, cfg Config) error {
	network, err := identity.LoadNetwork(cfg.Network)
	if err != nil {
		return err
	}
	id, err := identity.Load(cfg.Key)
	if err != nil {
		return err
	}
	if cfg.Channel != "" {
		cfg.StreamKey = ingest.AsIssued(cfg.Channel, cfg.StreamKey)
	}
	if cfg.OnAttempt == nil {
		cfg.OnAttempt = logFailure
	}
	client := pushclient.NewHTTPClient()
	defer client.CloseIdleConnections()
	sender, err := pushclient.NewSender(pushclient.SenderConfig{
		Client: client, Gateways: cfg.Gateways, Network: network.Key, Signer: id.Signer, StreamKey: cfg.StreamKey,
		OnAttempt: cfg.OnAttempt, OnSilence: cfg.OnSilence,
	})
	if err != nil {
		return err
	}
	gateways := remote{sender, cfg.StreamKey}
	server := ingest.NewServer(gateways)
	server.Keeper, server.Sound = gateways, &engine.SoundConverter{MayBeUnconfined: true}
	defer server.AwaitKeptSources()
	server.ReportEncoders, server.Publisher = sender.ReportClient().Report, true
	if cfg.Ready == nil {
		cfg.Ready = func() {}
	}
	if cfg.Listen == "" {
		if cfg.Input == nil {
			cfg.Input = os.Stdin
		}
		cfg.Ready()
		return ServePipe(ctx, server, cfg.StreamKey, cfg.Input)
	}
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return fmt.Errorf("listening for the encoder: %w", err)
	}
	slog.Info("waiting for an encoder", "url", "rtmp://"+listener.Addr().String()+"/live/STREAM_KEY")
	cfg.Ready()
	return rtmp.Serve(ctx, server, listener)
}

func logFailure(a pushclient.Attempt) {
	switch {
	case errors.Is(a.Err, ingest.ErrUnavailable):
		slog.Warn("a gateway failed", "gateway", a.Gateway, "cause", a.Err)
	case a.Outcome == push.Gap || a.Outcome == push.Partial:
		slog.Warn("a segment lacks renditions", "position", a.Position, "outcome", a.Outcome)
	}
}
