package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// This file gets a request to the gateway that owns its channel's uploads, or makes this gateway the owner.

const (
	// patience is how long an upload is held for a playlist group that does not answer, or for its turn.
	// It is a gap long before that, but the gap needs a position.
	patience = 20 * time.Second
	// askEvery spaces the calls of a group that does not answer.
	askEvery = 100 * time.Millisecond
	// askToCloseEvery is added for a closing playlist, once patience has run out.
	askToCloseEvery = time.Second
	// readAheadAfter is how long a body may lie unread for that. Where the kernel cannot date it, its 6 s begin so much too late.
	readAheadAfter = 20 * time.Millisecond
	// maxMoves bounds how often one request follows its channel to another owner.
	maxMoves = 6
	// An owner is excused up to maxExcuses forwards that failed while this gateway was paused or starved itself.
	maxExcuses = 3

	// statusDeclined tells a gateway that forwarded a request to serve that elsewhere.
	statusDeclined  = http.StatusMisdirectedRequest
	maxRefusalBytes = 4 << 10

	headerRole, headerRemote, headerUnsized = "Tombola-Role", "Tombola-Remote", "Tombola-Unsized"
	headerLeftover, headerTerms             = "Tombola-Leftover", "Tombola-Keep-Terms"
	trailerAge, trailerUnread               = "Tombola-Age-Ms", "Tombola-Unread-Ms"
)

// A role is what a gateway that forwards a request takes its receiver for.
type role string

const (
	direct role = ""
	// An owner serves the request itself, or declines it.
	owner role = "owner"
	// An heir gets it from a gateway that is stopping, and does as with one of its own.
	heir role = "heir"
)

var (
	errMoved    = fmt.Errorf("%w: the channel's uploads keep moving between gateways; send this again", ingest.ErrUnavailable)
	errNoGroup  = fmt.Errorf("%w: it cannot reach the channel's playlist group; send the upload again", ingest.ErrUnavailable)
	errDeclined = errors.New("the gateway did not serve the request")

	forwards = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_ingest_uploads_forwarded_total", Help: "Uploads that another gateway answered, because it owns their channel or this one is stopping.",
	})
)

// anotherMayServe reports whether a refusal is this gateway's alone.
func anotherMayServe(err error) bool {
	for _, own := range []error{errMoved, ingest.ErrStopping, ingest.ErrSentAway, ingest.ErrOverloaded, ingest.ErrNoWorkers, ingest.ErrOtherCell} {
		if errors.Is(err, own) {
			return true
		}
	}
	return ingest.OutOfMemory(err)
}

// route has a request answered by its channel's owner. It takes the place of one that is silent, or that declines.
func (s *Server) route(w http.ResponseWriter, r *request) error {
	c := s.holdChannel(r.Channel)
	defer c.release()
	failed, began := "", s.Awake()
	// A file's gap must not wait for an owner that turns out to be silent after an outage, nor for each of several that decline.
	unrouted := *r
	watch := sync.OnceFunc(func() { go c.watchUnplaced(unrouted) })
	for moves := 0; moves < maxMoves; {
		if s.stopping() {
			return s.passOn(w, r, c)
		}
		name, err := c.findOwner(r, failed)
		failed = ""
		switch {
		case err != nil:
			if err := s.mayWaitForGroup(r, began); err != nil {
				return err
			}
			watch()
			time.Sleep(askEvery)
			moves = 0 // An owner that has failed cannot be replaced until the group answers.
			continue
		case name == s.name:
			heldUp := c.ifHeldUpHere(r, name, watch)
			err = c.serve(w, r)
			heldUp.Stop()
		case r.role == owner:
			return errMoved
		default:
			sent := s.ArrivalBefore(0, 0)
			slowAnswer := c.ifHeldUpHere(r, name, watch)
			err = c.forwardToOwner(w, r, name)
			slowAnswer.Stop()
			if ownFault := s.Unread(sent) > overtaking && moves < maxExcuses; !ownFault {
				failed = name
			}
		}
		if !errors.Is(err, errMoved) && !errors.Is(err, errDeclined) && !errors.Is(err, ingest.ErrStopping) {
			return err
		}
		watch()
		moves++
	}
	return errMoved
}

// mayWaitForGroup says why a request that has waited since then should wait no more for its playlist group.
func (s *Server) mayWaitForGroup(r *request, began time.Time) error {
	if s.Awake().Sub(began) > patience {
		if !r.closing {
			return errNoGroup
		}
		time.Sleep(askToCloseEvery) // ffmpeg says only once that it has finished, so that waits out any outage.
	}
	_, err := s.Pipeline.Authorize(r.ctx, r.Request) // This gateway may have begun to send its encoders away.
	return err
}

// findOwner returns the gateway that has the channel's uploads. failed, if set, is one that did not serve this request.
func (c *channel) findOwner(r *request, failed string) (string, error) {
	if known := c.knownOwner(); known != "" && known != failed && (r.role != owner || known == c.server.name) {
		return known, nil
	}
	claim := playlist.UploadClaim{Gateway: c.server.name, Displaces: failed}
	if r.role == owner {
		claim = playlist.UploadClaim{} // If the channel has no owner now, the sender's own gateway is the better one.
	}
	slowAnswer := pace.AfterFunc(time.Until(r.Came.At.Add(readAheadAfter)), r.body.readAhead)
	defer slowAnswer.Stop()
	uploads, err := c.claim(claim)
	if err != nil {
		return "", err
	}
	return uploads.Owner, nil
}

// passOn hands a request to another gateway, because this one is stopping. A redirect would lose ffmpeg's file, since that follows none.
func (s *Server) passOn(w http.ResponseWriter, r *request, c *channel) error {
	c.awaitFinished() // The next owner would fence what has no position yet.
	for tries := 0; r.role == direct && tries < maxMoves; tries++ {
		name, url := s.peers.Heir(r.ctx, r.Channel)
		if name == "" {
			break
		}
		if r.mayGoTo(url) {
			w.Header().Set("Location", url+r.http.URL.RequestURI())
		}
		if err := s.forward(r.ctx, w, r, s.toPeer(name), heir); !errors.Is(err, errDeclined) {
			return err
		}
		w.Header().Del("Location")
		time.Sleep(askEvery)
	}
	return ingest.ErrStopping
}

type forwarding struct {
	to     string
	cancel func()
}

// forwardToOwner takes a request back as soon as this gateway learns of another owner.
func (c *channel) forwardToOwner(w http.ResponseWriter, r *request, name string) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	s := c.server
	s.mu.Lock()
	c.forwards[r] = forwarding{name, cancel}
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(c.forwards, r)
	}()
	return s.forward(ctx, w, r, s.toPeer(name), owner)
}

// A declinedError is errDeclined, with the refusal that the gateway gave, if any.
type declinedError struct{ cause error }

func (*declinedError) Error() string { return errDeclined.Error() }
func (*declinedError) Unwrap() error { return errDeclined }

// A link takes a request to one gateway's Server.Forwarded.
type link func(*http.Request) (*http.Response, error)

func (s *Server) toPeer(name string) link {
	return func(r *http.Request) (*http.Response, error) { return s.peers.Forward(name, r) }
}

// forward sends a request on as it arrives, and relays the answer. Its error is errDeclined if another gateway should be tried.
func (s *Server) forward(ctx context.Context, w http.ResponseWriter, r *request, send link, as role) error {
	content, err := r.body.open()
	if err != nil {
		return err
	}
	trailers := http.Header{trailerAge: nil, trailerUnread: nil}
	dated := onEOF{content, func() {
		came := r.body.arrived()
		trailers.Set(trailerAge, formatMs(time.Since(came.at)+came.doubt))
		trailers.Set(trailerUnread, formatMs(s.Unread(came.since)))
	}}
	out, err := http.NewRequestWithContext(ctx, r.http.Method, r.http.URL.RequestURI(), dated)
	if err != nil {
		return ingest.Malformed(err)
	}
	out.ContentLength, out.Trailer = -1, trailers
	out.Header = http.Header{
		headerRole: {string(as)}, headerRemote: {r.Remote}, headerUnsized: {strconv.FormatBool(r.unsized)}, headerLeftover: {strconv.FormatBool(r.leftover)},
		headerTerms: {r.terms}, "X-Forwarded-For": {r.host()}, "Accept": r.http.Header.Values("Accept"),
	}
	answer, err := send(out)
	if err != nil {
		if err := r.body.failure(); err != nil {
			return err
		}
		return new(declinedError)
	}
	defer answer.Body.Close()
	if answer.StatusCode == statusDeclined {
		text, _ := io.ReadAll(io.LimitReader(answer.Body, maxRefusalBytes)) // Part of it will do.
		return &declinedError{ingest.RefusalFrom(answer.Header.Get(push.HeaderRefusal), strings.TrimSpace(string(text)))}
	}
	if answer.StatusCode == http.StatusUnauthorized && hasWaited(r.Came.At) {
		return ingest.ErrUnauthorized // Its key was good when it came here, which the other gateway cannot know.
	}
	if forwards.Inc(); answer.Header.Get(push.HeaderOutcome) != "" {
		c := s.holdChannel(r.Channel)
		defer c.release()
		c.noteTaken(r)
		r.wasCut = true
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(uploadTimeout))
	maps.Copy(w.Header(), answer.Header)
	w.WriteHeader(answer.StatusCode)
	if _, err := io.Copy(w, answer.Body); err != nil && !r.leftover {
		panic(http.ErrAbortHandler) // The sender must not take half of its renditions for all.
	}
	return nil
}

func (r *request) readForwardingHeaders() {
	header := r.http.Header
	r.role, r.Remote, r.unsized = owner, header.Get(headerRemote), header.Get(headerUnsized) == "true"
	r.leftover, r.terms = header.Get(headerLeftover) == "true", header.Get(headerTerms)
	if role(header.Get(headerRole)) == heir {
		r.role = heir
	}
}

// readForwardingTrailers returns how long ago the body had reached its first gateway, and for how much of that it lay unread there.
func (r *request) readForwardingTrailers() (age, unread time.Duration) {
	return parseMs(r.http.Trailer.Get(trailerAge)), parseMs(r.http.Trailer.Get(trailerUnread))
}

func formatMs(d time.Duration) string { return strconv.FormatInt(d.Milliseconds(), 10) }

func parseMs(text string) time.Duration {
	ms, _ := strconv.ParseUint(text, 10, 31) // One that is missing is 0.
	return time.Duration(ms) * time.Millisecond
}

// onEOF calls a function when its reader ends.
type onEOF struct {
	io.Reader
	ended func()
}

func (r onEOF) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if errors.Is(err, io.EOF) {
		r.ended()
	}
	return n, err
}
