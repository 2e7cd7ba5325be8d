package devnet

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// testCard is tall enough for the whole ladder, and so plain and slow that two cores can transcode it twice over.
const testCard = `-nostdin -v error -re -f lavfi -i testsrc=s=1280x720:r=10 -f lavfi -i sine=f=220:b=4:r=48000
	-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -pix_fmt yuv420p -g 20 -sc_threshold 0
	-af volume=0.3 -c:a aac -b:a 32k -f mpegts pipe:1`

func demoLog(c *cluster.Cluster) string { return filepath.Join(string(c.Folder), "demo.log") }

// broadcast keeps the demo channel on air until ctx ends.
func broadcast(ctx context.Context, c *cluster.Cluster, account *cluster.Account) {
	for pause := 2 * time.Second; ; pause = min(2*pause, time.Minute) {
		if err := publish(ctx, c, account); err != nil {
			slog.Warn("the demo went off air", "error", err, "log", demoLog(c))
		}
		if !pace.Sleep(ctx, pause) {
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

// onAir waits until a player would find the demo.
func onAir(ctx context.Context, c *cluster.Cluster) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Gateways[0].PlaylistURL(demoChannel), nil)
	if err != nil {
		return err
	}
	for {
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
		if !pace.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("the demo did not come on air; see %s, or pass --no-demo", demoLog(c))
		}
	}
}
