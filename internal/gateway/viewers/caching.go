package viewers

import (
	"net/http"
	"regexp"
)

// checksTokens is the Connection option of a cache that asks a gateway about each viewer's token, as deploy/nginx.conf does.
// No proxy passes that header on, so a viewer cannot say it for a cache that does not check.
const checksTokens = "tombola-checks-tokens"

var (
	uncached = newCaching("no-store")
	private  = []string{"private, no-store"}
	// lastAge finds s-maxage if there is one, since that comes last.
	lastAge = regexp.MustCompile(`.*age=(\d+)`)
)

// caching holds header values, which all responses share.
type caching struct {
	control []string
	// seconds is how long a shared cache may keep the answer.
	seconds []string
}

func newCaching(cacheControl string) caching {
	c := caching{control: []string{cacheControl}, seconds: []string{"0"}}
	if age := lastAge.FindStringSubmatch(cacheControl); age != nil {
		c.seconds = age[1:]
	}
	return c
}

// setCaching lets no cache keep what was sent for a token, but one that checks tokens.
func (r *Request) setCaching(c caching) {
	header := r.w.Header()
	if !r.HasToken() {
		header["Cache-Control"] = c.control
		return
	}
	header["Cache-Control"] = private
	if r.Header.Get("Connection") == checksTokens {
		header["X-Accel-Expires"] = c.seconds
	}
}

// uncachedRefusals is for http.ServeContent, which would give a 412 the life of the file. A cache could then give it to every viewer.
type uncachedRefusals struct {
	http.ResponseWriter
	request *Request
}

func (w uncachedRefusals) WriteHeader(status int) {
	if status == http.StatusPreconditionFailed {
		w.request.setCaching(uncached)
	}
	w.ResponseWriter.WriteHeader(status)
}
