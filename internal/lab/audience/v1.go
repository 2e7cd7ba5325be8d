package audience

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// client returns one that speaks the broadcaster's version of the push.
func (b *broadcaster) client(transport http.RoundTripper) *http.Client {
	if b.sending == scenario.SendV1 {
		transport = version1{transport}
	}
	return &http.Client{Transport: transport}
}

// version1 rewrites the requests of a publisher that sends whole segments into those of /push/v1.
type version1 struct{ next http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (v version1) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if r.URL.Path == push.PathSegment {
		record, mediaBytes, err := (&push.Reader{Body: r.Body}).Next()
		if err != nil {
			return nil, err
		}
		trailer := record.(*push.Trailer)
		r.Header.Set(push.HeaderSource, push.FormatSource(&trailer.Source))
		r.Header.Set(push.HeaderAge, strconv.Itoa(int(trailer.AgeMs)))
		r.Header.Set(push.HeaderClock, trailer.Ingested.String())
		r.ContentLength, r.GetBody = int64(mediaBytes), nil
	}
	r.URL.Path = strings.Replace(r.URL.Path, "/v2/", "/v1/", 1)
	return v.next.RoundTrip(r)
}
