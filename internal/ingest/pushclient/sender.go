// Package pushclient sends one channel's segments to whichever gateway works, by the protocol of package push.
// A publisher and an ingest process both use it. It alone repeats a stream's segment that a gateway has failed.
package pushclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// SenderConfig describes one channel's way into the network.
type SenderConfig struct {
	// Client may be shared by any number of senders. See NewHTTPClient.
	Client *http.Client
	// Gateways holds base URLs. The first is used until it fails, and again once it is healthy.
	Gateways  []string
	Network   proof.Key
	Signer    *proof.Signer
	StreamKey string
	// OnAttempt, if set, is told of each request once it is over. It must be safe for concurrent use.
	OnAttempt func(Attempt)
	// OnSilence, if set, is told likewise of each silence for which a gateway is left. It lasted from Sent to Ended.
	OnSilence func(Attempt)
}

// An Attempt is one request to one gateway.
type Attempt struct {
	Gateway string
	// Path is push.PathStart, PathSegment, PathRoom or PathEnd. Only a segment has a Position.
	Path        string
	Position    proof.Position
	Sent, Ended time.Time
	Outcome     push.Outcome
	// Err is a refusal, ingest.ErrUnavailable, or context.Canceled when the answer was no longer needed.
	Err error
}

// A Sender pushes one channel's segments. It is safe for concurrent use, so segments may overlap.
// Its errors are those of an ingest.Pipeline; after ingest.ErrUnavailable the outcome is unknown.
type Sender struct {
	// OfOneCell says that all of its gateways are in one cell, so the word that its channel is in another stands. Set it before the first request.
	OfOneCell bool

	cfg     SenderConfig
	channel string
	bearer  []string

	route    *route
	patience patience
	uplink   uplink
	goBack   goBackTimer
	// overload is set while the network has no room for the channel.
	overload atomic.Pointer[overload]

	unanswered *ingest.Unanswered
	// lastBytes is the size of the last segment.
	lastBytes  atomic.Uint32
	lowLatency atomic.Bool
	// sending counts the segments in flight.
	sending atomic.Int32
	keeping *keeping
}

// NewSender checks cfg. It makes no request.
func NewSender(cfg SenderConfig) (*Sender, error) {
	s := &Sender{cfg: cfg, channel: ingest.ChannelOf(cfg.StreamKey), bearer: []string{"Bearer " + cfg.StreamKey}, unanswered: new(ingest.Unanswered), keeping: newKeeping()}
	if s.channel == "" {
		return nil, errors.New("the stream key must have the form CHANNEL.SECRET; with an imported one, add --channel")
	}
	if len(cfg.Gateways) == 0 {
		return nil, errors.New("no gateway to publish to: give at least one URL")
	}
	var targets []Target
	for _, base := range cfg.Gateways {
		if u, err := url.Parse(base); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return nil, fmt.Errorf("gateway %q is not a URL such as https://gateway.example.com", base)
		}
		base = strings.TrimSuffix(base, "/")
		targets = append(targets, Target{Base: base, PublicURL: base})
	}
	// Each channel ranks the rest in its own way, so that a failed gateway's channels scatter.
	slices.SortFunc(targets[1:], func(a, b Target) int {
		x, y := proof.Sum([]byte(s.channel+" "+a.Base)), proof.Sum([]byte(s.channel+" "+b.Base))
		return bytes.Compare(x[:], y[:])
	})
	s.route = newRoute(targets)
	return s, nil
}

// NewForwarder returns a sender whose segments the gateways sign. It tries them in order, from the one at which
// the channel's last sender was, if it has had one. There must be at least one.
func NewForwarder(client *http.Client, channel string, targets []Target, last *Sender, onAttempt func(Attempt)) *Sender {
	s := &Sender{cfg: SenderConfig{Client: client, OnAttempt: onAttempt}, channel: channel, route: newRoute(targets), unanswered: new(ingest.Unanswered), keeping: newKeeping()}
	if last != nil {
		s.unanswered, s.keeping = last.unanswered, last.keeping
		s.MoveTo(last.Current())
	}
	return s
}

// Channel returns the name of its channel.
func (s *Sender) Channel() string { return s.channel }

// Sign fills in the channel, hash and signature of src.
func (s *Sender) Sign(src *proof.Source, data []byte) {
	src.Channel, src.Hash = s.channel, proof.Sum(data)
	s.cfg.Signer.Sign(s.cfg.Network, src)
}

// Stream pushes a segment while it arrives, and returns once it is decided. The stream must have its first frame.
// It signs the header, and the trailer's source unless that is signed. opened, if set, is called once a gateway has the position.
func (s *Sender) Stream(ctx context.Context, header proof.Header, stream *segment.Stream, opened func()) (push.Outcome, error) {
	got, err := s.stream(ctx, header, stream, opened, s.bearer)
	return got.outcome, err
}

// Submit is Stream for a broadcast's segment.
func (s *Sender) Submit(ctx context.Context, seg ingest.Segment) (ingest.Result, error) {
	return s.submit(ctx, seg, s.bearer)
}

// Forward is Submit for a forwarder. authorization is the value of that header.
func (s *Sender) Forward(ctx context.Context, seg ingest.Segment, authorization string) (ingest.Result, error) {
	return s.submit(ctx, seg, []string{authorization})
}

func (s *Sender) submit(ctx context.Context, seg ingest.Segment, authorization []string) (ingest.Result, error) {
	if seg.Overdue > 0 { // Its broadcast may have skipped positions, which were never sent.
		s.unanswered.Sent(&proof.Source{Broadcast: seg.Header.Broadcast, Position: seg.Overdue - 1}, time.Now().Add(-deadlines.Gap))
	}
	got, err := s.stream(ctx, seg.Header, seg.Stream, seg.Opened, authorization)
	return got.result(), err
}

func (s *Sender) stream(ctx context.Context, header proof.Header, stream *segment.Stream, opened func(), authorization []string) (reply, error) {
	s.sending.Add(1)
	defer s.sending.Add(-1)
	out, began := s.newOutgoing(header, stream, opened), time.Now()
	got, err := s.callIfRoom(ctx, &request{path: push.PathSegment, segment: out, authorization: authorization})
	if err == nil {
		s.unanswered.Answered(&out.name, began)
	} else if out.gapReported.Load() {
		err = ingest.AfterGapReport(err)
	}
	if s.bearer != nil { // An ingest process brings all of its channels back itself.
		s.goBackIfWelcome()
	}
	return got, err
}

// Send is Stream for a whole, signed segment whose last byte was in hand at ingested.
// An abandoned request may go on reading data for a moment: do not reuse it.
func (s *Sender) Send(ctx context.Context, src *proof.Source, data []byte, ingested time.Time) (push.Outcome, error) {
	return s.Stream(ctx, src.Header(), segment.Whole(data, segment.Trailer{Source: *src, Ingested: ingested}), nil)
}

// LowLatency reports whether a gateway last said that the channel has that setting. Its streams should then have it too.
func (s *Sender) LowLatency() bool { return s.lowLatency.Load() }
