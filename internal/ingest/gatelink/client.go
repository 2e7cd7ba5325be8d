package gatelink

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file is the client's ingest.Pipeline.

// abortTimeout bounds the call that makes a gap early. Without it, the position's deadline does.
const abortTimeout = time.Second

var _ ingest.Pipeline = (*Client)(nil)

// ask makes a call at a channel's gateway, or at any other that can answer.
func ask[Question, Answer any](ctx context.Context, c *Client, channel string, call call[Question, Answer], q Question) (none Answer, _ error) {
	r, err := c.route(channel)
	if err != nil {
		return none, err
	}
	answer, err := askThrough(ctx, r.sender, channel, call, q)
	if err != nil && c.noteOutcome(channel, r, err) && errors.As(err, new(*ingest.Referral)) {
		if r, err = c.route(channel); err == nil {
			answer, err = askThrough(ctx, r.sender, channel, call, q)
		}
	}
	if err == nil {
		c.keep(channel, r) // Only a kept route is narrowed to the cell. A wide one would follow a move unnoticed, and the reports would not.
		c.noteOutcome(channel, r, nil)
	}
	return answer, withoutAddress(err)
}

func askThrough[Question, Answer any](ctx context.Context, sender *pushclient.Sender, channel string, call call[Question, Answer], q Question) (answer Answer, _ error) {
	body, err := json.Marshal(envelope[Question]{channel, q})
	if err != nil {
		return answer, err
	}
	if body, err = sender.Ask(ctx, string(call), body); err != nil {
		return answer, err
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return answer, fmt.Errorf("%w: its answer cannot be read: %w", ingest.ErrUnavailable, err)
	}
	return answer, nil
}

// An unreachableError is a failed connection. Its cause names a link port, which the log has and a broadcaster is not told.
type unreachableError struct{ cause error }

func (e unreachableError) Unwrap() error { return e.cause }
func (unreachableError) Error() string {
	return ingest.ErrUnavailable.Error() + ": no gateway could be reached"
}

func withoutAddress(err error) error {
	if errors.As(err, new(*url.Error)) {
		return unreachableError{err}
	}
	return err
}

// Authorize implements ingest.Pipeline. It asks a gateway only for a request that has no Channel yet. They check the key again with each segment.
func (c *Client) Authorize(ctx context.Context, r ingest.Request) (string, error) {
	if r.Channel != "" {
		return r.Channel, nil
	}
	route := cmp.Or(ingest.ChannelOf(r.StreamKey), c.ownRoute)
	if ingest.MayHideChannel(r.StreamKey) { // What is before its dot may be the name of a channel in another cell.
		route = c.ownRoute
	}
	answer, err := ask(ctx, c, route, callAuthorize, r)
	if answer.Suspension != "" {
		err = ingest.Reword(ingest.ErrUnauthorized, answer.Suspension)
	}
	return answer.Channel, err
}

// Passphrase implements ingest.Pipeline.
func (c *Client) Passphrase(ctx context.Context, channel string) (string, error) {
	return ask(ctx, c, channel, callPassphrase, channel)
}

// Admit implements ingest.Pipeline. It is refused for want of room only if every gateway is.
func (c *Client) Admit(ctx context.Context, s ingest.Start) (ends uint64, err error) {
	return ask(ctx, c, s.Channel, callAdmit, packStart(s))
}

// Preview implements ingest.Pipeline.
func (c *Client) Preview(ctx context.Context, header *proof.Header, first []byte, end *proof.Source) error {
	asked := preview{Header: canon.Marshal(header), First: first}
	if end != nil {
		asked.Ms, asked.Frames = end.DurationMs, end.Frames
	}
	_, err := ask(ctx, c, header.Channel, callPreview, asked)
	return err
}

// Start implements ingest.Pipeline.
func (c *Client) Start(ctx context.Context, s ingest.Start) (playview.Broadcast, error) {
	answer, err := ask(ctx, c, s.Channel, callStart, packStart(s))
	if answer.Stale {
		err = playview.ErrStale
	} else if r, noRoute := c.route(s.Channel); err == nil && noRoute == nil {
		r.sender.SetKeepTerms(answer.KeepTerms)
	}
	return answer.Broadcast, err
}

// LowLatency implements ingest.Pipeline, by the answer to the channel's last segment.
func (c *Client) LowLatency(channel string) bool {
	r, err := c.route(channel)
	return err == nil && r.sender.LowLatency()
}

// Submit implements ingest.Pipeline.
func (c *Client) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	channel := s.Header.Channel
	r, err := c.route(channel)
	if err != nil {
		return ingest.Result{}, err
	}
	c.keep(channel, r)
	var opened atomic.Bool
	onOpened := s.Opened
	s.Opened = func() { opened.Store(true); onOpened() }
	result, err := r.sender.Forward(ctx, s, authorizationOf(s.Encoder))
	if r.sender.OfOneCell && errors.Is(err, ingest.ErrOtherCell) {
		c.noteOutcome(channel, r, err)
		if wide, noRoute := c.route(channel); noRoute == nil {
			r = wide
			result, err = r.sender.Forward(ctx, s, authorizationOf(s.Encoder))
		}
	}
	if c.noteOutcome(channel, r, err); opened.Load() && lostForGood(s, err) {
		ctx, cancel := context.WithTimeout(ctx, abortTimeout)
		defer cancel()
		_, _ = ask(ctx, c, channel, callAbort, canon.Marshal(&s.Header))
	}
	return result, withoutAddress(err)
}

// KeepTerms implements ingest.Keeper, by the last answer about the channel.
func (c *Client) KeepTerms(channel string) string {
	r, err := c.route(channel)
	if err != nil {
		return ingest.UnknownTerms
	}
	return r.sender.KeepTerms()
}

// KeepSource implements ingest.Keeper.
func (c *Client) KeepSource(ctx context.Context, s ingest.KeptSource) error {
	channel := s.Source.Channel
	r, err := c.route(channel)
	if err != nil {
		return err
	}
	c.keep(channel, r)
	if err := r.sender.AwaitKeepTurn(ctx); err != nil {
		return err
	}
	if r, err = c.route(channel); err != nil { // The gateways may have changed meanwhile.
		return err
	}
	if err = r.sender.ForwardKept(ctx, s, authorizationOf(s.Encoder)); errors.Is(err, ingest.ErrOtherCell) {
		c.noteOutcome(channel, r, err)
	}
	return err
}

// FailsOver implements ingest.Failover.
func (*Client) FailsOver() {}

// ReserveBacklog implements ingest.Pipeline.
func (c *Client) ReserveBacklog(ctx context.Context, encoder ingest.Request, segments int) int {
	r, err := c.route(encoder.Channel)
	if err != nil {
		return 0
	}
	return r.sender.ReserveBacklogAs(ctx, segments, authorizationOf(encoder))
}

func authorizationOf(encoder ingest.Request) string {
	text, _ := json.Marshal(encoder) // Text and numbers always encode.
	return encoderScheme + string(text)
}

// lostForGood reports whether a segment will not be sent again. Its gateway cannot know that, and would keep its position until the deadline.
func lostForGood(s ingest.Segment, err error) bool {
	return err != nil && s.Stream.Snapshot().Err != nil || errors.Is(err, ingest.ErrUnauthorized) || errors.Is(err, ingest.ErrMalformed)
}

// End implements ingest.Pipeline.
func (c *Client) End(ctx context.Context, channel string, broadcast uint64, next proof.Position) error {
	_, err := ask(ctx, c, channel, callEnd, end{channel, broadcast, next})
	return err
}

// ReadPlaylist implements ingest.Pipeline. The view has only the fields of an outline.
func (c *Client) ReadPlaylist(ctx context.Context, channel string) (*playview.View, error) {
	answer, err := ask(ctx, c, channel, callReadPlaylist, channel)
	return answer.view(), err
}
