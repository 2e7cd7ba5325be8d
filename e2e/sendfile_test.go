package e2e

import (
	"os/exec"
	"testing"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// sendFile sends it by RTMP, in real time and as it is.
func sendFile(t *testing.T, file, url string) *cluster.Process {
	return background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", file, "-c", "copy", "-f", "flv", url))
}
