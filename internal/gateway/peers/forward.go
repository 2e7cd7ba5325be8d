package peers

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport/tcp"
	"github.com/tombola-live/tombola/proof"
)

// This file carries uploads between gateways, over their link ports.

// A gateway that uploads are forwarded to is pinged when it has been silent for pingAfter, and given up after forwardSilence in all.
const pingAfter, forwardSilence = 300 * time.Millisecond, time.Second

// A Forwarder is the upload.Peers of a gateway.
type Forwarder struct {
	watch     *Watch
	transport *http.Transport
}

// NewForwarder returns one that keeps a connection to each gateway that it has lately used.
func NewForwarder(w *Watch) *Forwarder { return newForwarder(w, pingAfter, forwardSilence) }

func newForwarder(w *Watch, pingAfter, silence time.Duration) *Forwarder {
	t := &http.Transport{
		DialContext:     tcp.With(net.Dialer{Timeout: silence}),
		TLSClientConfig: w.Identity.ClientTLS(w.Network, proof.RoleGateway, "h2"), TLSHandshakeTimeout: silence,
		IdleConnTimeout: 30 * time.Second, DisableCompression: true, Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: silence - pingAfter},
	}
	t.Protocols.SetHTTP2(true)
	return &Forwarder{w, t}
}

// Heir returns a gateway that can go on with a channel of this one, which is stopping.
func (f *Forwarder) Heir(ctx context.Context, channel string) (name, url string) {
	url = f.watch.Of(ctx, channel).URL
	for _, peer := range f.watch.others() {
		if url != "" && peer.GetUrl() == url {
			return peer.GetName(), url
		}
	}
	return "", ""
}

// Forward sends a request, which has only a path, to a gateway's link port.
func (f *Forwarder) Forward(name string, r *http.Request) (*http.Response, error) {
	for _, peer := range f.watch.others() {
		if peer.GetName() == name {
			r.URL.Scheme, r.URL.Host = "https", peer.GetLinkAddress()
			return f.transport.RoundTrip(r)
		}
	}
	return nil, fmt.Errorf("gateway %q is not in the network", name)
}

// WithForwarded adds to a link port's handler the uploads that other gateways forward.
func WithForwarded(next, uploads http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("/live/", func(w http.ResponseWriter, r *http.Request) {
		if identity.PeerOf(*r.TLS).Role != proof.RoleGateway {
			http.Error(w, "only a gateway may forward uploads", http.StatusForbidden)
			return
		}
		uploads.ServeHTTP(w, r)
	})
	return mux
}
