package ingest

import (
	"errors"
	"fmt"
	"net/http"
)

// A Referral is a refusal by a gateway that knows whether another would do better.
type Referral struct {
	Err error
	// URL is the base URL of such a gateway. It is empty if there is none.
	URL string
}

func (r *Referral) Error() string { return r.Err.Error() }
func (r *Referral) Unwrap() error { return r.Err }

// ErrMoved is the Err of a Referral that sends a channel to a quicker gateway. Nothing is lost, so it is not counted, or shown to a broadcaster.
var ErrMoved = fmt.Errorf("%w: it is much slower than another just now", ErrUnavailable)

// ErrOtherCell is the Err of a Referral that sends a channel to a gateway of its own cell. It is not counted either.
var ErrOtherCell = fmt.Errorf("%w: the channel is in another cell", ErrUnavailable)

// retryAfter is how many seconds a client is asked to wait when no gateway has room.
const retryAfter = "2"

// refer adds a Referral to a refusal's headers, and returns its status. A publisher chooses among its own gateways, so
// it only gets a hint. Any other client gets a redirect, to the path that it asked for, or else a time to wait.
func refer(header http.Header, err error, status int, redirectPath string) int {
	referral, ok := errors.AsType[*Referral](err)
	switch {
	case !ok && (redirectPath == "" || !errors.Is(err, ErrOverloaded)):
	case !ok || referral.URL == "":
		header.Set("Retry-After", retryAfter)
	default:
		if header.Set("Location", referral.URL+redirectPath); redirectPath != "" {
			return http.StatusTemporaryRedirect
		}
	}
	return status
}

// ReferralFrom rebuilds a Referral from the headers of a publisher's refusal, if they have one.
func ReferralFrom(header http.Header, refusal error) error {
	if url := header.Get("Location"); url != "" || header.Get("Retry-After") != "" {
		return &Referral{refusal, url}
	}
	return refusal
}
