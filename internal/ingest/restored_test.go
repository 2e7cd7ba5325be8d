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

// No file that is left says whether the lost ledger listed it.
func TestAnUploadThatIsRetriedAfterARestoreIsListedOnlyOnceMore(t *testing.T) {
	withUploads(t, func(u *uploads) {
		sent := u.send(0, 2)
		restored := newGroup(u.pipeline)
		first, second := u.beside(member{restored, 1}), u.beside(member{restored, 2})
		for _, gateway := range []*uploads{first, first, second} {
			gateway.ok(2, piece(2, 2000))
		}
		first.ok(3, piece(3, 2000))
		assert.ElementsMatch(u.t, append(sent, 2, 3), u.order())
	})
}
