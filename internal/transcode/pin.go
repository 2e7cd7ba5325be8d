package transcode

import (
	"context"
	"fmt"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/mpegts/clip"
	"github.com/tombola-live/tombola/proof"
)

// referenceFFmpeg is the self-test's hash under Debian 12's ffmpeg 5.1 and x264 0.164.3095.
const referenceFFmpeg = "47820a3b1fd714f4dd2fbd23838319ed67195f72217c88d3d3691913871be3a6"

// SelfTest hashes what an engine of that name makes of the known segment, with and without scaling it.
func SelfTest(ctx context.Context, name string, engine Engine) (proof.Hash, error) {
	data := clip.Segment(0)
	src := proof.Source{Hash: proof.Sum(data), DurationMs: clip.SegmentMs, LeadIn: 15, Frames: 30}
	source, err := Expect(name, &src, data)
	if err != nil {
		return proof.Hash{}, err
	}
	var outputs []byte
	for _, profile := range []proof.Profile{{Name: "360p", Height: 360, Kbps: 700}, {Name: "240p", Height: 240, Kbps: 100}} {
		output, err := Run(ctx, engine, source, profile)
		if err != nil {
			return proof.Hash{}, fmt.Errorf("the %s engine failed its self-test: %w", name, err)
		}
		outputs = append(outputs, output...)
	}
	return proof.Sum(outputs), nil
}

// SelfTestHash returns what SelfTest must give in this network. It needs no ffmpeg.
func SelfTestHash(network *identity.Network) (hash proof.Hash, err error) {
	switch {
	case network.Engine != Builtin && network.Engine != FFmpeg:
		return hash, unknownEngine(network.Engine)
	case network.EngineHash != proof.Hash{}:
		return network.EngineHash, nil
	case network.Engine == Builtin:
		return SelfTest(context.Background(), Builtin, builtin{cost: network.EngineCost})
	}
	err = hash.UnmarshalText([]byte(referenceFFmpeg))
	return hash, err
}

// Pin makes this machine's engine the standard for a network that is being created.
func Pin(ctx context.Context, network *identity.Network) error {
	engine, err := New(network)
	if err != nil {
		return err
	}
	network.EngineHash, err = SelfTest(ctx, network.Engine, engine)
	return err
}
