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
)

// A Client calls the recorders' keepers. It is safe for concurrent use.
type Client struct {
	Library *library.Client
	// HearsOfRecorders, if set, is one call to the ledger. The Library makes dozens to be sure that there is no recorder.
	HearsOfRecorders func(ctx context.Context, turn int) bool
	// keepers are those of the last list that Run read.
	keepers atomic.Pointer[[]*v1.Recorder]
}

// Run keeps the list of recorders up to date until ctx ends. Keep needs it.
func (c *Client) Run(ctx context.Context) {
	defer c.Library.Close()
	read := func() {
		if keepers, err := c.Library.Recorders(ctx); err == nil {
			c.keepers.Store(&keepers)
		}
	}
	read()
	turn := 0
	pace.Repeat(ctx, listEvery, func() {
		if turn++; c.mayHaveRecorders(ctx, turn) {
			read()
		}
	})
}

func (c *Client) mayHaveRecorders(ctx context.Context, turn int) bool {
	ctx, cancel := context.WithTimeout(ctx, listEvery)
	defer cancel()
	return c.known() != nil || c.HearsOfRecorders == nil || c.HearsOfRecorders(ctx, turn)
}

func (c *Client) known() []*v1.Recorder {
	if keepers := c.keepers.Load(); keepers != nil {
		return *keepers
	}
	return nil
}

// Keep gives a source to the channel's owner and its backup, which are in different zones if they can be, or to others in their place.
// It succeeds once two have it on their disks, or one has and no other can take it. That one's Copier then makes the second copy.
func (c *Client) Keep(ctx context.Context, header *Header, data []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		from *v1.Recorder
		err  error
	}
	choice := placer{unasked: recording.OrderWithAbsent(c.known(), header.Channel.Name)}
	results, running := make(chan result, recordersAsked), 0
	askNext := func() {
		if recorder := choice.next(); recorder != nil {
			running++
			go func() { results <- result{recorder, postSource(ctx, c.Library.Transport, recorder, header, data)} }()
		}
	}
	for range copies {
		askNext()
	}
	made, failure := 0, error(nil)
	for hedge := time.Tick(hedgeAfter); running > 0 && made < copies; {
		select {
		case <-hedge:
			askNext()
		case r := <-results:
			choice.note(r.from, r.err == nil)
			if running--; r.err == nil {
				made++
			} else if askNext(); failure == nil || errors.Is(failure, ErrNoRoom) {
				failure = r.err // One that did not answer may have room at the next try.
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

// A placer chooses the recorders that are asked to take one source.
type placer struct {
	// unasked has the absent ones last.
	unasked []*v1.Recorder
	asked   int
	// holders has those that have taken it, and then those that still may.
	holders []*v1.Recorder
}

// next returns the one in the best place for a second copy, or nil.
func (p *placer) next() *v1.Recorder {
	if len(p.unasked) == 0 || p.asked == recordersAsked {
		return nil
	}
	best := p.unasked[0]
	if len(p.holders) > 0 {
		first := recording.LocationOf(p.holders[0])
		for _, r := range p.unasked {
			if !r.Absent && first.PlacementAt(recording.LocationOf(r)) < first.PlacementAt(recording.LocationOf(best)) {
				best = r
			}
		}
	}
	p.unasked, p.asked, p.holders = without(p.unasked, best), p.asked+1, append(p.holders, best)
	return best
}

func (p *placer) note(recorder *v1.Recorder, took bool) {
	if p.holders = without(p.holders, recorder); took {
		p.holders = slices.Insert(p.holders, 0, recorder)
	}
}

func without(recorders []*v1.Recorder, one *v1.Recorder) []*v1.Recorder {
	return slices.DeleteFunc(recorders, func(r *v1.Recorder) bool { return r == one })
}

func postSource(ctx context.Context, transport http.RoundTripper, to *v1.Recorder, header *Header, data []byte) error {
	return post(ctx, transport, to, KeepPath, io.MultiReader(bytes.NewReader(canon.Marshal(header)), bytes.NewReader(data)), new(any))
}

func post(ctx context.Context, transport http.RoundTripper, to *v1.Recorder, path string, body io.Reader, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.LinkAddress+path, body)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s: %w", to.Name, err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxNamesBytes))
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
