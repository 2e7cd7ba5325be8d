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

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

const (
	// Any recorder can read the store, but only a channel's owner has its newest segments. So the owner is asked first,
	// and the next when that one has failed or has had hedgeAfter. One that has failed is asked again after retryAfter.
	hedgeAfter, retryAfter = 400 * time.Millisecond, 500 * time.Millisecond
	recordersAsked         = 3
)

// slowCalls take a recorder's CPU, so each has this long before a second recorder is asked too.
var slowCalls = map[string]time.Duration{fillClipCall: 6 * time.Second, thumbnailCall: 2 * time.Second, liveThumbnailCall: 2 * time.Second}

// ErrUnavailable reports that no recorder gave an answer before the context ended.
var ErrUnavailable = errors.New("no recorder answered")

// A Client calls the recorders' libraries. It is safe for concurrent use.
type Client struct {
	Transport *http.Transport
	Ledger    RecorderLister
	// Addresses returns those of the recorders, with a channel's owner first.
	Addresses func(ctx context.Context, channel string) ([]string, error)
	// Recorders returns the last list that the ledger gave.
	Recorders func(context.Context) ([]*pb.Recorder, error)
}

// Close drops the connections.
func (c *Client) Close() { c.Transport.CloseIdleConnections() }

// File reads one of a recording's. It first passes the size to admit, which may be called from several goroutines, and may refuse.
func (c *Client) File(ctx context.Context, r FileRequest, admit func(bytes int) error) (File, error) {
	return c.callForFile(ctx, r.Channel.Name, fileCall, r, admit)
}

// Thumbnail is like File.
func (c *Client) Thumbnail(ctx context.Context, r ThumbnailRequest, admit func(bytes int) error) (File, error) {
	return c.callForFile(ctx, r.Channel.Name, thumbnailCall, r, admit)
}

// LiveThumbnail is like File.
func (c *Client) LiveThumbnail(ctx context.Context, r LiveThumbnailRequest, admit func(bytes int) error) (File, error) {
	return c.callForFile(ctx, r.Channel, liveThumbnailCall, r, admit)
}

func (c *Client) callForFile(ctx context.Context, channel, name string, in any, admit func(bytes int) error) (File, error) {
	return call(ctx, c, channel, name, in, func(response *http.Response) (file File, err error) {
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

// Current fails with recording.ErrNotFound unless the channel has a live recording.
func (c *Client) Current(ctx context.Context, channel recording.Channel) (Summary, error) {
	return call(ctx, c, channel.Name, currentCall, channel, readJSON[Summary])
}

// Describe fails with recording.ErrNotFound if there is no such recording.
func (c *Client) Describe(ctx context.Context, r Recording) (Summary, error) {
	return call(ctx, c, r.Channel.Name, describeCall, r, readJSON[Summary])
}

// Delete is safe to repeat. It fails with recording.ErrKept if the store refuses to erase the recording.
func (c *Client) Delete(ctx context.Context, r Recording) (Deletion, error) {
	return call(ctx, c, r.Channel.Name, deleteCall, r, readJSON[Deletion])
}

// NewClip returns once the clip is ready.
func (c *Client) NewClip(ctx context.Context, r ClipRequest) (Summary, error) {
	plan, err := call(ctx, c, r.Channel.Name, claimClipCall, r, readJSON[clipPlan])
	if err != nil {
		return Summary{}, err
	}
	return call(ctx, c, r.Channel.Name, fillClipCall, plan, readJSON[Summary])
}

// Storage sums up an account's recordings.
func (c *Client) Storage(ctx context.Context, account string) (Storage, error) {
	return call(ctx, c, account, storageCall, account, readJSON[Storage])
}

// Orphans lists the lost channels that had this one's account and name.
func (c *Client) Orphans(ctx context.Context, namesake recording.Channel) ([]Orphan, error) {
	return call(ctx, c, namesake.Name, orphansCall, namesake, readJSON[[]Orphan])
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
	patience := max(hedgeAfter, slowCalls[name])
	return firstAnswer(ctx, addresses[:min(len(addresses), recordersAsked)], patience, func(ctx context.Context, address string) (T, error) {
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
		if string(bytes.TrimSpace(text)) == ErrWithdrawn.Error() {
			return errors.Join(ErrWithdrawn, recording.ErrNotFound)
		}
		return recording.ErrNotFound
	case http.StatusConflict:
		return ErrDamaged
	case http.StatusLocked:
		return recording.ErrKept
	case http.StatusFailedDependency:
		return recording.ErrInaccessible
	case http.StatusTooManyRequests:
		return unableError(bytes.TrimSpace(text))
	case http.StatusUnprocessableEntity:
		return InvalidError(bytes.TrimSpace(text))
	}
	return errors.New(string(bytes.TrimSpace(text)))
}

// isAnswer tells a result that every recorder would give from one recorder's trouble.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, recording.ErrNotFound) || errors.Is(err, ErrDamaged) || errors.Is(err, recording.ErrKept) ||
		errors.As(err, new(InvalidError))
}

type outcome[T any] struct {
	value T
	err   error
}

// firstAnswer brings in one recorder after another, until one answers. No call of ask outlives it.
func firstAnswer[T any](ctx context.Context, addresses []string, patience time.Duration, ask func(context.Context, string) (T, error)) (none T, _ error) {
	ctx, stopAll := context.WithCancel(ctx)
	defer stopAll()
	outcomes := make([]outcome[T], len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		headStart, endHeadStart := context.WithTimeout(ctx, patience)
		asking.Go(func() {
			if outcomes[i] = keepAsking(ctx, address, ask, endHeadStart); isAnswer(outcomes[i].err) {
				stopAll()
			}
		})
		<-headStart.Done()
	}
	asking.Wait()
	var causes []error
	for _, o := range outcomes {
		if isAnswer(o.err) {
			return o.value, o.err
		}
		causes = append(causes, o.err)
	}
	if errors.Is(errors.Join(causes...), recording.ErrInaccessible) {
		return none, recording.ErrInaccessible // No other recorder's key could read it either.
	}
	return none, fmt.Errorf("%w: %w", ErrUnavailable, errors.Join(causes...))
}

// keepAsking returns one recorder's answer, or its last failure once ctx has ended or it has said that it is unable.
func keepAsking[T any](ctx context.Context, address string, ask func(context.Context, string) (T, error), onFailure func()) outcome[T] {
	failure := errors.New("it is silent")
	for again := ctx.Err() == nil; again; again = pace.Sleep(ctx, retryAfter) {
		value, err := ask(ctx, address)
		if isAnswer(err) {
			return outcome[T]{value, err}
		}
		if onFailure(); ctx.Err() == nil {
			failure = err
		}
		if errors.As(err, new(unableError)) || errors.Is(err, recording.ErrInaccessible) {
			break
		}
	}
	return outcome[T]{err: fmt.Errorf("%s: %w", address, failure)}
}
