package devnet

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// testCard is tall enough for the whole ladder, and so plain and slow that two cores can transcode it twice over.
const testCard = `-nostdin -v error -re -f lavfi -i testsrc=s=1280x720:r=10 -f lavfi -i sine=f=220:b=4:r=48000
	-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -pix_fmt yuv420p -g 20 -sc_threshold 0
	-af volume=0.3 -c:a aac -b:a 32k -f mpegts pipe:1`

func demoLog(c *cluster.Cluster) string { return filepath.Join(string(c.Folder), "demo.log") }

// broadcast keeps the demo channel on air until ctx ends. It does not back off, so that the demo is back as soon as it is resumed or funded.
func broadcast(ctx context.Context, c *cluster.Cluster, account *cluster.Account) {
	warn := rate.Sometimes{Interval: time.Minute}
	for {
		if err := publish(ctx, c, account); err != nil {
			warn.Do(func() { slog.Warn("the demo went off air", "error", err, "log", demoLog(c)) })
		}
		if !pace.Sleep(ctx, 2*time.Second) {
			return
		}
	}
}

// publish goes through the publisher, so that the demo outlives any one gateway.
func publish(ctx context.Context, c *cluster.Cluster, account *cluster.Account) error {
	stream, feed, err := os.Pipe()
	if err != nil {
		return err
	}
	defer feed.Close()
	cmd := exec.Command(c.Binary, "publish", "--network", c.NetworkFile(), "--key", c.AccountKey(account.Name))
	for _, g := range c.Gateways {
		cmd.Args = append(cmd.Args, "--gateway", g.URL())
	}
	cmd.Env = append(os.Environ(), "TOMBOLA_STREAM_KEY="+account.StreamKey(demoChannel))
	cmd.Stdin = stream
	publisher, err := cluster.Spawn(cmd, demoLog(c))
	stream.Close()
	if err != nil {
		return err
	}
	// A publisher that is killed leaves the playlist open, so that players go on when the network resumes.
	defer publisher.Kill()

	if c.Network.Engine == engine.FFmpeg {
		cmd := exec.Command("ffmpeg", strings.Fields(testCard)...)
		cmd.Stdout = feed
		encoder, err := cluster.Spawn(cmd, demoLog(c))
		if err != nil {
			return err
		}
		feed.Close()
		defer encoder.Kill()
	} else {
		go clip.Play(ctx, feed) //nolint:errcheck // It fails only once the publisher has ended.
	}
	select {
	case <-ctx.Done():
		return nil
	case <-publisher.Done():
		return fmt.Errorf("its publisher ended (%s)", publisher.State())
	}
}

// describeDemo returns the zero summary if the demo has never been on air.
func describeDemo(ctx context.Context, c *cluster.Cluster) (demo playlist.Summary, err error) {
	admin, err := identity.Load(c.AdminKey())
	if err != nil {
		return demo, err
	}
	listed, err := c.Admin.ListChannels(ctx, &pb.ListChannelsRequest{Name: demoChannel})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return demo, nil
	} else if err != nil {
		return demo, err
	}
	all, err := playlink.Inspect(ctx, c.Network.OfCell(listed.Channels[0].Cell), admin)
	if i := slices.IndexFunc(all, func(s playlist.Summary) bool { return s.Channel == demoChannel }); i >= 0 {
		demo = all[i]
	}
	return demo, err
}

// onAir waits until the demo's playlist has video, and none from before this position. The last run's bytes went with its gateways.
func onAir(ctx context.Context, c *cluster.Cluster, from proof.Position) error {
	for {
		if demo, err := describeDemo(ctx, c); err == nil && demo.First >= from && uint64(demo.Next-demo.First) > uint64(demo.Gaps) {
			return nil
		}
		if !pace.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("the demo did not come on air; see %s, or pass --no-demo", demoLog(c))
		}
	}
}
