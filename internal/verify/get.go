package verify

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/transport/webclient"
)

const (
	maxPlaylistBytes = 1 << 20
	maxProofBytes    = 64 << 10
	// stallTimeout is how long a channel may list nothing, or a gateway answer 503.
	stallTimeout = 20 * time.Second
	// askAgainAfter spaces the requests meanwhile.
	askAgainAfter = 250 * time.Millisecond
)

var client = &http.Client{Transport: webclient.NewTransport(), Timeout: stallTimeout}

// resolve keeps a playlist, which is not signed, from sending the viewer to other hosts.
func resolve(base *url.URL, reference string) (*url.URL, error) {
	u, err := base.Parse(reference)
	if err != nil || u.Scheme != base.Scheme || u.Host != base.Host {
		return nil, fmt.Errorf("%s lists %q, which is not on the same host", base, reference)
	}
	return u, nil
}

// get fetches u, and tries again while the answer is 503.
func get(ctx context.Context, u *url.URL, limit int64) ([]byte, error) {
	for start := time.Now(); ; {
		status, body, err := getOnce(ctx, u, limit)
		switch {
		case err != nil:
			return nil, err
		case int64(len(body)) > limit:
			return nil, fmt.Errorf("%s is over the limit of %d bytes", u, limit)
		case status == http.StatusOK:
			return body, nil
		case status != http.StatusServiceUnavailable || time.Since(start) > stallTimeout:
			return nil, fmt.Errorf("%s answered %d: %.200q", u, status, bytes.TrimSpace(body))
		}
		if !pace.Sleep(ctx, askAgainAfter) {
			return nil, ctx.Err()
		}
	}
}

func getOnce(ctx context.Context, u *url.URL, limit int64) (status int, body []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, u.String(), nil)
	if err != nil {
		return 0, nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, limit+1)); err != nil {
		return 0, nil, fmt.Errorf("%s: %w", u, err)
	}
	return response.StatusCode, body, nil
}
