package gateway

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// successors implements ingest.Successors, from the survey that a draining gateway keeps up.
type successors struct{ *gateway }

func (g successors) Of(ctx context.Context, channel string) ingest.Successor {
	ctx, cancel := context.WithTimeout(ctx, surveyEvery+compareTimeout)
	defer cancel()
	base, known := g.survey.pick(time.Now(), channel)
	for !known && len(g.registry.Gateways()) > 1 && pace.Sleep(ctx, retryEvery) {
		base, known = g.survey.pick(time.Now(), channel)
	}
	next := ingest.Successor{URL: base, OwnHost: hostOf(g.config.URL)}
	for _, peer := range g.registry.Gateways() {
		if peer.GetUrl() == base {
			next.RTMP, next.RTMPS = addressOf(base, peer.GetRtmpPort()), addressOf(base, peer.GetRtmpsPort())
		}
	}
	return next
}

// addressOf returns "" for a port that is turned off.
func addressOf(base string, port uint32) string {
	if port == 0 {
		return ""
	}
	return net.JoinHostPort(hostOf(base), fmt.Sprint(port))
}

func hostOf(base string) string {
	parsed, err := url.Parse(base)
	if err != nil {
		return ""
	}
	return parsed.Hostname()
}
