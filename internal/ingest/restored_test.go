package ingest_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
)

func TestAClosingPlaylistEndsAChannelWhoseUploaderARestoreHasForgotten(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.send(0, 2)
		u.group.lock.Lock()
		u.group.machine.Apply(&pb.Batch{Restored: &pb.Restored{Epoch: 60_000}})
		u.group.lock.Unlock()
		restarted := u.beside(member{u.group, 2})
		restarted.end(2)
		restarted.end(2)
		assert.Len(u.t, u.ends, 1)
	})
}
