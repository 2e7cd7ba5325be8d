package keptsources

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	copies = 2
	// A recorder has copyTimeout to take a source. After hedgeAfter the next is asked too, up to recordersAsked in all.
	copyTimeout, hedgeAfter = 5 * time.Second, time.Second
	recordersAsked          = 4
	// A gateway reads the list of recorders this often, so that it has one when the ledger goes.
	listEvery = 2 * time.Second
	// flushTimeout leaves most of an API call's time for reading the index.
	flushTimeout = 3 * time.Second
)

// A Client calls the recorders' keepers. It is safe for concurrent use.
type Client struct {
	Library *library.Client
	// keepers are those of the last list that Run read.
	keepers atomic.Pointer[[]*v1.Recorder]
}

// Run keeps the list of recorders up to date until ctx ends. Keep needs it.
func (c *Client) Run(ctx context.Context) {
	defer c.Library.Close()
	read := func() {
		if keepers, err := c.listKeepers(ctx); err == nil {
			c.keepers.Store(&keepers)
		}
	}
	read()
	pace.Repeat(ctx, listEvery, read)
}

func (c *Client) listKeepers(ctx context.Context) ([]*v1.Recorder, error) {
	all, err := c.Library.Recorders(ctx)
	return slices.DeleteFunc(slices.Clone(all), func(r *v1.Recorder) bool { return !r.KeepsSources }), err
}

// HasKeepers reports whether any recorder is known to take sources. It never waits.
func (c *Client) HasKeepers() bool { return len(c.known()) > 0 }

func (c *Client) known() []*v1.Recorder {
	if keepers := c.keepers.Load(); keepers != nil {
		return *keepers
	}
	return nil
}

// Keep gives a source to the channel's owner and its backup, which are in different zones if they can be, or to others in their place.
// It succeeds once two have it on their disks, or one has and no other can take it.
func (c *Client) Keep(ctx context.Context, header *Header, data []byte) error {
	order := recording.OrderWithAbsent(c.known(), header.Channel.Name)
	order = order[:min(len(order), recordersAsked)]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	encoded, results, running := canon.Marshal(header), make(chan error, len(order)), 0
	askNext := func() {
		if len(order) == 0 {
			return
		}
		recorder := order[0]
		order, running = order[1:], running+1
		go func() {
			ctx, cancel := context.WithTimeout(ctx, copyTimeout)
			defer cancel()
			results <- c.post(ctx, recorder, KeepPath, io.MultiReader(bytes.NewReader(encoded), bytes.NewReader(data)), new(any))
		}()
	}
	for range copies {
		askNext()
	}
	made, failure := 0, error(nil)
	for hedge := time.Tick(hedgeAfter); running > 0 && made < copies; {
		select {
		case <-hedge:
			askNext()
		case err := <-results:
			if running--; err == nil {
				made++
			} else if askNext(); failure == nil || errors.Is(failure, ErrNoRoom) {
				failure = err // One that did not answer may have room at the next try.
			}
		}
	}
	switch {
	case made > 0:
		return nil
	case failure == nil:
		return errors.New("no recorder is known to keep sources")
	}
	return failure
}

func (c *Client) post(ctx context.Context, to *v1.Recorder, path string, body io.Reader, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.LinkAddress+path, body)
	if err != nil {
		return err
	}
	response, err := c.Library.Transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s: %w", to.Name, err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxQuestionBytes))
	switch {
	case response.StatusCode == http.StatusInsufficientStorage:
		return ErrNoRoom
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %s", to.Name, bytes.TrimSpace(text))
	case err != nil:
		return err
	}
	return json.Unmarshal(text, answer)
}

// A Backlog says what the store may still lack of a recording's sources.
type Backlog struct {
	// Supported is false if no recorder keeps sources.
	Supported bool
	// Waiting is the most that one recorder has on its disk, and Silent names those that did not say.
	Waiting int
	Silent  []string
}

// Flush has every recorder store what it can of a recording's sources now. It needs an admin's key.
func (c *Client) Flush(ctx context.Context, of library.Recording) (Backlog, error) {
	keepers, err := c.listKeepers(ctx)
	if err != nil {
		return Backlog{}, fmt.Errorf("%w: %w", library.ErrUnavailable, err)
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	question, _ := json.Marshal(of) // It has no field that can fail.
	counts, failures := make([]int, len(keepers)), make([]error, len(keepers))
	var asking sync.WaitGroup
	for i, keeper := range keepers {
		asking.Go(func() { failures[i] = c.post(ctx, keeper, WaitingPath, bytes.NewReader(question), &counts[i]) })
	}
	asking.Wait()
	backlog := Backlog{Supported: len(keepers) > 0}
	for i, keeper := range keepers {
		if backlog.Waiting = max(backlog.Waiting, counts[i]); failures[i] != nil {
			backlog.Silent = append(backlog.Silent, keeper.Name)
		}
	}
	return backlog, nil
}
