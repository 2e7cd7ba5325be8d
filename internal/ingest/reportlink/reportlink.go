// Package reportlink carries a process's reports of its encoders to a gateway, as protobuf over HTTP. A standby elsewhere takes
// a lack of them for the death of that process, so they leave a silent gateway much sooner than other requests do.
package reportlink

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

const (
	// A report goes to at most maxTries gateways.
	maxTries = 3
	// maxBytes allows for the most encoders that a process holds.
	maxBytes = 8 << 20
)

// A Client is safe for concurrent use.
type Client struct {
	HTTP *http.Client
	// URLs returns one for each gateway.
	URLs func() []string
	// Hedge is how long it waits for a whole answer before it tries one more.
	Hedge time.Duration
	// Authorize, if set, adds credentials to the header of a request with this body.
	Authorize func(header http.Header, body []byte)

	// last is the URL that last answered, or was tried.
	last atomic.Value
}

// A reply is one gateway's. It has an error unless it is whole.
type reply struct {
	url      string
	statuses *pb.AirStatuses
	err      error
}

// Report is for the field ReportEncoders of an ingest.Server. With an error, it still returns any part of an answer.
func (c *Client) Report(ctx context.Context, reports *pb.EncoderReports) (*pb.AirStatuses, error) {
	body, err := proto.Marshal(reports)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	untried, replies := c.order(), make(chan reply, maxTries)
	best, hedge := reply{err: ingest.ErrUnavailable}, time.NewTimer(0)
	for awaited := len(untried); awaited > 0; {
		select {
		case <-hedge.C:
			if len(untried) == 0 {
				continue
			}
			url := untried[0]
			untried = untried[1:]
			c.last.Store(url)
			go func() { replies <- c.try(ctx, url, body) }()
			hedge.Reset(c.Hedge)
		case r := <-replies:
			if r.err == nil {
				c.last.Store(r.url)
				return r.statuses, nil
			}
			best = reply{statuses: cmp.Or(best.statuses, r.statuses), err: errors.Join(best.err, r.err)}
			awaited--
			hedge.Reset(0)
		}
	}
	return best.statuses, best.err
}

func (c *Client) order() []string {
	all := c.URLs()
	last, _ := c.last.Load().(string)
	first := max(slices.Index(all, last), 0)
	return slices.Concat(all[first:], all[:first])[:min(len(all), maxTries)]
}

func (c *Client) try(ctx context.Context, url string, body []byte) reply {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return reply{err: err}
	}
	if c.Authorize != nil {
		c.Authorize(request.Header, body)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return reply{err: err}
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxBytes))
	if err != nil {
		return reply{err: err}
	}
	statuses := new(pb.AirStatuses)
	switch response.StatusCode {
	case http.StatusOK:
		return reply{url, statuses, proto.Unmarshal(answer, statuses)}
	case http.StatusPartialContent:
		return reply{url, statuses, cmp.Or(proto.Unmarshal(answer, statuses), ingest.ErrUnavailable)}
	}
	return reply{err: ingest.RefusalFrom(response.Header.Get(push.HeaderRefusal), strings.TrimSpace(string(answer)))}
}

// Handler is a gateway's end, for callers that it trusts.
func Handler(intake *ingest.Server) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if reports, _, err := Read(r, maxBytes); err != nil {
			ingest.Refuse(w, err)
		} else {
			Answer(r.Context(), w, intake, reports)
		}
	}
}

// Read returns a request's reports, and its body.
func Read(r *http.Request, limit int64) (*pb.EncoderReports, []byte, error) {
	reports := new(pb.EncoderReports)
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, limit))
	if err := cmp.Or(err, proto.Unmarshal(body, reports)); err != nil {
		return nil, nil, fmt.Errorf("%w reports of encoders: %w", ingest.ErrMalformed, err)
	}
	return reports, body, nil
}

// Answer passes reports on to the ledger. Its status is 206 if some playlist group did not answer.
func Answer(ctx context.Context, w http.ResponseWriter, intake *ingest.Server, reports *pb.EncoderReports) {
	statuses, err := intake.ReportEncoders(ctx, reports)
	w.Header().Set("Content-Type", "application/protobuf")
	if err != nil {
		w.WriteHeader(http.StatusPartialContent)
	}
	answer, _ := proto.Marshal(statuses) // It was decoded a moment ago.
	_, _ = w.Write(answer)
}
