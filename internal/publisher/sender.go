// Package publisher is the agent beside a broadcaster's encoder. It cuts the stream, signs
// each segment with the broadcaster's key, and pushes it to whichever gateway works.
package publisher

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// SenderConfig describes one channel's way into the network.
type SenderConfig struct {
	// Client may be shared by any number of senders. See NewHTTPClient.
	Client *http.Client
	// Gateways holds base URLs. The first is used until it fails.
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
	cfg      SenderConfig
	channel  string
	bearer   []string
	gateways []gateway

	unanswered *ingest.Unanswered
	// lastBytes is the size of the last segment.
	lastBytes  atomic.Uint32
	lowLatency atomic.Bool
	// sending counts the segments in flight.
	sending atomic.Int32
	// overload is set while the network has no room for the channel.
	overload atomic.Pointer[overload]

	mu      sync.Mutex
	current int
	home    home
	// repeated is when a gateway that had refused was last tried again, and taken when one last took a request.
	repeated, taken time.Time
	uplink          uplink
	// quiet is the silence that is put up with, where that is more than push.Quiet.
	quiet time.Duration
}

type gateway struct {
	// publicURL is how other gateways refer to it.
	base, publicURL string
	clock           push.RemoteClock // guarded by Sender.mu
	// grace, which is too, is what it last asked to have added to every silence.
	grace time.Duration
	// fullUntil, likewise, is when its last refusal for want of room is forgotten.
	fullUntil time.Time
}

// NewSender checks cfg. It makes no request.
func NewSender(cfg SenderConfig) (*Sender, error) {
	s := &Sender{cfg: cfg, channel: ingest.ChannelOf(cfg.StreamKey), bearer: []string{"Bearer " + cfg.StreamKey}, unanswered: new(ingest.Unanswered)}
	if s.channel == "" {
		return nil, errors.New("the stream key must have the form CHANNEL.SECRET")
	}
	if len(cfg.Gateways) == 0 {
		return nil, errors.New("no gateway to publish to: give at least one URL")
	}
	for _, base := range cfg.Gateways {
		if u, err := url.Parse(base); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return nil, fmt.Errorf("gateway %q is not a URL such as https://gateway.example.com", base)
		}
		base = strings.TrimSuffix(base, "/")
		s.gateways = append(s.gateways, gateway{base: base, publicURL: base})
	}
	// Each channel ranks the rest in its own way, so that a failed gateway's channels scatter.
	slices.SortFunc(s.gateways[1:], func(a, b gateway) int {
		x, y := proof.Sum([]byte(s.channel+" "+a.base)), proof.Sum([]byte(s.channel+" "+b.base))
		return bytes.Compare(x[:], y[:])
	})
	return s, nil
}

// Start begins a broadcast, which fences the channel's last one. It has no preview, so its first segment may yet be refused.
func (s *Sender) Start(ctx context.Context) (playview.Broadcast, error) {
	var start ingest.Start
	rand.Read(start.Nonce[:])
	return s.start(ctx, start)
}

func (s *Sender) start(ctx context.Context, start ingest.Start) (playview.Broadcast, error) {
	order := push.StartOrder{Channel: s.channel, Nonce: start.Nonce}
	s.cfg.Signer.Sign(s.cfg.Network, &order)
	asked := push.Start{Nonce: order.Nonce[:], Signature: order.Signature[:], Follows: start.Follows, NoKeyframe: errors.Is(start.Flaw, ingest.ErrNoKeyframe), Gone: start.Gone}
	asked.Reason, asked.Replaces, asked.Backup, asked.Ends = uint8(start.Switch.Reason), start.Switch.Replaces, start.Switch.Backup, start.ControlEnds
	if !start.Came.At.IsZero() {
		asked.AgeMs = uint32(min(time.Since(start.Came.At).Milliseconds(), math.MaxUint32))
	}
	var media []byte
	// A failover spares nobody by a preview, and its segment has no time to cross the uplink twice.
	if c := start.First; c != nil && start.Switch.Reason != playlist.Failover {
		media, asked.Preview = c.Data, &push.Preview{Header: canon.Marshal(c.Header), Bytes: uint32(len(c.Data))}
		if c.Last {
			asked.Preview.Frames, asked.Preview.Ms = c.Frames, c.Ms
		}
	}
	body, _ := json.Marshal(asked)
	got, err := s.call(ctx, &request{path: push.PathStart, body: append(body, media...), authorization: s.bearer})
	if err != nil {
		return playview.Broadcast{}, err
	}
	return playview.Broadcast{Number: got.broadcast.Number, Next: got.broadcast.Next}, nil
}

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
	return got, err
}

// Send is Stream for a whole, signed segment whose last byte was in hand at ingested.
// An abandoned request may go on reading data for a moment: do not reuse it.
func (s *Sender) Send(ctx context.Context, src *proof.Source, data []byte, ingested time.Time) (push.Outcome, error) {
	return s.Stream(ctx, src.Header(), segment.Whole(data, segment.Trailer{Source: *src, Ingested: ingested}), nil)
}

// End closes the playlist after the positions before next.
func (s *Sender) End(ctx context.Context, broadcast uint64, next proof.Position) error {
	order := push.EndOrder{Channel: s.channel, Broadcast: push.Broadcast{Number: broadcast, Next: next}}
	s.cfg.Signer.Sign(s.cfg.Network, &order)
	body, _ := json.Marshal(push.End{Broadcast: order.Broadcast, Signature: order.Signature[:]})
	_, err := s.call(ctx, &request{path: push.PathEnd, body: body, authorization: s.bearer})
	return err
}

// LowLatency reports whether a gateway last said that the channel has that setting. Its streams should then have it too.
func (s *Sender) LowLatency() bool { return s.lowLatency.Load() }
