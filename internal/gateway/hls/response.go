package hls

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/proof"
)

// sendLimit frees the bytes that a viewer who stopped reading would pin.
const sendLimit = time.Minute

// segmentLife is how long caches may keep a segment. HLS asks for it in Expires, though max-age says the same.
const segmentLife = 24 * time.Hour

var (
	served = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "tombola_hls_served_total", Help: "Requests of viewers that were answered, by what was asked for."}, []string{"kind"})
	refused = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "tombola_hls_refused_total", Help: "Requests of viewers that were refused, by HTTP status."}, []string{"status"})
)

// Each status shows from the start, or a rate would miss its first refusal.
func init() {
	for _, status := range []string{"400", "404", "405", "503"} {
		refused.WithLabelValues(status)
	}
}

// A resource is a kind of response. Its header values are shared by all responses.
type resource struct {
	contentType, cacheControl []string
	served                    prometheus.Counter
}

func newResource(kind, contentType, cacheControl string) *resource {
	return &resource{[]string{contentType}, []string{cacheControl}, served.WithLabelValues(kind)}
}

var (
	livePlaylist = newResource("playlist", "application/vnd.apple.mpegurl", "public, max-age=1")
	// An answer to _HLS_msn=N stays right, for as long as the segments that it lists can be fetched.
	awaitedPlaylist = newResource("blocking_playlist", "application/vnd.apple.mpegurl", "public, max-age=6")
	// A browser must not answer Chromium's reload with the copy that it has.
	chromiumPlaylist = newResource("playlist", "application/vnd.apple.mpegurl", "public, max-age=0, s-maxage=1")
	segment          = newResource("segment", "video/mp2t", fmt.Sprintf("public, max-age=%.0f, immutable", segmentLife.Seconds()))
	// A proof's URL has no hash in it, so a network made anew at the same address must not meet old ones.
	proofFile = newResource("proof", "application/octet-stream", "public, max-age=60")

	everything = []string{"*"}
	noSniff    = []string{"nosniff"}
)

// A refusal is an error that a viewer sees.
type refusal struct {
	status int
	text   string
}

func (r *refusal) Error() string { return r.text }

var (
	errMethod       = &refusal{http.StatusMethodNotAllowed, "only GET and HEAD are allowed here"}
	errBadDirective = &refusal{http.StatusBadRequest, "_HLS_msn must be one media sequence number, under just that name, and _HLS_part needs it"}
	errTooFarAhead  = &refusal{http.StatusBadRequest, "_HLS_msn is more than two past the last segment; reload without it"}
	errNoChannel    = &refusal{http.StatusNotFound, "there is no such channel"}
	errOffAir       = &refusal{http.StatusNotFound, "the channel is not on air"}
	errNoRendition  = &refusal{http.StatusNotFound, "the channel has no such rendition; see index.m3u8"}
	errNoFile       = &refusal{http.StatusNotFound, "there is no such file; start from index.m3u8"}
	errOddPath      = &refusal{http.StatusNotFound, "there is no such file; paths are in lower case, and have no escapes"}
	errNoSegment    = &refusal{http.StatusNotFound, "the playlist lists no such segment"}
	errLate         = &refusal{http.StatusServiceUnavailable, "the channel's next segment is late; reload without _HLS_msn"}
	errNotCurrent   = &refusal{http.StatusServiceUnavailable, "no current playlist came in time; try again, or try another gateway"}
	errBusy         = &refusal{http.StatusServiceUnavailable, "this gateway has more viewers than CPU for them; try again, or try another gateway"}
	errNoHolder     = &refusal{http.StatusServiceUnavailable, "the gateways that hold the segment did not answer; try again, or try another gateway"}
)

// admit sets the headers of every response, and answers methods other than GET and HEAD.
func admit(w http.ResponseWriter, r *http.Request) bool {
	header := w.Header()
	header["Access-Control-Allow-Origin"] = everything
	header["Access-Control-Expose-Headers"] = everything
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return true
	}
	header.Set("Allow", "GET, HEAD, OPTIONS")
	if r.Method != http.MethodOptions {
		refuse(w, errMethod)
		return false
	}
	header["Access-Control-Allow-Headers"] = everything
	header.Set("Access-Control-Allow-Methods", "GET, HEAD")
	header.Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
	return false
}

// everywhere lists the refusals that every gateway would give, and that all of a channel's viewers get at once.
// A cache may keep them as long as a playlist. The others are one gateway's trouble, or would make a player skip a segment.
var everywhere = []*refusal{errNoChannel, errOffAir, errNoRendition, errNoFile, errLate}

func refuse(w http.ResponseWriter, err error) {
	cause := errNotCurrent
	errors.As(err, &cause)
	refused.WithLabelValues(strconv.Itoa(cause.status)).Inc()
	if w.Header().Set("Cache-Control", "no-store"); slices.Contains(everywhere, cause) {
		w.Header()["Cache-Control"] = livePlaylist.cacheControl
	}
	if cause.status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	http.Error(w, cause.text, cause.status)
}

func (h *Handler) awaitTurn(r *http.Request, channel string, size int) error {
	if r.Method == http.MethodHead {
		size = 0
	}
	if h.Turn(r, channel, size) != nil {
		return errBusy
	}
	return nil
}

func (h *Handler) sendPlaylist(w http.ResponseWriter, r *http.Request, channel string, kind *resource, text []byte) error {
	err := h.awaitTurn(r, channel, len(text))
	if err == nil {
		send(w, r, kind, text, nil)
	}
	return err
}

// send lets a body with a hash be asked for in part, or on a condition.
func send(w http.ResponseWriter, r *http.Request, kind *resource, body []byte, hash *proof.Hash) {
	header := w.Header()
	header["Content-Type"], header["Cache-Control"], header["X-Content-Type-Options"] = kind.contentType, kind.cacheControl, noSniff
	if kind.served.Inc(); hash != nil {
		header["Etag"], header["Accept-Ranges"] = []string{`"` + hash.String() + `"`}, []string{"bytes"}
		if r.Header["Range"] != nil || r.Header["If-None-Match"] != nil || r.Header["If-Match"] != nil {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
			return
		}
	}
	if kind == segment { // ServeContent would leave it on a refusal, which caches would then keep.
		header["Expires"] = []string{time.Now().Add(segmentLife).UTC().Format(http.TimeFormat)}
	}
	if header["Content-Length"] = []string{strconv.Itoa(len(body))}; r.Method != http.MethodHead {
		_, _ = w.Write(body) // One write, where ServeContent would copy through a buffer. It fails only if the viewer has left.
	}
}
