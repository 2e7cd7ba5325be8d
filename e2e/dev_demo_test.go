package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestDevFollowsItsPortAndItsDemoReturnsAfterASuspension(t *testing.T) {
	t.Parallel()
	// A network that is never started finds enough free ports in a row.
	unused, err := cluster.Create(t.TempDir(), binary, cluster.Spec{Ledgers: 1, Workers: 26, Host: "127.0.0.1"})
	require.NoError(t, err)
	defer unused.Close()
	first, dir := unused.Ledgers[0].Port, t.TempDir()
	d := startDev(t, dir, nil, "--engine", "builtin", "--port", strconv.Itoa(first))
	require.Contains(t, d.output(), fmt.Sprintf("http://127.0.0.1:%d/#token=", first+26))
	require.Equal(t, fmt.Sprint("http://127.0.0.1:", first+27), d.API.URL)

	staff := backend{t, d.API.URL, d.API.Token}
	staff.call(200, "POST /v1/channels/demo/suspend")
	// With a wait that doubled, the next try would be half a minute later.
	eventually(t, "five refused tries", func() bool {
		log, _ := os.ReadFile(filepath.Join(dir, "demo.log"))
		return strings.Count(string(log), "tombola: ") >= 5
	})
	resumed := time.Now()
	staff.call(200, "POST /v1/channels/demo/resume")
	staff.awaitState("demo", "live")
	require.Less(t, time.Since(resumed), 25*time.Second)
}
