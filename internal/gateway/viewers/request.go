package viewers

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/playtoken"
	"github.com/tombola-live/tombola/proof"
)

const (
	// sendLimit frees the bytes that a viewer who stopped reading would pin.
	sendLimit = time.Minute
	// authorisedFor is as long as a blocking reload may wait. A request that takes longer, as in an outage, is always authorised again.
	authorisedFor = 6 * time.Second
	// expiryStep is the least wait after which a token's expiry is read again.
	expiryStep = 10 * time.Millisecond
	// reauthoriseLimit bounds that, since the answer is in memory meanwhile.
	reauthoriseLimit = 6 * time.Second
)

var (
	everything = []string{"*"}
	noSniff    = []string{"nosniff"}
)

// A Request is for /ROUTE/Name/File. A route sees it only once it is authorised.
// Its URL may hold a token, so never log that.
type Request struct {
	*http.Request
	Name, File string
	Subject    Subject
	Arrived    time.Time

	router     *Router
	w          http.ResponseWriter
	token      string
	hadTurn    bool
	authorised time.Time
	stamp      Stamp
	// limitsOrigins says that the channel has allowed origins.
	limitsOrigins bool
	// onlyAwaits says that the route must send nothing.
	onlyAwaits bool
}

// An Answer is what a route sends.
type Answer struct {
	Kind *Kind
	// Public says that nothing in it was listed while the channel was private. Any other answer needs a token,
	// whatever this gateway believes of the channel, since its copy of the ledger may be behind.
	Public bool
	Body   []byte
	// Pieces, if set, are the body in several slices.
	Pieces [][]byte
	// Hash, if set, lets the body be asked for in part, or on a condition.
	Hash *proof.Hash
	// Content, if set, is a body that is too large to hold. If it fails, the response is cut off.
	Content io.ReadSeeker
}

// HasToken reports whether the viewer has a valid token, and so may have answers that are not public.
func (r *Request) HasToken() bool { return r.token != "" }

// ResponseHeader is for headers such as Vary. Send sets those of type and caching.
func (r *Request) ResponseHeader() http.Header { return r.w.Header() }

// AwaitTurn returns when there is bandwidth and CPU for an answer of this size. Send calls it if the route has not.
func (r *Request) AwaitTurn(bytes int) error {
	if r.onlyAwaits {
		return errReady
	}
	if r.Method == http.MethodHead {
		bytes = 0
	}
	if room := r.router.Room; room != nil && room(r.Context(), bytes) != nil {
		return errLinkFull
	}
	if r.router.Turn(r.Request, r.Subject.Channel, bytes) != nil {
		return errBusy
	}
	r.hadTurn = true
	return nil
}

// LimitSending gives the viewer a minute to read an answer that pins memory. The function that it returns ends that minute at once.
func (r *Request) LimitSending() (cut func()) {
	control := http.NewResponseController(r.w)
	_ = control.SetWriteDeadline(time.Now().Add(sendLimit))
	return func() { _ = control.SetWriteDeadline(time.Now()) }
}

// reauthorise refuses a viewer who has lost the right to watch while the request waited.
func (r *Request) reauthorise() error {
	waited := time.Since(r.authorised)
	expired := waited > expiryStep && r.HasToken() && playtoken.HasExpired(r.token, r.router.date())
	if waited <= authorisedFor && !expired && r.router.Stamp(r.Subject.Channel) == r.stamp {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), reauthoriseLimit)
	defer cancel()
	if _, err := r.router.Authorise(ctx, r.Subject, r.token); err != nil {
		return err
	}
	return r.checkOrigin(ctx)
}

// Send writes an answer. If it returns an error it has written nothing.
func (r *Request) Send(a Answer) error {
	if !a.Public && !r.HasToken() {
		return ErrNoToken
	}
	pieces, size := a.Pieces, 0
	if pieces == nil {
		pieces = [][]byte{a.Body}
	}
	for _, piece := range pieces {
		size += len(piece)
	}
	if !r.hadTurn {
		if err := r.AwaitTurn(size); err != nil {
			return err
		}
	}
	if err := r.reauthorise(); err != nil {
		return err
	}
	a.Kind.served.Inc()
	r.adviseMove()
	r.varyByOrigin()
	header := r.w.Header()
	header["Content-Type"], header["X-Content-Type-Options"] = a.Kind.contentType, noSniff
	r.setCaching(a.Kind.caching)
	if a.Content != nil {
		if strings.Contains(r.Header.Get("Range"), ",") {
			r.Header.Del("Range") // Each of many ranges would cost a fetch, on a goroutine that outlives the request.
		}
		http.ServeContent(uncachedRefusals{r.w, r}, r.Request, "", time.Time{}, a.Content)
		return nil
	}
	if a.Hash != nil {
		header["Etag"], header["Accept-Ranges"] = []string{`"` + a.Hash.String() + `"`}, []string{"bytes"}
		if r.Header["Range"] != nil || r.Header["If-None-Match"] != nil || r.Header["If-Match"] != nil {
			http.ServeContent(uncachedRefusals{r.w, r}, r.Request, "", time.Time{}, io.NewSectionReader(joined(pieces), 0, int64(size)))
			return nil
		}
	}
	if a.Kind == Segment && !r.HasToken() { // ServeContent would leave it on a refusal, which caches would then keep.
		header["Expires"] = []string{time.Now().Add(segmentLife).UTC().Format(http.TimeFormat)}
	}
	if header["Content-Length"] = []string{strconv.Itoa(size)}; r.Method != http.MethodHead {
		for _, piece := range pieces {
			_, _ = r.w.Write(piece) // ServeContent would copy through a buffer. It fails only if the viewer has left.
		}
	}
	return nil
}

// joined reads pieces as one, without a copy that a slow viewer would pin.
type joined [][]byte

func (pieces joined) ReadAt(into []byte, offset int64) (n int, _ error) {
	for _, piece := range pieces {
		skip := min(offset, int64(len(piece)))
		n += copy(into[n:], piece[skip:])
		offset -= skip
	}
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

// admit sets the headers of every response, and answers methods other than GET and HEAD.
func (r *Request) admit() bool {
	header := r.w.Header()
	header["Access-Control-Allow-Origin"] = everything
	header["Access-Control-Expose-Headers"] = everything
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return true
	}
	header.Set("Allow", "GET, HEAD, OPTIONS")
	if r.Method != http.MethodOptions {
		r.refuse(errMethod)
		return false
	}
	header["Access-Control-Allow-Headers"] = everything
	header.Set("Access-Control-Allow-Methods", "GET, HEAD")
	header.Set("Access-Control-Max-Age", "86400")
	r.w.WriteHeader(http.StatusNoContent)
	return false
}
