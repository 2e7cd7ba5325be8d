package vitals

import (
	"context"
	"net/http"

	"github.com/tombola-live/tombola/internal/gateway/ration"
	"github.com/tombola-live/tombola/proof"
)

const readinessPath = "/readiness/1"

// Readiness says what a gateway has, at this moment, of all that it needs to list a segment.
// Gateways ask each other for it, to tell their own trouble from the whole network's.
type Readiness struct {
	// Money and Groups say that it is in touch with the money group, and with each playlist group.
	Money  bool   `json:"money"`
	Groups []bool `json:"groups"`
	// Copy says that another gateway answers, or that it is the only one.
	Copy    bool `json:"copy"`
	Workers bool `json:"workers"`
	// Headroom is how many more channels it would admit, and Channels how many it has.
	Headroom int `json:"headroom"`
	Channels int `json:"channels"`
	// Used is the share of its own scarcest resource that those need.
	Used float64 `json:"used,omitempty"`
	// WaitMs is how long its machine has lately held segments up.
	WaitMs int64 `json:"wait_ms"`
	// Avoided says that it is sending its channels and viewers to others for that.
	Avoided bool `json:"avoided,omitempty"`
	// Ration is what it asks of its workers.
	Ration ration.Report `json:"ration"`
	// Evicted names the new channels that it has sent away for lack of workers.
	Evicted []string `json:"evicted"`
}

// Reaches reports whether the gateway is in touch with a playlist group.
func (r *Readiness) Reaches(group int) bool { return group < len(r.Groups) && r.Groups[group] }

// WithReadiness adds to next the answers to other gateways.
func WithReadiness(next http.Handler, readiness func() Readiness) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle("GET "+readinessPath, answer(proof.RoleGateway, "only a gateway may read a gateway's readiness", readiness))
	return mux
}

// AsksForNews reports whether a request is one of those that WithReadiness or WithTestimony answers.
func AsksForNews(r *http.Request) bool {
	return r.URL.Path == readinessPath || r.URL.Path == testimonyPath
}

// AskReadiness returns the readiness of the gateway with this link address. The client must call as a gateway.
func (c *Client) AskReadiness(ctx context.Context, address string) (*Readiness, error) {
	return get[Readiness](ctx, c, address, readinessPath)
}
