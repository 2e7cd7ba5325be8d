package ingest_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

func TestUploadsThatWereRefusedForFundsGetNoLateGapsFromTheNextOwner(t *testing.T) {
	const symptom, last = "refused files became gaps long after they came", 6
	withUploads(t, func(u *uploads) {
		u.submit = func(s submitted) error {
			if number := s.UploadPart().File.Number; number > 0 && number < last {
				return ingest.ErrNoFunds
			}
			return nil
		}
		u.send(0, 0)
		for number := 1; number < last; number++ {
			u.refused(number, http.StatusPaymentRequired)
			time.Sleep(2 * time.Second)
		}
		u.group.servers.Delete("g1")
		u.beside(member{u.group, 2}).ok(last, piece(last, 2000))
		assert.Equal(u.t, []proof.Position{0, 1}, u.positions(), symptom)
	})
}

func TestAFileThatIsLostAfterRefusedOnesIsAGapAtTheNextOwner(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.submit = func(s submitted) error {
			if number := s.UploadPart().File.Number; number == 2 || number == 3 {
				return ingest.ErrNoFunds
			}
			return nil
		}
		for number := range 4 {
			u.put(number, piece(number, 2000))
			time.Sleep(2 * time.Second)
		}
		u.group.servers.Delete("g1")
		time.Sleep(2 * time.Second)
		u.beside(member{u.group, 2}).ok(5, piece(5, 2000))
		assert.Equal(u.t, []proof.Position{0, 1, 3}, u.positions())
	})
}
