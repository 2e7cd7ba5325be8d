package manage

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/transport/webclient"
)

// The ledger takes half a minute to call a gateway absent, so a gateway is asked before its URL is handed out.
// It has probeTimeout to answer, and its answer stands for probeLife.
const probeTimeout, probeLife = 500 * time.Millisecond, time.Second

// addresses say where a network is reached. Each is empty if no gateway offers it.
type addresses struct {
	// These are base URLs. all has every gateway's own, those that answer first.
	all              []string
	viewers, uploads string
	// These are host:port.
	rtmp, rtmps, srt string
	// whip is a base URL.
	whip string
}

// addresses prefers the network's public names, and otherwise names the first gateway that answers.
func (c Client) addresses(ctx context.Context, gateways []*pb.Gateway) (a addresses) {
	var cdn string
	for _, g := range c.liveness.sort(ctx, gateways) {
		// A sender's URL has its stream key, so it uses HTTPS if the gateway has that.
		base, err := url.Parse(cmp.Or(g.HttpsUrl, g.Url))
		if err != nil {
			continue
		}
		host := cmp.Or(g.GetIngestHost(), base.Hostname())
		at := func(port uint32) string { return hostPort(host, port) }
		if g.GetIngestHost() != "" {
			base.Host = strings.TrimSuffix(net.JoinHostPort(host, base.Port()), ":")
		}
		if a.uploads == "" || base.Scheme == "https" && !strings.HasPrefix(a.uploads, "https:") {
			a.uploads = base.String()
		}
		a.all, cdn = append(a.all, g.Url), cmp.Or(cdn, g.GetCdnUrl())
		a.rtmp, a.rtmps, a.srt = cmp.Or(a.rtmp, at(g.RtmpPort)), cmp.Or(a.rtmps, at(g.RtmpsPort)), cmp.Or(a.srt, at(g.SrtPort))
		a.viewers = cmp.Or(cdn, a.all[0])
	}
	return a
}

// liveness remembers which gateways did not answer.
type liveness struct {
	mu     sync.Mutex
	asked  time.Time
	silent map[string]bool

	ingests ingestLiveness
}

// sort puts those that answer first. If none can be reached from here, the order stays.
func (l *liveness) sort(ctx context.Context, gateways []*pb.Gateway) []*pb.Gateway {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(gateways) > 1 && time.Since(l.asked) > probeLife {
		l.silent, l.asked = probe(ctx, gateways), time.Now()
	}
	silent := func(g *pb.Gateway) bool { return l.silent[g.Url] }
	return slices.Concat(slices.DeleteFunc(slices.Clone(gateways), silent), slices.DeleteFunc(slices.Clone(gateways), func(g *pb.Gateway) bool { return !silent(g) }))
}

// probe asks all at once, but waits only until it knows the first that answers.
func probe(ctx context.Context, gateways []*pb.Gateway) map[string]bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancel()
	answers := make([]chan bool, len(gateways))
	for i, g := range gateways {
		answers[i] = make(chan bool, 1)
		go func() { answers[i] <- serves(ctx, g.Url) }()
	}
	silent := map[string]bool{}
	for i, g := range gateways {
		if <-answers[i] {
			break
		}
		silent[g.Url] = true
	}
	return silent
}

var probes = webclient.NewTransport()

func serves(ctx context.Context, base string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, base+"/", nil)
	if err != nil {
		return false
	}
	response, err := probes.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode < http.StatusInternalServerError
}
