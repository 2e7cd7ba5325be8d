// Package webhook asks a network's own service whether a broadcast may start, and tells it what happens.
package webhook

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/transport/webclient"
)

// A redirect would turn the POST into a GET, and a login page into a yes.
var client = http.Client{
	Transport:     newTransport(),
	Timeout:       2 * time.Second,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func newTransport() *http.Transport {
	transport := webclient.NewTransport()
	transport.MaxIdleConnsPerHost = outbox.MaxCollected
	return transport
}

// An Endpoint is one of the service's URLs, which may be empty.
type Endpoint struct {
	URL string
	// Signer adds the headers of Standard Webhooks. A URL needs one.
	Signer *standard.Webhook
}

// NewSigner returns nil for an empty secret. Its error does not show the secret.
func NewSigner(secret string) (*standard.Webhook, error) {
	if secret == "" {
		return nil, nil
	}
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
	if err != nil || len(key) < 24 || len(key) > 64 {
		return nil, errors.New("it must be 24 to 64 random bytes in base64; make one with `openssl rand -base64 32`")
	}
	return standard.NewWebhookRaw(key)
}

// A Broadcast is what the auth webhook is asked about.
type Broadcast struct {
	Channel  string `json:"channel"`
	Account  string `json:"account"`
	Protocol string `json:"protocol"`
	Remote   string `json:"remote"`
}

// Approve takes 2xx for yes and 4xx for no, but for 408 and 429. Anything else is an error. With no address, all is approved.
func (e Endpoint) Approve(ctx context.Context, b Broadcast) (bool, error) {
	if e.URL == "" {
		return true, nil
	}
	a := e.post(ctx, rand.Text(), b)
	if refused := a.status/100 == 4 && a.status != http.StatusRequestTimeout && a.status != http.StatusTooManyRequests; a.err != nil && !refused {
		return false, a.err
	}
	return a.err == nil, nil
}

// An answer has a status of 0 if none came, and an error unless that is 2xx. The error does not show the address, which may hold a secret.
type answer struct {
	status int
	err    error
	// wait is how long the service asks not to be sent this again, up to an hour.
	wait time.Duration
}

// goneFor is the wait after a 410, which may be about the URL or about one channel.
const goneFor = time.Minute

func (e Endpoint) post(ctx context.Context, id string, v any) answer {
	id, now := "msg_"+id, time.Now()
	body, unwritten := json.Marshal(v)
	signature, unsigned := e.Signer.Sign(id, now, body)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.URL, bytes.NewReader(body))
	if errors.Join(unwritten, unsigned, err) != nil {
		return answer{err: errors.New("no request can be made for its URL")}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standard.HeaderWebhookID, id)
	request.Header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standard.HeaderWebhookSignature, signature)
	response, err := client.Do(request)
	if os.IsTimeout(err) {
		return answer{err: fmt.Errorf("no answer in %s", client.Timeout)}
	} else if err != nil {
		return answer{err: errors.New("it cannot be reached")}
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4096)
	if response.StatusCode/100 == 2 {
		return answer{status: response.StatusCode}
	}
	return answer{response.StatusCode, fmt.Errorf("status %d", response.StatusCode), retryAfter(response)}
}

// retryAfter reads seconds or a date. It returns 0 for anything else.
func retryAfter(response *http.Response) time.Duration {
	if response.StatusCode == http.StatusGone {
		return goneFor
	}
	header := response.Header.Get("Retry-After")
	date, _ := http.ParseTime(header)
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		date = time.Now().Add(time.Duration(seconds) * time.Second)
	}
	return min(max(time.Until(date), 0), time.Hour)
}
