package viewers

var (
	uncached = newCaching("no-store")
	private  = []string{"private, no-store"}
)

// caching holds header values, which all responses share.
type caching struct {
	control []string
}

func newCaching(cacheControl string) caching { return caching{control: []string{cacheControl}} }

// setCaching lets no cache keep what was sent for a token.
func (r *Request) setCaching(c caching) {
	header := r.w.Header()
	if header["Cache-Control"] = c.control; r.HasToken() {
		header["Cache-Control"] = private
	}
}
