package pushclient

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// This file makes one HTTP request to one gateway.

// An answer to a question may be a whole playlist.
const maxReplyBytes, maxAnswerBytes = 4096, 16 << 20

// emptyReplies has the paths whose success is a 204.
var emptyReplies = []string{push.PathEnd, push.PathClock, push.PathRoom, push.PathKeep, push.PathWelcome}

// A request is safe to repeat, at any gateway. It has either a body or a segment.
type request struct {
	path    string
	body    []byte
	segment *outgoing
	// authorization is that header's value.
	authorization []string
	// question says that the reply's body is wanted as it is.
	question bool
	// backlog is the value of push.HeaderBacklog, or 0.
	backlog int
	// kept is set for push.PathKeep.
	kept *ingest.KeptSource
}

// noteOpened tells a segment's sender, once, that a gateway has its position.
func (r *request) noteOpened() {
	if o := r.segment; o != nil && o.opened != nil {
		o.opened()
		o.opened = nil
	}
}

type reply struct {
	outcome   push.Outcome
	cause     string
	elsewhere string
	noPicture bool
	broadcast push.Broadcast
	answer    []byte
	backlog   int
}

func (r reply) result() ingest.Result {
	return ingest.Result{Gap: r.outcome == push.Gap, Cause: r.cause, Partial: r.outcome == push.Partial, NoPicture: r.noPicture}
}

// A sign is what an attempt shows of its gateway.
type sign struct {
	kind signKind
	// next is how soon the gateway has promised another, or 0.
	next time.Duration
	// received is how many bytes it has of a body that is still arriving, or 0.
	received int
}

type signKind uint8

const (
	connected signKind = iota
	heartbeat
	opened
	// noticeOver is not the gateway's. It ends the wait for a dismissed attempt.
	noticeOver
	ended
)

// ask makes one request to one gateway, and reports each sign but its end.
func (s *Sender) ask(ctx context.Context, g *gateway, r *request, report func(sign)) (reply, error) {
	began := time.Now()
	got, err := s.timedExchange(ctx, g, r, report)
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	if s.cfg.OnAttempt != nil {
		a := r.attemptAt(g, began, err)
		a.Outcome = got.outcome
		s.cfg.OnAttempt(a)
	}
	return got, err
}

// attemptAt describes a stretch of the request at one gateway, which ends now.
func (r *request) attemptAt(g *gateway, began time.Time, err error) Attempt {
	a := Attempt{Gateway: g.Base, Path: r.path, Sent: began, Ended: time.Now(), Err: err}
	if r.segment != nil {
		a.Position = r.segment.name.Position
	}
	return a
}

// timedExchange sees to it that a segment or a kept source carries a reading of the gateway's clock, without which it is refused.
func (s *Sender) timedExchange(ctx context.Context, g *gateway, r *request, report func(sign)) (reply, error) {
	if r.segment == nil && r.kept == nil {
		return s.exchange(ctx, g, r, report)
	}
	now := time.Now()
	if _, ok := g.reading(now); !ok {
		if _, err := s.exchange(ctx, g, &request{path: push.PathClock, authorization: s.bearer}, report); err != nil {
			return reply{}, err
		}
	}
	before, _ := g.reading(now)
	got, err := s.exchange(ctx, g, r, report)
	if after, _ := g.reading(now); err != nil && after.Run != before.Run {
		return s.exchange(ctx, g, r, report) // The gateway had restarted.
	}
	return got, err
}

// milliseconds reads a header that may be missing.
func milliseconds(value string) time.Duration {
	if value == "" {
		return 0
	}
	ms, _ := strconv.ParseUint(value, 10, 16) // Without a number there is no promise.
	return time.Duration(ms) * time.Millisecond
}

func (s *Sender) exchange(ctx context.Context, g *gateway, r *request, report func(sign)) (reply, error) {
	sending, endBody := context.WithCancel(ctx)
	defer endBody()
	var reached atomic.Pointer[net.Conn]
	req, err := s.newRequest(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(conn httptrace.GotConnInfo) {
			if reached.Store(&conn.Conn); !conn.WasIdle {
				report(sign{kind: connected})
			}
		},
		Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
			received, _ := strconv.Atoi(header.Get(push.HeaderReceived))
			switch g.observe(http.Header(header)); header.Get(push.HeaderProgress) {
			case push.Answered:
				endBody()
				report(sign{kind: heartbeat})
			case push.Opened:
				report(sign{opened, milliseconds(header.Get(push.HeaderNextSign)), received})
			default:
				report(sign{kind: heartbeat, received: received})
			}
			return nil
		},
	}), sending, g, r, &reached)
	if err != nil {
		return reply{}, err
	}
	resp, err := s.cfg.Client.Do(req)
	if err != nil {
		if r.segment != nil && req.ContentLength > 0 && reached.Load() == nil {
			r.segment.returnTrailer()
		}
		return reply{}, fmt.Errorf("%w: %w", ingest.ErrUnavailable, err)
	}
	defer resp.Body.Close()
	g.observe(resp.Header)
	got, err := readReply(g, r, resp)
	if err == nil && (r.segment != nil || r.path == push.PathStart) {
		s.lowLatency.Store(resp.Header.Get(push.HeaderLowLatency) != "")
		s.SetKeepTerms(resp.Header.Get(push.HeaderKeep))
	} else if terms := resp.Header.Get(push.HeaderKeep); terms != "" {
		s.SetKeepTerms(terms)
	}
	return got, err
}

// newRequest makes a request whose body follows a segment that is still arriving, until sending ends.
func (s *Sender) newRequest(ctx, sending context.Context, g *gateway, r *request, conn *atomic.Pointer[net.Conn]) (*http.Request, error) {
	o, whole, arriving := r.segment, r.body, false
	if o != nil {
		o.addTry(sending)
		now := o.stream.Snapshot()
		if arriving = now.Trailer == nil; !arriving {
			whole = o.appendRecords(sending, make([]byte, 0, 512+len(now.Data)), g, 0, &now, new(proof.Hasher))
		}
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, g.Base+r.path, bytes.NewReader(whole))
	if err != nil {
		return nil, err
	}
	req.Header["Authorization"] = r.authorization
	// These two keys are never sent. The first lets net/http repeat a request that met a closed idle connection.
	req.Header["Idempotency-Key"], req.Header["User-Agent"] = nil, nil
	if r.backlog > 0 {
		req.Header.Set(push.HeaderBacklog, strconv.Itoa(r.backlog))
	}
	if r.kept != nil {
		describeKept(req.Header, r.kept)
	}
	if o != nil {
		if overdue := s.unanswered.Overdue(&o.name); overdue > 0 {
			req.Header[push.HeaderOverdue] = []string{strconv.FormatUint(uint64(overdue), 10)}
		}
	}
	if arriving {
		req.GetBody = func() (io.ReadCloser, error) { return &body{outgoing: o, gateway: g, ctx: sending, conn: conn}, nil }
		req.Body, _ = req.GetBody()
		req.ContentLength = -1
	}
	if arriving || r.kept != nil {
		if now, ok := g.reading(time.Now()); ok {
			req.Header[push.HeaderClock] = []string{now.String()}
		}
	}
	return req, nil
}

func readReply(g *gateway, r *request, resp *http.Response) (got reply, err error) {
	got.outcome, got.cause = push.Outcome(resp.Header.Get(push.HeaderOutcome)), resp.Header.Get(push.HeaderCause)
	got.noPicture = resp.Header.Get(push.HeaderNoPicture) != ""
	if got.elsewhere = resp.Header.Get(push.HeaderElsewhere); r.backlog > 0 {
		got.backlog, _ = strconv.Atoi(resp.Header.Get(push.HeaderBacklog)) // An older gateway has no such room.
	}
	switch {
	case r.path == push.PathSegment && got.outcome != "", slices.Contains(emptyReplies, r.path) && resp.StatusCode == http.StatusNoContent:
		return got, nil
	case r.path == push.PathStart && resp.StatusCode == http.StatusOK:
		body, _ := io.ReadAll(io.LimitReader(resp.Body, maxReplyBytes))
		if json.Unmarshal(body, &got.broadcast) == nil {
			return got, nil
		}
	case r.question && resp.StatusCode == http.StatusOK:
		if got.answer, err = io.ReadAll(io.LimitReader(resp.Body, maxAnswerBytes)); err == nil {
			return got, nil
		}
	case resp.Header.Get(push.HeaderRefusal) != "":
		text, _ := io.ReadAll(io.LimitReader(resp.Body, maxReplyBytes))
		return reply{}, ingest.ReferralFrom(resp.Header, ingest.RefusalFrom(resp.Header.Get(push.HeaderRefusal), strings.TrimSpace(string(text))))
	}
	return reply{}, fmt.Errorf("%w: %s answered %q, but not as a gateway does", ingest.ErrUnavailable, g.Base, resp.Status)
}
