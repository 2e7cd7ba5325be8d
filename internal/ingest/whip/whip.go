// Package whip takes broadcasts by WebRTC, as RFC 9725 describes: H.264 and Opus, from a browser or an encoder.
package whip

import (
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// The paths of the endpoints. A session's is beside them.
const (
	Path       = "/whip"
	BackupPath = Path + "-backup"

	sessionsPath = Path + "-sessions/"
)

const (
	sdpType       = "application/sdp"
	maxOfferBytes = 32 << 10
	// requestLimit is for all of a request.
	requestLimit = 10 * time.Second
)

type server struct {
	*ingest.Server
	// serving ends when the server stops.
	serving  context.Context
	settings webrtc.SettingEngine
	running  sync.WaitGroup
	sessions *SessionURLs

	mu      sync.Mutex
	stopped bool
}

// Serve takes offers on the listener and media on the port, until ctx ends. It returns once the segments in hand are decided.
// The listener is a connlimit's. The pages, which may be nil, answer under /camera/.
func Serve(ctx context.Context, s *ingest.Server, listener net.Listener, port *Port, sessions *SessionURLs, pages http.Handler) error {
	serving, stop := ingest.UntilStopped(ctx)
	defer stop()
	own := &server{Server: s, serving: serving, settings: settingsFor(port), sessions: sessions}
	web := &http.Server{Handler: own.routes(pages), ReadTimeout: requestLimit, WriteTimeout: 2 * requestLimit, MaxHeaderBytes: 16 << 10, ErrorLog: crash.ServerLog()}
	connlimit.BoundRequests(web)
	go web.Serve(listener) //nolint:errcheck // It returns when the listener is closed or handed over, and the sessions go on.
	select {
	case <-s.HandedOver:
		web.SetKeepAlivesEnabled(false) // Offers must go where the media goes.
		defer sessions.causes.Wait()    // It runs once all sessions have ended.
		<-ctx.Done()
	case <-ctx.Done():
	}
	own.mu.Lock()
	own.stopped = true
	own.mu.Unlock()
	own.running.Wait()
	_ = web.Close() // A hand-over has closed its listener already.
	return nil
}

func (s *server) routes(pages http.Handler) http.Handler {
	mux := http.NewServeMux()
	for path, methods := range map[string]string{Path: "POST", BackupPath: "POST", sessionsPath + "{id}": "GET, DELETE"} {
		mux.HandleFunc("OPTIONS "+path, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Access-Control-Allow-Methods", "POST, GET, PATCH, DELETE")
			w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match")
			w.Header().Set("Access-Control-Max-Age", "7200")
			if w.Header().Set("Allow", methods); methods == "POST" {
				w.Header().Set("Accept-Post", sdpType)
			}
			w.WriteHeader(http.StatusNoContent)
		})
	}
	for _, path := range []string{Path, BackupPath} {
		mux.HandleFunc("POST "+path, s.serveOffer)
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	}
	s.sessions.route(mux)
	if pages != nil {
		mux.Handle("GET /camera/", pages)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Only a stream key opens it, and no cookie does, so any page may call.
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "Location, Retry-After")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

func (s *server) serveOffer(w http.ResponseWriter, r *http.Request) {
	request := ingest.Request{Protocol: ingest.ProtocolWHIP, Remote: r.RemoteAddr, Backup: r.URL.Path == BackupPath}
	if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != sdpType {
		http.Error(w, "send the offer as "+sdpType, http.StatusUnsupportedMediaType)
		return
	}
	secret, answer, err := s.open(r, &request)
	if err != nil {
		if s.TurnAway(request, err); errors.Is(err, ingest.ErrUnauthorized) {
			w.Header().Set("WWW-Authenticate", "Bearer")
		}
		ingest.WriteRefusal(w, err, "")
		return
	}
	w.Header().Set("Content-Type", sdpType)
	w.Header().Set("Location", s.sessions.pathOf(secret))
	w.WriteHeader(http.StatusCreated)
	_, _ = w.Write(answer) // A sender that has left never connects.
}

// open admits a sender, and starts its session.
func (s *server) open(r *http.Request, request *ingest.Request) (secret string, answer []byte, err error) {
	ctx, evict := context.WithCancel(r.Context())
	defer evict()
	remote, _ := netip.ParseAddrPort(r.RemoteAddr) // It is a TCP connection's.
	place, err := s.Limits.Enter(net.TCPAddrFromAddrPort(remote), evict)
	if err != nil {
		return "", nil, err
	}
	one := &session{server: s.Server, held: s.Memory.Hold("")}
	one.ctx, one.stop = context.WithCancelCause(s.serving)
	leave := func() { one.stop(err); one.held.Release(); place.Leave() }
	if one.offer, err = s.admit(ctx, r, request); err == nil {
		place.Trust()
		one.request, one.held = *request, s.Memory.Hold(request.Channel)
		answer, err = one.connect(ctx, s.settings)
	}
	if err == nil {
		secret, err = s.start(one, leave)
	}
	if err != nil {
		if leave(); one.peer != nil {
			_ = one.peer.Close()
		}
	}
	return secret, answer, err
}

// admit reads the offer first, so that the auth webhook is asked only about a sender that could go on air.
func (s *server) admit(ctx context.Context, r *http.Request, request *ingest.Request) (o offer, _ error) {
	scheme, key, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if request.StreamKey = strings.TrimSpace(key); !strings.EqualFold(scheme, "Bearer") || request.StreamKey == "" {
		return o, fmt.Errorf("%w: send the stream key as the bearer token", ingest.ErrUnauthorized)
	}
	text, err := io.ReadAll(io.LimitReader(r.Body, maxOfferBytes+1))
	if len(text) > maxOfferBytes {
		return o, fmt.Errorf("the offer is %w: it may have %d KiB", ingest.ErrTooLarge, maxOfferBytes>>10)
	} else if err == nil {
		err = ingest.Parse(func() (err error) { o, err = readOffer(text); return err })
	}
	if err != nil {
		_ = s.Authorize(ctx, request) // If the key is good, the channel's health has the cause.
		return o, ingest.Malformed(err)
	}
	return o, s.Admit(ctx, request)
}

// connect returns the answer.
func (s *session) connect(ctx context.Context, settings webrtc.SettingEngine) (answer []byte, err error) {
	if err := s.held.Resize(sessionBytes); err != nil {
		return nil, err
	}
	err = ingest.Parse(func() (err error) {
		if s.peer, err = newPeer(s.ctx, settings, s.offer, s.end); err == nil {
			answer, err = s.peer.answer(ctx, s.offer)
		}
		return err
	})
	return answer, ingest.Malformed(err)
}

func (s *server) start(one *session, leave func()) (secret string, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.HandedOver:
		return "", ingest.ErrStopping
	default:
		if s.stopped {
			return "", ingest.ErrStopping
		}
	}
	secret = s.sessions.add(sessionHandle{one.ctx, one.end})
	s.running.Go(func() {
		one.run(s.serving)
		leave()
		s.sessions.keepCause(secret)
	})
	return secret, nil
}
