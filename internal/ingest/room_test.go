package ingest_test

import (
	"errors"
	"net/http"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// A referrer has no room.
type referrer struct {
	pipeline
	url string
}

func (r *referrer) CheckRoom(*proof.Header) error {
	return &ingest.Referral{Err: ingest.ErrOverloaded, URL: r.url}
}

func TestAnUploadWithNoRoomIsRedirectedBeforeItsBodyIsRead(t *testing.T) {
	path := "/live/" + key + "/7.ts"
	for url, want := range map[string]struct {
		status               int
		location, retryAfter string
	}{
		"http://roomy.test": {http.StatusTemporaryRedirect, "http://roomy.test" + path, ""},
		"":                  {http.StatusServiceUnavailable, "", "2"},
	} {
		u := &uploads{server: alone(ingest.NewServer(&referrer{url: url}))}
		w := u.request(http.MethodPut, path, iotest.ErrReader(errors.New("the body was read")))
		assert.Equal(t, want.status, w.Code, w.Body)
		assert.Equal(t, want.location, w.Header().Get("Location"))
		assert.Equal(t, want.retryAfter, w.Header().Get("Retry-After"))
		assert.Equal(t, "overloaded", w.Header().Get(push.HeaderRefusal))
	}
}

func TestAnUploadByTLSIsNeverRedirectedToPlainHTTP(t *testing.T) {
	path := "/live/" + key + "/7.ts"
	for url, location := range map[string]string{"http://roomy.test": "", "https://roomy.test": "https://roomy.test" + path} {
		u := &uploads{server: alone(ingest.NewServer(&referrer{url: url}))}
		assert.Equal(t, location, u.request(http.MethodPut, "https://full.test"+path, nil).Header().Get("Location"))
		assert.Equal(t, location, u.request(http.MethodPut, path, nil, "X-Forwarded-Proto", "https").Header().Get("Location"))
	}
}
