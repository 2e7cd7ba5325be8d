package publisher

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

const maxReplyBytes = 4096

// A request is safe to repeat, at any gateway.
type request struct {
	path   string
	source *proof.Source
	body   []byte
	// since is a segment's ingest, or when any other request was first made.
	since time.Time
}

type reply struct {
	outcome   push.Outcome
	broadcast push.Broadcast
}

// attempt makes one request to one gateway, and calls alive at each sign of progress.
func (s *Sender) attempt(ctx context.Context, g *gateway, r *request, alive func()) (reply, error) {
	sent := time.Now()
	got, err := s.timedExchange(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:        func(httptrace.GotConnInfo) { alive() },
		Got1xxResponse: func(int, textproto.MIMEHeader) error { alive(); return nil },
	}), g, r)
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	if s.cfg.OnAttempt != nil {
		s.cfg.OnAttempt(Attempt{g.base, r.path, r.source, sent, time.Now(), got.outcome, err})
	}
	return got, err
}

// timedExchange sees to it that a segment carries a reading of the gateway's clock, without which it is refused.
func (s *Sender) timedExchange(ctx context.Context, g *gateway, r *request) (reply, error) {
	if r.source == nil {
		return s.exchange(ctx, g, r)
	}
	if _, ok := s.reading(g, r.since); !ok {
		if _, err := s.exchange(ctx, g, &request{path: push.PathClock}); err != nil {
			return reply{}, err
		}
	}
	before, _ := s.reading(g, r.since)
	got, err := s.exchange(ctx, g, r)
	if after, _ := s.reading(g, r.since); err != nil && after.Run != before.Run {
		return s.exchange(ctx, g, r) // The gateway had restarted.
	}
	return got, err
}

func (s *Sender) reading(g *gateway, at time.Time) (push.Reading, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return g.clock.At(at)
}

func (s *Sender) exchange(ctx context.Context, g *gateway, r *request) (reply, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, g.base+r.path, bytes.NewReader(r.body))
	if err != nil {
		return reply{}, err
	}
	req.Header["Authorization"] = s.bearer
	// These two keys are never sent. The first lets net/http repeat a request that met a closed idle connection.
	req.Header["Idempotency-Key"], req.Header["User-Agent"] = nil, nil
	if r.source != nil {
		req.Header[push.HeaderSource] = []string{push.FormatSource(r.source)}
		age := max(0, time.Since(r.since)) + time.Millisecond - 1
		req.Header[push.HeaderAge] = []string{strconv.FormatInt(age.Milliseconds(), 10)}
		if overdue := s.unanswered.Overdue(r.source); overdue > 0 {
			req.Header[push.HeaderOverdue] = []string{strconv.FormatUint(uint64(overdue), 10)}
		}
		if reading, ok := s.reading(g, r.since); ok {
			req.Header[push.HeaderClock] = []string{reading.String()}
		}
	}
	resp, err := s.cfg.Client.Do(req)
	if err != nil {
		return reply{}, fmt.Errorf("%w: %w", ingest.ErrUnavailable, err)
	}
	defer resp.Body.Close()
	if reading, ok := push.ParseReading(resp.Header.Get(push.HeaderClock)); ok {
		s.mu.Lock()
		g.clock.Observe(reading, time.Now())
		s.mu.Unlock()
	}
	return readReply(g, r, resp)
}

func readReply(g *gateway, r *request, resp *http.Response) (got reply, err error) {
	got.outcome = push.Outcome(resp.Header.Get(push.HeaderOutcome))
	switch {
	case r.path == push.PathSegment && got.outcome != "", (r.path == push.PathEnd || r.path == push.PathClock) && resp.StatusCode == http.StatusNoContent:
		return got, nil
	case r.path == push.PathStart && resp.StatusCode == http.StatusOK:
		body, _ := io.ReadAll(io.LimitReader(resp.Body, maxReplyBytes))
		if json.Unmarshal(body, &got.broadcast) == nil {
			return got, nil
		}
	case resp.Header.Get(push.HeaderRefusal) != "":
		text, _ := io.ReadAll(io.LimitReader(resp.Body, maxReplyBytes))
		return reply{}, ingest.RefusalFrom(resp.Header.Get(push.HeaderRefusal), strings.TrimSpace(string(text)))
	}
	return reply{}, fmt.Errorf("%w: %s answered %q, but not as a gateway does", ingest.ErrUnavailable, g.base, resp.Status)
}
