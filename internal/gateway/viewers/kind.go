package viewers

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// PlaylistType is the content type of a playlist.
const PlaylistType = "application/vnd.apple.mpegurl"

// segmentLife is how long caches may keep a segment. HLS asks for it in Expires, though max-age says the same.
// A playlist lists it for less, so a longer life would only keep video that has been withdrawn.
const segmentLife = time.Minute

// MayBeWithdrawn is the Cache-Control of low-latency video, which a referee's rerun may yet find wrong.
const MayBeWithdrawn = "public, max-age=2"

var served = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tombola_hls_served_total", Help: "Requests of viewers that were answered, by what was asked for."}, []string{"kind"})

// A Kind of answer has a content type, and a time for which caches may keep it.
type Kind struct {
	contentType []string
	caching     caching
	served      prometheus.Counter
}

// NewKind takes the label in tombola_hls_served_total, and the Cache-Control for a viewer without a token.
func NewKind(label, contentType, cacheControl string) *Kind {
	return &Kind{[]string{contentType}, newCaching(cacheControl), served.WithLabelValues(label)}
}

// These kinds are for any route.
var (
	LivePlaylist = NewKind("playlist", PlaylistType, "public, max-age=1")
	Segment      = NewKind("segment", "video/mp2t", fmt.Sprintf("public, max-age=%.0f, immutable", segmentLife.Seconds()))
	// A proof's URL has no hash in it, so a network made anew at the same address must not meet old ones.
	Proof = NewKind("proof", "application/octet-stream", "public, max-age=60")
)
