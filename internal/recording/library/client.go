package library

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

const (
	// Any recorder can read the store, but only a channel's owner has its newest segments. So the owner is asked first,
	// and the next when that one has failed or has had hedgeAfter. One that has failed is asked again after retryAfter.
	hedgeAfter, retryAfter = 400 * time.Millisecond, 500 * time.Millisecond
	recordersAsked         = 3
)

// ErrUnavailable reports that no recorder gave an answer before the context ended.
var ErrUnavailable = errors.New("no recorder answered")

// A Client calls the recorders' libraries. It is safe for concurrent use.
type Client struct {
	Transport *http.Transport
	// Addresses returns those of the recorders, with a channel's owner first.
	Addresses func(ctx context.Context, channel string) ([]string, error)
}

// Close drops the connections.
func (c *Client) Close() { c.Transport.CloseIdleConnections() }

// File reads one of a recording's. It first passes the size to admit, which may be called from several goroutines, and may refuse.
func (c *Client) File(ctx context.Context, r FileRequest, admit func(bytes int) error) (File, error) {
	return call(ctx, c, r.Channel.Name, fileCall, r, func(response *http.Response) (file File, err error) {
		if err := json.Unmarshal([]byte(response.Header.Get(fileHeader)), &file); err != nil {
			return file, err
		}
		size := int(max(response.ContentLength, 0))
		if err := admit(size); err != nil {
			return file, err
		}
		file.Body = make([]byte, size)
		_, err = io.ReadFull(response.Body, file.Body)
		return file, err
	})
}

// AnySize admits every file.
func AnySize(int) error { return nil }

// List returns a channel's recordings, newest first.
func (c *Client) List(ctx context.Context, r ListRequest) ([]Summary, error) {
	return call(ctx, c, r.Channel.Name, listCall, r, readJSON[[]Summary])
}

// Describe fails with recording.ErrNotFound if there is no such recording.
func (c *Client) Describe(ctx context.Context, r Recording) (Summary, error) {
	return call(ctx, c, r.Channel.Name, describeCall, r, readJSON[Summary])
}

// Delete is safe to repeat.
func (c *Client) Delete(ctx context.Context, r Recording) error {
	_, err := call(ctx, c, r.Channel.Name, deleteCall, r, readJSON[struct{}])
	return err
}

// Storage sums up an account's recordings.
func (c *Client) Storage(ctx context.Context, account string) (Storage, error) {
	return call(ctx, c, account, storageCall, account, readJSON[Storage])
}

func readJSON[T any](response *http.Response) (answer T, err error) {
	err = json.NewDecoder(response.Body).Decode(&answer)
	return answer, err
}

func call[T any](ctx context.Context, c *Client, channel, name string, in any, read func(*http.Response) (T, error)) (none T, _ error) {
	addresses, err := c.Addresses(ctx, channel)
	if err != nil {
		return none, err
	}
	body, _ := json.Marshal(in) // No request has a field that can fail.
	return firstAnswer(ctx, addresses[:min(len(addresses), recordersAsked)], func(ctx context.Context, address string) (T, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+PathPrefix+name, bytes.NewReader(body))
		if err != nil {
			return none, err
		}
		response, err := c.Transport.RoundTrip(request)
		if err != nil {
			return none, err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return none, errorOf(response)
		}
		return read(response)
	})
}

func errorOf(response *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	switch response.StatusCode {
	case http.StatusGone:
		return recording.ErrNotFound
	case http.StatusConflict:
		return ErrDamaged
	}
	return errors.New(string(bytes.TrimSpace(text)))
}

// firstAnswer returns the first result that every recorder would give.
func firstAnswer[T any](ctx context.Context, addresses []string, ask func(context.Context, string) (T, error)) (answer T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	var settle sync.Once
	causes := make([]error, len(addresses))
	for i, address := range addresses {
		turn, endTurn := context.WithTimeout(ctx, hedgeAfter)
		causes[i] = fmt.Errorf("%s is silent", address)
		asking.Go(func() {
			defer endTurn()
			for ctx.Err() == nil {
				got, failure := ask(ctx, address)
				if failure == nil || errors.Is(failure, recording.ErrNotFound) || errors.Is(failure, ErrDamaged) {
					settle.Do(func() { answer, err = got, failure })
					cancel()
				} else if ctx.Err() == nil {
					causes[i] = fmt.Errorf("%s: %w", address, failure)
					endTurn()
					pace.Sleep(ctx, retryAfter)
				}
			}
		})
		<-turn.Done()
	}
	asking.Wait()
	settle.Do(func() { err = fmt.Errorf("%w: %w", ErrUnavailable, errors.Join(causes...)) })
	return answer, err
}
