package httppush

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// A header that took longer than staleAfter to come may have lain in the socket while its publisher went elsewhere.
// Nothing is bought for it until its trailer tells its age.
const staleAfter = time.Second

// errOtherClock refuses a date on another process's clock, as the first one after a restart is. Publishers send the segment again at once.
var errOtherClock = fmt.Errorf("%w: it cannot tell how long the request waited; date the segment by this reply's %s", ingest.ErrUnavailable, push.HeaderClock)

// date works out when a segment that is still arriving began, which sets the time of its gap if it never ends.
// It returns once work on the segment may start.
func (b *body) date(r *http.Request, seg *ingest.Segment) error {
	waited, err := b.sinceSent(r)
	seg.Began = time.Now().Add(-waited - time.Duration(b.sentMs)*time.Millisecond)
	if err == nil && waited <= staleAfter {
		return nil
	}
	b.gateway.ReportGap(r.Context(), seg)
	for err == nil && !b.whole {
		err = b.next()
	}
	return err
}

// sinceSent returns how long a request has waited on the link and in the socket. If its publisher
// did not date it by this gateway's clock, it returns the least that the kernel can vouch for.
func (s *server) sinceSent(r *http.Request) (waited time.Duration, err error) {
	sent, dated := push.ParseReading(r.Header.Get(push.HeaderClock))
	if dated && sent.Run == s.incarnation {
		return max(0, time.Since(s.began)-sent.Since), nil
	}
	waited, _ = connlimit.SinceLastByte(r)
	if dated {
		return waited, errOtherClock
	}
	return waited, nil
}

// showClockFor answers a request that was dated by a reading of the clock.
func (s *server) showClockFor(w http.ResponseWriter, refusal error) {
	if s.showClock(w); errors.Is(refusal, errOtherClock) {
		w.Header().Set(push.HeaderMisdated, "1")
	}
}
