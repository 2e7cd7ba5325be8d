// Package webhook asks a network's own service whether a broadcast may start, and tells it what happens.
package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// A redirect would turn the POST into a GET, and a login page into a yes.
var client = http.Client{
	Timeout:       2 * time.Second,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// A Broadcast is what the auth webhook is asked about.
type Broadcast struct {
	Channel  string `json:"channel"`
	Account  string `json:"account"`
	Protocol string `json:"protocol"`
	Remote   string `json:"remote"`
}

// Approve takes 2xx for yes and 4xx for no. Anything else is an error. With no address, all is approved.
func Approve(ctx context.Context, address string, b Broadcast) (bool, error) {
	if address == "" {
		return true, nil
	}
	status, err := post(ctx, address, b)
	if err != nil {
		return false, fmt.Errorf("the auth webhook failed: %w", err)
	}
	return status/100 == 2, nil
}

// post returns a status of 2xx or 4xx, or an error that does not show the address, which may hold a secret.
func post(ctx context.Context, address string, v any) (int, error) {
	body, err := json.Marshal(v)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return 0, errors.New("its URL is invalid")
	}
	request.Header.Set("Content-Type", "application/json")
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
