// Package s3server runs MinIO on loopback, for the lab and the tests.
package s3server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

// Bucket is the one that a server has.
const Bucket = "recordings"

// Key is every server's.
var Key = recording.Credentials{AccessKey: "tombola-test", SecretKey: "tombola-test-secret"}

// URL is that of a store at a server with this base URL.
func URL(endpoint string) string { return "s3://" + Bucket + "/kestrel?endpoint=" + endpoint }

// A Server is a running one.
type Server struct {
	// Endpoint is its base URL.
	Endpoint string
	Stop     func()
}

// Start runs a server that keeps its files in dir. It fails with exec.ErrNotFound unless minio is on PATH.
func Start(ctx context.Context, dir string) (*Server, error) {
	free, err := net.Listen("tcp", net.JoinHostPort(cluster.PrivateHost(), "0"))
	if err != nil {
		return nil, err
	}
	address, data, log := free.Addr().String(), filepath.Join(dir, "minio"), filepath.Join(dir, "minio.log")
	if err := errors.Join(free.Close(), os.MkdirAll(filepath.Join(data, Bucket), 0o700)); err != nil {
		return nil, err
	}
	cmd := exec.Command("minio", "server", "--quiet", "--address", address, data)
	cmd.Env = []string{
		"HOME=" + dir, "MINIO_ROOT_USER=" + Key.AccessKey, "MINIO_ROOT_PASSWORD=" + Key.SecretKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
	}
	process, err := cluster.Spawn(cmd, log)
	if err != nil {
		return nil, err
	}
	s := &Server{"http://" + address, process.Kill}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for pace.Sleep(ctx, 50*time.Millisecond) {
		response, err := http.Get(s.Endpoint + "/minio/health/cluster")
		if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return s, nil
		}
	}
	s.Stop()
	return nil, fmt.Errorf("minio did not start; see %s", log)
}
