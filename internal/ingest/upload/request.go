package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/proof"
)

// This file takes a request as far as knowing that it is an authorized upload, or the end of one.

// uploadTimeout allows for an encoder that sends a 10 s segment as it makes it.
const uploadTimeout = 30 * time.Second

// A request is an upload, or a playlist that closes a broadcast.
type request struct {
	ingest.Request
	// ctx outlives the sender's connection, which ffmpeg closes without reading its answer.
	ctx  context.Context
	http *http.Request
	body *body
	// role says why another gateway has forwarded it, if one has.
	role role
	// name is the file's, or that of the playlist's last file.
	name name
	// closing says that it is a playlist, and lastFiles has the last that this names.
	closing   bool
	lastFiles []playlist.UploadFile
	// unsized says that the sender did not state a length, and so may be making the file as it goes.
	unsized bool
	// leftover says that its sender has been sent away, and waits for no answer.
	leftover bool
	// cutIn is the epoch in which this gateway gave its file a position, or 0.
	cutIn uint64
	// hasGoodKey says that its key opened its channel, and isElsewhere that the channel is in another cell.
	hasGoodKey, isElsewhere bool
	// terms are its channel's KeepTerms when it came.
	terms string
	// wasCut says that all of it has become flights, and isOutsider that its sender has no right to the channel.
	wasCut, isOutsider bool
}

func (s *Server) serve(w http.ResponseWriter, hr *http.Request, forwarded bool) {
	defer s.limitReading(w)()
	r := &request{
		Request: ingest.Request{StreamKey: hr.PathValue("key"), Protocol: ingest.ProtocolHTTP, Remote: hr.RemoteAddr, Came: s.ArrivalAfter(connlimit.Handshake(hr.Context()))},
		ctx:     context.WithoutCancel(hr.Context()), http: hr, unsized: hr.ContentLength < 0,
	}
	if forwarded {
		r.readForwardingHeaders()
	}
	defer s.track(r)()
	kept := false
	defer func() {
		if r.body != nil && !kept {
			r.body.release()
		}
	}()
	err := s.admit(w, r)
	switch {
	case err == nil:
	case forwarded && anotherMayServe(err):
		ingest.WriteDeclined(w, err, statusDeclined)
	default:
		kept = s.holdRefused(w, r, err)
		ingest.RefuseOrRedirect(w, r.withSafeReferral(err), hr.URL.RequestURI())
	}
}

// limitReading gives a body uploadTimeout to arrive, not counting any pause of this process.
func (s *Server) limitReading(w http.ResponseWriter) (served func()) {
	connection := http.NewResponseController(w)
	stop := s.AfterAwake(uploadTimeout, func() { _ = connection.SetReadDeadline(time.Now()) })
	began := s.Awake()
	return func() {
		stop()
		_ = connection.SetReadDeadline(time.Now().Add(uploadTimeout - s.Awake().Sub(began))) // net/http reads what is left.
	}
}

// withSafeReferral drops a referral that would have the key travel in the clear, if it did not come so.
func (r *request) withSafeReferral(err error) error {
	if referral, ok := errors.AsType[*ingest.Referral](err); ok && !r.mayGoTo(referral.URL) {
		return &ingest.Referral{Err: referral.Err}
	}
	return err
}

func (r *request) mayGoTo(url string) bool {
	secure := r.http.TLS != nil || strings.EqualFold(r.http.Header.Get("X-Forwarded-Proto"), "https")
	return !secure || strings.HasPrefix(url, "https://")
}

// admit checks a request's key and limits, and serves it.
func (s *Server) admit(w http.ResponseWriter, r *request) (err error) {
	if err = s.authorize(r); r.hasGoodKey {
		r.terms = cmp.Or(r.terms, s.KeepTerms(r.Channel))
	}
	if err != nil || r.http.Method == http.MethodDelete { // ffmpeg deletes old segments, which were never stored.
		return err
	}
	defer func() {
		// The broadcast has reported its gaps, and a request that is declined is served elsewhere. A leftover's refusal is no news.
		if err != nil && !r.leftover && !r.isElsewhere && !errors.Is(err, ingest.ErrGap) && (r.role == direct || !anotherMayServe(err)) {
			s.Note(r.Channel, err)
			s.ReportRefused(r.Channel, 0, err)
		}
	}()
	if !r.isElsewhere {
		if err := s.gateway.CheckRoom(&proof.Header{Channel: r.Channel}); err != nil {
			return err
		}
	}
	if err := s.Limits.Acquire(r.Channel); err != nil {
		return err
	}
	defer s.Limits.Release(r.Channel)
	if r.http.ContentLength > maxUploadBytes {
		return errUploadTooLarge
	}
	buffers := s.Memory.Hold(r.Channel)
	defer buffers.Release()
	if err := buffers.Resize(ingest.PieceBytes); err != nil {
		return err
	}
	if _, err := buffers.Check(int(r.http.ContentLength)); err != nil {
		return err
	}
	s.openBody(r, s.Memory.Hold(r.Channel))
	if matters, err := r.identify(); !matters {
		return err
	}
	return s.routeToCell(w, r)
}

func (s *Server) openBody(r *request, held *budget.Hold) {
	r.body = newBody(r.http.Body, held, func() arrival { return s.dateLastByte(r) })
}

// identify reads the request's name. It reports false for a playlist that ends nothing, and for an error.
func (r *request) identify() (matters bool, err error) {
	id, path := splitID(r.http.PathValue("name"))
	if path == "" {
		path = r.http.URL.Query().Get("file") // Encoders that were made for YouTube name their files so.
	}
	r.name = name{key: r.StreamKey, id: id, host: r.host()}
	if r.name.setFile(path) {
		return true, nil
	}
	r.closing, err = r.readPlaylist(path)
	return r.closing, err
}

// host returns the sender's own address, even behind proxies. It can change at any time, so it is never a reason to refuse a file.
func (r *request) host() string {
	client, _, _ := strings.Cut(r.http.Header.Get("X-Forwarded-For"), ",")
	address := cmp.Or(strings.TrimSpace(client), r.Remote)
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}

// errBadName hides the key as it was sent. The log would not know an imported one for a secret.
func (r *request) errBadName(path string) error {
	path = strings.ReplaceAll(path, r.http.PathValue("key"), "[secret]")
	return fmt.Errorf("%w name %.200q: upload MPEG-TS as NUMBER.ts, such as /live/KEY/0.ts, and a playlist as NAME.m3u8", ingest.ErrMalformed, path)
}
