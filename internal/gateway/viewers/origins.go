package viewers

import (
	"context"
	"net/http"
	"strings"

	"github.com/tombola-live/tombola/internal/protocol/origins"
)

// ErrOtherSite is for a page that may not play the channel.
var ErrOtherSite = Refuse(http.StatusForbidden, "not authorised: this site is not among the channel's allowed origins")

// checkOrigin refuses the pages of a site that may not play the channel. It follows each Authorise.
func (r *Request) checkOrigin(ctx context.Context) error {
	if r.router.AllowedOrigins == nil || r.Subject.ForReview {
		return nil
	}
	allowed, err := r.router.AllowedOrigins(ctx, r.Subject.Channel)
	if r.limitsOrigins = allowed != ""; err != nil || !r.limitsOrigins {
		return err
	}
	if site := origins.Foreign(r.Header); site != "" && !allowed.Has(site) && !r.router.IsOwnOrigin(site) {
		return ErrOtherSite
	}
	return nil
}

// varyByOrigin has caches keep a copy for each site, so that they too give a channel's video only to those that may play it.
func (r *Request) varyByOrigin() {
	if r.limitsOrigins {
		header := r.w.Header()
		header.Set("Vary", strings.TrimPrefix(header.Get("Vary")+", "+origins.Headers, ", ")) // nginx before 1.23 reads only one line.
	}
}
