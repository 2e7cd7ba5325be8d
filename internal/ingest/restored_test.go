package ingest_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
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

func TestAnUploadThatIsRetriedAfterARestoreIsNotListedAgain(t *testing.T) {
	const symptom = "the file is listed twice"
	if knownbug.Fails(t, symptom) {
		return
	}
	withUploads(t, func(u *uploads) {
		sent := u.send(0, 2)
		u.beside(member{newGroup(u.pipeline), 1}).put(2, piece(2, 2000))
		assert.Equal(u.t, sent, u.order(), symptom)
	})
}
