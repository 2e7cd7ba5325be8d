package ingest

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// Refusals of what is too large, too much or too fast.
var (
	ErrTooLarge = errors.New("too large")
	// ErrOverLimit is for a source that is over its channel's caps, or too much for any worker. It stops a broadcast as ErrMalformed does.
	ErrOverLimit = Reword(ErrMalformed, "the stream is refused")
	ErrTooFast   = errors.New("too many requests for this channel")
)

type refusalKind struct {
	code   string
	status int
	err    error
}

// The last kind also stands for every error that is not listed.
var refusalKinds = []refusalKind{
	{"unauthorized", http.StatusUnauthorized, ErrUnauthorized},
	{"over-limit", http.StatusBadRequest, ErrOverLimit},
	{"malformed", http.StatusBadRequest, ErrMalformed},
	{"too-large", http.StatusRequestEntityTooLarge, ErrTooLarge},
	{"too-fast", http.StatusTooManyRequests, ErrTooFast},
	{"no-funds", http.StatusPaymentRequired, ErrNoFunds},
	{"overloaded", http.StatusServiceUnavailable, ErrOverloaded},
	{"no-workers", http.StatusServiceUnavailable, ErrNoWorkers},
	{"fenced", http.StatusConflict, playview.ErrFenced},
	{"conflict", http.StatusConflict, playview.ErrConflict},
	{"too-late", http.StatusGone, playview.ErrTooLate},
	{"no-keyframe", http.StatusConflict, ErrNoKeyframe},
	{"heavy-start", http.StatusConflict, ErrHeavyStart},
	{"needs-whole", http.StatusConflict, ErrNeedsWhole},
	{"too-far-ahead", http.StatusConflict, playview.ErrTooFarAhead},
	{"unknown-channel", http.StatusNotFound, playview.ErrUnknownChannel},
	{"unavailable", http.StatusServiceUnavailable, ErrUnavailable},
}

var refusals = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tombola_ingest_refusals_total", Help: "Requests, streams and segments that were refused, by cause.",
}, []string{"cause"})

// Each cause shows from the start, or a rate would miss its first refusal.
func init() {
	for _, kind := range refusalKinds {
		refusals.WithLabelValues(kind.code)
	}
}

func kindOf(err error) refusalKind {
	for _, kind := range refusalKinds {
		if errors.Is(err, kind.err) {
			return kind
		}
	}
	return refusalKinds[len(refusalKinds)-1]
}

func countRefusal(err error) {
	if !errors.Is(err, ErrMoved) && !errors.Is(err, ErrOtherCell) {
		refusals.WithLabelValues(kindOf(err).code).Inc()
	}
}

// RefusalFrom rebuilds a gateway's error from its code and its text. An unknown code is ErrUnavailable.
func RefusalFrom(code, text string) error {
	for _, withoutCode := range []error{ErrAuthWebhook, ErrOtherCell} {
		if strings.HasPrefix(text, withoutCode.Error()) {
			return &remoteError{withoutCode, text}
		}
	}
	for _, kind := range refusalKinds {
		if kind.code == code {
			return &remoteError{kind.err, text}
		}
	}
	return &remoteError{ErrUnavailable, text}
}

// IsRemote reports whether an error of a call is a gateway's answer, and not a lack of one.
func IsRemote(err error) bool { return errors.As(err, new(*remoteError)) }

// Reword returns an error of that kind, whose text is only this.
func Reword(kind error, text string) error { return &remoteError{kind, text} }

type remoteError struct {
	kind error
	text string
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.kind }

// Status returns the HTTP status of a refusal.
func Status(err error) int { return kindOf(err).status }

// Refuse answers an HTTP request with an error, and counts it.
func Refuse(w http.ResponseWriter, err error) { RefuseOrRedirect(w, err, "") }

// RefuseOrRedirect is Refuse, but sends the client to that path on another gateway if the error names one.
func RefuseOrRedirect(w http.ResponseWriter, err error, path string) {
	countRefusal(err)
	WriteRefusal(w, err, path)
}

// WriteRefusal is RefuseOrRedirect for a client that does its own counting.
func WriteRefusal(w http.ResponseWriter, err error, path string) {
	kind := kindOf(err)
	w.Header().Set(push.HeaderRefusal, kind.code)
	http.Error(w, err.Error(), refer(w.Header(), err, kind.status, path))
}

// Malformed blames the stream for an error, unless that is a lack of memory.
func Malformed(err error) error {
	if err == nil || errors.Is(err, ErrMalformed) || OutOfMemory(err) {
		return err
	}
	return fmt.Errorf("%w stream: %w", ErrMalformed, err)
}

// WriteDeclined answers another node with a refusal, under a status that tells it to try elsewhere.
func WriteDeclined(w http.ResponseWriter, err error, status int) {
	w.Header().Set(push.HeaderRefusal, kindOf(err).code)
	http.Error(w, err.Error(), status)
}
