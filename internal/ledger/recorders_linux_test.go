package ledger_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// breakFolder makes every write under a folder fail, also those to files that are open.
func breakFolder(t *testing.T, folder string) {
	require.NoError(t, os.Rename(folder, folder+".away"))
	require.NoError(t, os.WriteFile(folder, nil, 0o600))
	full := must(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer full.Close()
	for _, link := range must(filepath.Glob("/proc/self/fd/*")) {
		if path, _ := os.Readlink(link); strings.HasPrefix(path, folder+".away/") && strings.Contains(filepath.Base(path), "entries") {
			require.NoError(t, syscall.Dup3(int(full.Fd()), must(strconv.Atoi(filepath.Base(link))), syscall.O_CLOEXEC))
		}
	}
}

func TestALeaderWhoseArchiveWaitsStillFeedsRecorders(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	recorder := n.party(proof.RoleRecorder)
	var fed, stalled int
	follow := func() {
		fed, stalled = 0, 0
		for _, node := range recorder.Nodes() {
			reply, err := recorder.RecordersAt(node).Follow(n.ctx, &pb.FollowRequest{Recorder: &pb.Recorder{StoreId: "store"}, WantsFeed: true})
			if reply.GetFeed() != nil {
				fed++
			} else if strings.Contains(err.Error(), "has hung") {
				stalled++
			}
		}
	}
	n.until(func() bool { follow(); return fed == 3 })
	archives := must(filepath.Glob(n.path("*/archive")))
	for _, folder := range archives {
		breakFolder(t, folder)
	}
	n.until(func() bool { follow(); return stalled >= 2 })
	allStalled := time.Now().Add(3 * time.Second)
	n.until(func() bool { follow(); return time.Now().After(allStalled) && fed == 1 })

	for _, folder := range archives {
		require.NoError(t, os.Remove(folder))
		require.NoError(t, os.Rename(folder+".away", folder))
	}
	n.until(func() bool { follow(); return fed == 3 })
}
