// Package webhook asks a network's own service whether a broadcast may start, and tells it what happens.
package webhook

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/transport/webclient"
	"github.com/tombola-live/tombola/proof"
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
	// Date is the one that the network agrees on. A service refuses a request whose timestamp is minutes off, as this machine's clock may be.
	Date func() time.Time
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

// ErrRefused is the auth webhook's no. Any other error of Approve means that it gave no verdict.
var ErrRefused = errors.New("the network's auth webhook refused this broadcast")

// Approve takes 2xx for yes and 4xx for no, but for 408 and 429. With no address, all is approved.
// Questions with the same nonce have the same Webhook-Id, at any gateway. A zero nonce is like no other.
func (e Endpoint) Approve(ctx context.Context, nonce [16]byte, b Broadcast) error {
	if e.URL == "" {
		return nil
	}
	if nonce == [16]byte{} {
		rand.Read(nonce[:])
	}
	// A publisher chooses its nonce, and must not be able to borrow another question's id.
	a := e.post(ctx, fmt.Sprintf("%x %q", nonce, b), b)
	if a.status/100 == 4 && a.status != http.StatusRequestTimeout && a.status != http.StatusTooManyRequests {
		return fmt.Errorf("%w, with %w", ErrRefused, a.err)
	}
	return a.err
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

// post makes the request's Webhook-Id from its subject.
func (e Endpoint) post(ctx context.Context, subject string, v any) answer {
	id, now := "msg_"+proof.Sum([]byte(subject)).String()[:32], e.Date()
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
	if err != nil {
		return answer{err: withoutAddress(err)}
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4096)
	if response.StatusCode/100 == 2 {
		return answer{status: response.StatusCode}
	}
	err = fmt.Errorf("status %d", response.StatusCode)
	if response.StatusCode/100 == 3 {
		err = fmt.Errorf("%w, and redirects are not followed", err)
	}
	return answer{response.StatusCode, err, retryAfter(response)}
}

// withoutAddress says why a request got no answer. Encoders are told, so it leaves out the URL, the host and its address.
func withoutAddress(err error) error {
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		if lookup.IsNotFound {
			return errors.New("DNS does not know its host name")
		}
		return errors.New("no DNS server answered for its host name")
	}
	if os.IsTimeout(err) {
		return fmt.Errorf("no answer in %s", client.Timeout)
	}
	if errors.As(err, new(x509.HostnameError)) {
		return errors.New("its certificate is for another host name")
	}
	if request, ok := errors.AsType[*url.Error](err); ok {
		err = request.Err
	}
	for connection := new(net.OpError); errors.As(err, &connection); {
		err = connection.Err
	}
	return fmt.Errorf("it cannot be reached: %w", err)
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
