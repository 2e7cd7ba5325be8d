package viewers

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var refused = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tombola_hls_refused_total", Help: "Requests of viewers that were refused, by HTTP status."}, []string{"status"})

// Each status shows from the start, or a rate would miss its first refusal.
func init() {
	for _, status := range []string{"400", "403", "404", "405", "502", "503"} {
		refused.WithLabelValues(status)
	}
}

// A Refusal is an error that a viewer sees.
type Refusal struct {
	status  int
	text    string
	caching caching
}

func (r *Refusal) Error() string { return r.text }

// Refuse returns a refusal that no cache keeps: it is one gateway's trouble, or would make a player skip a segment.
func Refuse(status int, text string) *Refusal { return &Refusal{status, text, uncached} }

// RefuseEverywhere returns one that every gateway would give, and that all of a channel's viewers get at once.
// A cache may keep it as long as a live playlist.
func RefuseEverywhere(status int, text string) *Refusal {
	return &Refusal{status, text, LivePlaylist.caching}
}

// These refusals are for any route.
var (
	ErrNoToken    = Refuse(http.StatusForbidden, "not authorised: this video is private, and needs a playback token")
	ErrNoChannel  = RefuseEverywhere(http.StatusNotFound, "there is no such channel")
	ErrNoFile     = RefuseEverywhere(http.StatusNotFound, "there is no such file; start from index.m3u8")
	ErrNotCurrent = Refuse(http.StatusServiceUnavailable, "no current playlist came in time; try again, or try another gateway")
)

var (
	errMethod   = Refuse(http.StatusMethodNotAllowed, "only GET and HEAD are allowed here")
	errOddPath  = Refuse(http.StatusNotFound, "there is no such file; paths are in lower case, and have no escapes")
	errLinkFull = Refuse(http.StatusServiceUnavailable, "this gateway's link is full; try again, or try another gateway")
	errBusy     = Refuse(http.StatusServiceUnavailable, "this gateway has more viewers than CPU for them; try again, or try another gateway")
)

func (r *Request) refuse(err error) {
	cause := ErrNotCurrent
	errors.As(err, &cause)
	refused.WithLabelValues(strconv.Itoa(cause.status)).Inc()
	r.setCaching(cause.caching)
	r.varyByOrigin()
	if cause.status == http.StatusServiceUnavailable {
		r.w.Header().Set("Retry-After", "1")
	}
	r.w.Header().Del("Content-Encoding")
	http.Error(r.w, cause.text, cause.status)
}
