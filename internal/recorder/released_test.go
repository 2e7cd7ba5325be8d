package recorder_test

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab/s3server"
	"github.com/tombola-live/tombola/internal/recorder"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// The last release of version 6 wrote the fixture. Its store has a ready recording, a clip, a tombstone, and the first segment
// of a live recording, whose other six wait on the recorder's disk.
const releasedFixture = "testdata/version6"

func TestAStoreAndASpoolOfVersion6AreReadAndContinued(t *testing.T) {
	t.Run("folder", func(t *testing.T) { continueReleased(t, t.TempDir()) })
	t.Run("s3", func(t *testing.T) {
		server, err := s3server.Start(t.Context(), t.TempDir())
		if errors.Is(err, exec.ErrNotFound) {
			t.Skip(err)
		}
		require.NoError(t, err)
		defer server.Stop()
		continueReleased(t, s3server.URL(server.Endpoint))
	})
}

func copyReleasedStore(t *testing.T, location string) (*recording.Store, proof.Key) {
	store, err := recording.Open(location, s3server.Key)
	require.NoError(t, err)
	files := os.DirFS(filepath.Join(releasedFixture, "store"))
	require.NoError(t, fs.WalkDir(files, ".", func(key string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		data, err := fs.ReadFile(files, key)
		return errors.Join(err, store.Objects.Create(t.Context(), key, [][]byte{data}))
	}))
	var label recording.Label
	data, err := fs.ReadFile(files, "v1/store.json")
	require.NoError(t, errors.Join(err, json.Unmarshal(data, &label)))
	store.Expect(label)
	return store, label.Network
}

func continueReleased(t *testing.T, location string) {
	store, network := copyReleasedStore(t, location)
	disk := &node{disk: t.TempDir()}
	require.NoError(t, os.CopyFS(disk.disk, os.DirFS(filepath.Join(releasedFixture, "disk"))))
	r, err := recorder.New(recorder.Parts{
		Network: network, Identity: identity.Issue(proof.NewSigner(), proof.RoleRecorder, "recorder-1"), Store: store,
		Spool: filepath.Join(disk.disk, "spool"), Index: filepath.Join(disk.disk, "index"), MemoryBytes: memoryBytes,
	})
	require.NoError(t, err)
	feed := &v1.Feed{Channels: []*v1.ChannelFeed{{Channel: refOf("a", 0).Channel.Proto(), RecorderRole: v1.ChannelFeed_RECORDER_ROLE_OWNER, Clock: 1}}}
	require.NoError(t, r.Apply(&v1.FollowResponse{Feed: feed}, time.Now()))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { r.Run(ctx) })
	require.Eventually(t, func() bool { return len(disk.spooled()) == 0 }, time.Minute, 10*time.Millisecond)

	for number, want := range map[uint32][]proof.Position{1: {0, 1, 2}, recording.FirstClip: {1}, 3: {6, 7, 8, 9, 10, 11, 12}} {
		head, err := store.Head(ctx, refOf("a", number))
		require.NoError(t, err)
		entries, err := store.Page(ctx, head, 0)
		require.NoError(t, err)
		require.Len(t, entries, len(want))
		for i, e := range entries {
			require.Equal(t, want[i], e.Position)
			require.Len(t, e.Listing.Renditions, len(ladder))
		}
		(&world{t: t}).checkBlobs(store, recorded{head, entries}, func(recording.Blob) bool { return true })
	}
	deleted, err := store.Head(ctx, refOf("a", 2))
	require.NoError(t, err)
	require.True(t, deleted.Deleted)
}
