package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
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

// An answer came from the URL at the end of any redirects. That is where a player looks for what a playlist lists.
type answer struct {
	status int
	body   []byte
	from   *url.URL
}

// get is ask for a file that must be there.
func get(ctx context.Context, u *url.URL, limit int64) (answer, error) {
	a, err := ask(ctx, u, limit)
	if err == nil && a.status != http.StatusOK {
		err = fmt.Errorf("%s answered %d: %.200q", u, a.status, bytes.TrimSpace(a.body))
	}
	return a, err
}

// errWithdrawn is for video that a referee has found wrong. Nothing proves that, but no player has anything to play.
var errWithdrawn = errors.New("it was withdrawn")

// getVideo is get for a live segment or part.
func getVideo(ctx context.Context, u *url.URL, limit int64) (answer, error) {
	a, err := get(ctx, u, limit)
	if a.status == http.StatusGone {
		return a, errWithdrawn
	}
	return a, err
}

// ask fetches u, and tries again while the answer is 503, or is lost on the way from a server that it has reached.
func ask(ctx context.Context, u *url.URL, limit int64) (answer, error) {
	var reached atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { reached.Store(true) }})
	for start := time.Now(); ; {
		a, err := askOnce(ctx, u, limit)
		if int64(len(a.body)) > limit {
			return answer{}, fmt.Errorf("%s is over the limit of %d bytes", u, limit)
		}
		if again := a.status == http.StatusServiceUnavailable || err != nil && reached.Load(); !again || time.Since(start) > stallTimeout {
			return a, err
		}
		if !pace.Sleep(ctx, askAgainAfter) {
			return answer{}, ctx.Err()
		}
	}
}

func askOnce(ctx context.Context, u *url.URL, limit int64) (answer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, u.String(), nil)
	if err != nil {
		return answer{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, limit+1))
	if err != nil {
		return answer{}, fmt.Errorf("%s: %w", u, err)
	}
	return answer{response.StatusCode, body, response.Request.URL}, nil
}
