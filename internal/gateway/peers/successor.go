package peers

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// Of implements ingest.Successors, from the survey that a draining gateway keeps up.
func (w *Watch) Of(ctx context.Context, channel string) ingest.Successor {
	ctx, cancel := context.WithTimeout(ctx, 2*askEvery+askTimeout)
	defer cancel()
	base, known := w.survey.pick(time.Now(), channel)
	for !known && len(w.Registry.Gateways()) > 1 && pace.Sleep(ctx, askEvery/5) {
		base, known = w.survey.pick(time.Now(), channel)
	}
	next := ingest.Successor{URL: base, OwnHost: hostOf(w.URL)}
	for _, peer := range w.Registry.Gateways() {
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
