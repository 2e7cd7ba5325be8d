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
	"net/url"
	"strconv"
	"strings"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

// A redirect would turn the POST into a GET, and a login page into a yes.
var client = http.Client{
	Timeout:       2 * time.Second,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// An Endpoint is one of the service's URLs, which may be empty.
type Endpoint struct {
	URL string
	// Signer, unless it is nil, adds the headers of Standard Webhooks.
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

func (e Endpoint) sign(header http.Header, body []byte) error {
	if e.Signer == nil {
		return nil
	}
	id, now := "msg_"+rand.Text(), time.Now()
	signature, err := e.Signer.Sign(id, now, body)
	header.Set(standard.HeaderWebhookID, id)
	header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	header.Set(standard.HeaderWebhookSignature, signature)
	return err
}

// A Broadcast is what the auth webhook is asked about.
type Broadcast struct {
	Channel  string `json:"channel"`
	Account  string `json:"account"`
	Protocol string `json:"protocol"`
	Remote   string `json:"remote"`
}

// Approve takes 2xx for yes and 4xx for no. Anything else is an error. With no address, all is approved.
func (e Endpoint) Approve(ctx context.Context, b Broadcast) (bool, error) {
	if e.URL == "" {
		return true, nil
	}
	status, err := e.post(ctx, b)
	if err != nil {
		return false, fmt.Errorf("the auth webhook failed: %w", err)
	}
	return status/100 == 2, nil
}

// post returns a status of 2xx or 4xx, or an error that does not show the address, which may hold a secret.
func (e Endpoint) post(ctx context.Context, v any) (int, error) {
	body, err := json.Marshal(v)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.URL, bytes.NewReader(body))
	if err != nil {
		return 0, errors.New("its URL is invalid")
	}
	request.Header.Set("Content-Type", "application/json")
	if err := e.sign(request.Header, body); err != nil {
		return 0, err
	}
	response, err := client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok && failure.Timeout() {
		return 0, fmt.Errorf("no answer in %s", client.Timeout)
	} else if err != nil {
		return 0, errors.New("it cannot be reached")
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4096)
	if class := response.StatusCode / 100; class != 2 && class != 4 {
		return 0, fmt.Errorf("status %d", response.StatusCode)
	}
	return response.StatusCode, nil
}
