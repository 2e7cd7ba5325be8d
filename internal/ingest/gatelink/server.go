package gatelink

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/reportlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// maxCallBytes allows for the largest source as a preview, in base64.
const maxCallBytes = proof.MaxSourceBytes * 3 / 2

var errJustWoken = fmt.Errorf("%w: it has only just woken from a pause, and cannot tell how old the request is", ingest.ErrUnavailable)

// A Gateway is what answers the link.
type Gateway interface {
	httppush.Gateway
	// Recheck says why an encoder that was admitted must stop now, if it must. It is cheap.
	Recheck(ctx context.Context, encoder ingest.Request) error
	// Abort makes a gap of a segment that has broken off for good.
	Abort(ctx context.Context, h *proof.Header) error
}

// A Server is a gateway's end of the link.
type Server struct {
	// Name is the gateway's.
	Name    string
	Gateway Gateway
	// Intake has the gateway's memory, limits and channels' troubles.
	Intake *ingest.Server
	// OnCheckIn is told of each, with the name of its ingest process.
	OnCheckIn func(name string, c CheckIn)
	// OnSegment is told of each that an ingest process begins to send. remote is its encoder's address.
	OnSegment func(name, channel, remote string)
	// CheckCell, if set, refuses a channel of another cell.
	CheckCell func(channel string) error
	// Health fails while the gateway is cut off. An ingest process that reaches only such gateways is cut off too.
	Health func() error

	relay relay
}

// Handler serves the paths under Prefix, behind a transport.Server, and passes all others to next.
func (s *Server) Handler(next http.Handler) http.Handler {
	link := http.NewServeMux()
	link.Handle("/push/", httppush.NewDelegated(s.Intake, s.Gateway, s))
	serve(s, link, callAuthorize, s.authorize)
	serve(s, link, callPassphrase, s.Gateway.Passphrase)
	serve(s, link, callAdmit, s.admit)
	serve(s, link, callPreview, noAnswer(s.preview))
	serve(s, link, callStart, s.start)
	serve(s, link, callEnd, noAnswer(s.end))
	serve(s, link, callReadPlaylist, s.readPlaylist)
	serve(s, link, callAbort, noAnswer(s.abort))
	serve(s, link, callWelcome, noAnswer(s.Gateway.Welcome))
	serve(s, link, callHealth, noAnswer(s.mergeHealth))
	serve(s, link, callCheckIn, s.checkIn)
	serve(s, link, callRelay, s.relay.pass)
	link.HandleFunc("POST "+pathReports, reportlink.Handler(s.Intake))

	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle(Prefix+"/", checkCaller(http.StripPrefix(Prefix, link)))
	return mux
}

func checkCaller(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch role, knows := transport.PeerOf(r.Context()).Role, transport.VersionKnown(r.Context()); {
		case role != proof.RoleIngest && role != proof.RoleGateway:
			http.Error(w, "only an ingest process or a gateway may send encoders' streams", http.StatusForbidden)
		case knows < version.Oldest:
			ingest.WriteRefusal(w, fmt.Errorf("%w: it speaks version %d and later, and the ingest process knows only %d; upgrade that", ingest.ErrUnavailable, version.Oldest, knows), "")
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// serve adds a call to a mux.
func serve[Question, Answer any](s *Server, mux *http.ServeMux, c call[Question, Answer], answer func(context.Context, Question) (Answer, error)) {
	mux.HandleFunc("POST "+string(c), func(w http.ResponseWriter, r *http.Request) {
		var asked envelope[Question]
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxCallBytes)).Decode(&asked); err != nil {
			ingest.WriteRefusal(w, fmt.Errorf("%w: it could not read the ingest process's call: %w", ingest.ErrUnavailable, err), "")
			return
		}
		var reply Answer
		var err error
		if s.CheckCell != nil {
			err = s.CheckCell(asked.Channel)
		}
		if err == nil {
			s.withHeartbeats(w, asked.Channel, func() { reply, err = answer(r.Context(), asked.Question) })
		}
		if err != nil {
			ingest.WriteRefusal(w, err, "")
			return
		}
		_ = json.NewEncoder(w).Encode(reply) // It fails only if the caller has left.
	})
}

func noAnswer[Question any](do func(context.Context, Question) error) func(context.Context, Question) (nothing, error) {
	return func(ctx context.Context, q Question) (nothing, error) { return nothing{}, do(ctx, q) }
}

// withHeartbeats shows the caller that work is getting somewhere. A gateway that cannot reach the ledger stays silent, so that another is asked.
func (s *Server) withHeartbeats(w http.ResponseWriter, channel string, work func()) {
	done := make(chan struct{})
	go func() { work(); close(done) }()
	for beats := time.Tick(push.Heartbeat); ; {
		select {
		case <-done:
			return
		case <-beats:
			if s.Gateway.InTouch(channel) {
				w.WriteHeader(http.StatusProcessing)
			}
		}
	}
}

// Identify implements httppush.Encoders.
func (s *Server) Identify(r *http.Request) (encoder ingest.Request, local bool, err error) {
	if err := json.Unmarshal([]byte(strings.TrimPrefix(r.Header.Get("Authorization"), encoderScheme)), &encoder); err != nil {
		return encoder, false, fmt.Errorf("%w: the request does not name its encoder: %w", ingest.ErrUnauthorized, err)
	}
	peer := transport.PeerOf(r.Context())
	if peer.Role == proof.RoleIngest {
		s.OnSegment(peer.Name, ingest.ChannelOf(encoder.StreamKey), encoder.Remote)
	}
	return encoder, peer.Role == proof.RoleGateway && peer.Name == s.Name, nil
}

// Recheck implements httppush.Encoders.
func (s *Server) Recheck(ctx context.Context, encoder ingest.Request) error {
	return s.Gateway.Recheck(ctx, encoder)
}

func (s *Server) authorize(ctx context.Context, r ingest.Request) (authorized, error) {
	channel, err := s.Gateway.Authorize(ctx, r)
	if channel != "" && err != nil {
		return authorized{channel, err.Error()}, nil //nolint:nilerr // A refusal could not carry the channel.
	}
	return authorized{Channel: channel}, err
}

// unpack checks that a start's channel is that of its key. An ingest process may broadcast only where an encoder has shown it one.
func (s *Server) unpack(packed start, came ingest.Arrival) (ingest.Start, error) {
	if packed.Channel != ingest.ChannelOf(packed.StreamKey) {
		return ingest.Start{}, fmt.Errorf("%w: the stream key is not for channel %q", ingest.ErrUnauthorized, packed.Channel)
	}
	return packed.unpack(came), nil
}

func (s *Server) admit(ctx context.Context, packed start) (ends uint64, err error) {
	asked, err := s.unpack(packed, s.Intake.Arrival())
	if err != nil {
		return 0, err
	}
	return s.Gateway.Admit(ctx, asked)
}

func (s *Server) start(ctx context.Context, packed start) (started, error) {
	came := s.Intake.Arrival()
	asked, err := s.unpack(packed, came)
	if err != nil {
		return started{}, err
	}
	unreadHere := s.Intake.Unread(came)
	asked.Unread += unreadHere
	broadcast, err := s.Gateway.Start(ctx, asked)
	switch {
	case errors.Is(err, playview.ErrStale) && unreadHere > 0:
		return started{}, errJustWoken
	case errors.Is(err, playview.ErrStale):
		return started{Stale: true}, nil
	}
	return started{Broadcast: broadcast, KeepTerms: s.Intake.KeepTerms(asked.Channel)}, err
}

func (s *Server) preview(ctx context.Context, p preview) error {
	var header proof.Header
	if err := canon.Unmarshal(p.Header, &header); err != nil {
		return err
	}
	var end *proof.Source
	if p.Ms > 0 {
		end = &proof.Source{DurationMs: p.Ms, Frames: p.Frames}
	}
	return s.Gateway.Preview(ctx, &header, p.First, end)
}

func (s *Server) end(ctx context.Context, e end) error {
	return s.Gateway.End(ctx, e.Channel, e.Broadcast, e.Next)
}

func (s *Server) readPlaylist(ctx context.Context, channel string) (outline, error) {
	view, err := s.Gateway.ReadPlaylist(ctx, channel)
	if err != nil {
		return outline{}, err
	}
	return outlineOf(view), nil
}

func (s *Server) abort(ctx context.Context, encoded []byte) error {
	var header proof.Header
	if err := canon.Unmarshal(encoded, &header); err != nil {
		return err
	}
	return s.Gateway.Abort(ctx, &header)
}

func (s *Server) mergeHealth(_ context.Context, channels map[string]ingest.HealthNews) error {
	if s.Intake.Unread(s.Intake.Arrival()) > push.Heartbeat {
		return errJustWoken // Another gateway has been given it by now.
	}
	for channel, news := range channels {
		s.Intake.Troubles.Merge(channel, news)
	}
	return nil
}

func (s *Server) checkIn(ctx context.Context, c CheckIn) (checkedIn, error) {
	s.OnCheckIn(transport.PeerOf(ctx).Name, c)
	requests := s.relay.checkIn(c)
	if err := s.Health(); err != nil {
		return checkedIn{}, fmt.Errorf("%w: %w", ingest.ErrUnavailable, err)
	}
	return checkedIn{min(transport.VersionKnown(ctx), version.Newest), requests}, nil
}
