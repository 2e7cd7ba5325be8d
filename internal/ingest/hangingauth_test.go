package ingest_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

type memberWithHangingAuth struct {
	member
	until time.Time
}

func (m memberWithHangingAuth) Start(ctx context.Context, s ingest.Start) (playview.Broadcast, error) {
	if time.Now().After(m.until) {
		return m.member.Start(ctx, s)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	<-ctx.Done()
	return playview.Broadcast{}, ingest.ErrAuthWebhook
}

func TestUploadsDoNotQueueBehindAHangingAuthWebhook(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u = u.beside(memberWithHangingAuth{member{u.group, 1}, time.Now().Add(time.Minute)})
		var requests sync.WaitGroup
		for number := range 10 {
			requests.Go(func() {
				sent := time.Now()
				u.refused(number, http.StatusServiceUnavailable)
				assert.Less(u.t, time.Since(sent), ingest.AdmitWithin+time.Second, "file %d", number)
			})
			time.Sleep(2 * time.Second)
		}
		requests.Wait()
		time.Sleep(time.Minute)
		u.send(40, 41)
	})
}
