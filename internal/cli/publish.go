package cli

import (
	"cmp"
	"context"

	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/publisher"
)

type publishCommand struct {
	StreamKey string   `help:"The channel's stream key. Other users of a machine can see a flag, but not the variable." required:"" env:"TOMBOLA_STREAM_KEY" placeholder:"KEY"`
	Channel   name     `help:"The channel, if its stream key is an imported one." env:"TOMBOLA_CHANNEL"`
	Gateway   []string `help:"A gateway's base URL. Give several, and the first is used whenever it is healthy." required:"" env:"TOMBOLA_GATEWAYS" placeholder:"URL"`
	Listen    string   `help:"Take RTMP from an encoder at this address. Without it, MPEG-TS is read from standard input." placeholder:"HOST:PORT"`
	Account   name     `help:"The account whose key in the folder signs." default:"demo" env:"TOMBOLA_ACCOUNT"`
	Location
	Key  string `help:"The account owner's key file, in place of the folder's." env:"TOMBOLA_KEY" placeholder:"FILE"`
	JSON bool   `help:"Log in JSON."`
}

func (c publishCommand) Run(ctx context.Context) error {
	log := config.Defaults().Log
	if c.JSON {
		log.Format = "json"
	}
	if err := log.Install(); err != nil {
		return err
	}
	cfg := publisher.Defaults()
	cfg.Network, cfg.Key = c.networkFile(), cmp.Or(c.Key, c.folder().AccountKey(string(c.Account)))
	cfg.StreamKey, cfg.Channel, cfg.Gateways, cfg.Listen = c.StreamKey, string(c.Channel), c.Gateway, c.Listen
	return publisher.Run(ctx, cfg)
}
