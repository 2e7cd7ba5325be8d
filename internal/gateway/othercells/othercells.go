// Package othercells makes any gateway's URL work for any channel. A request about a channel of another cell is passed
// to a gateway of that cell, which alone authorises and answers it. So a takedown never waits for the gateways of other cells.
//
// Uploads are not passed on as they come, since their senders do not retry. Package upload holds each, and uses only the links here.
package othercells

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	// prefix begins the path of a request that is passed on, at the link port.
	prefix = "/other-cell"
	// headerClient has the address of whoever made it, and headerHops how often it has been passed on.
	headerClient, headerHops = "Tombola-Client", "Tombola-Hops"
	// maxHops lets a gateway that has missed a move pass a request to one that has not.
	maxHops = 2
	// passLimit is longer than any segment or held request takes. It frees what a client that has stopped reading would pin.
	passLimit = time.Minute
)

var passed = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_other_cell_requests_total", Help: "Requests of viewers and senders that were passed to a gateway of another cell.",
})

// A Registry is the gateway's copy of the ledger.
type Registry interface {
	// FindElsewhere returns a channel's cell, if that is not this gateway's. It may first read the ledger.
	FindElsewhere(ctx context.Context, channel string) (cell uint32, elsewhere bool)
	IsStreamKey(channel, key string) bool
	FindImportedKey(ctx context.Context, hash proof.Hash) (channel string, known bool)
	GatewaysOf(cell uint32) []*v1.Gateway
}

// A Proxy passes requests on. It is safe for concurrent use.
type Proxy struct {
	registry Registry
	memory   *budget.Budget
	// admit returns when the gateway has CPU and bandwidth for a viewer's answer.
	admit func(r *http.Request, channel string, bytes int) error
	// Senders have connections of their own, so that no segment waits behind viewers.
	forViewers, forSenders http.RoundTripper
	choices                choices
}

// New returns a proxy that calls as id.
func New(network proof.Key, id *identity.Identity, registry Registry, memory *budget.Budget, admit func(r *http.Request, channel string, bytes int) error) *Proxy {
	return &Proxy{registry: registry, memory: memory, admit: admit, forViewers: newTransport(network, id), forSenders: newTransport(network, id)}
}

// channelOf returns the one that a request is about, if any, and whether the request is a sender's.
func (p *Proxy) channelOf(r *http.Request) (channel string, isSender bool) {
	path := r.URL.Path
	if rest, ok := strings.CutPrefix(path, viewers.TokenPrefix); ok {
		_, path, _ = strings.Cut(rest, "/")
	}
	route, path, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	name, file, _ := strings.Cut(path, "/")
	switch route {
	case "push":
		return p.channelOfKey(r.Context(), strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")), true
	case "watch", "embed": // A page says who may frame it. The player's own files are the same everywhere.
		if file != "" {
			return "", false
		}
		fallthrough
	case "hls", "vod", "audience":
		if channel, _, ok := recording.ParseID(name); ok {
			return channel, false
		}
		return name, false
	}
	return "", false
}

func (p *Proxy) channelOfKey(ctx context.Context, key string) string {
	// The search for a key that was never imported waits for a read of the ledger.
	named := ingest.ChannelOf(key)
	if p.registry.IsStreamKey(named, key) || !ingest.MayHideChannel(key) {
		return named
	}
	channel, _ := p.registry.FindImportedKey(ctx, ingest.ImportedKeyHash(key)) // Authorize refuses what nobody can tell.
	return cmp.Or(channel, named)
}

// Handler gives own every request that is not about a channel of another cell.
func (p *Proxy) Handler(own http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { p.serve(own, w, r, 0) })
}

// WithPassed adds to a link port's handler the requests that other gateways pass on.
func (p *Proxy) WithPassed(next, own http.Handler) http.Handler {
	passedOn := http.StripPrefix(prefix, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hops, _ := strconv.Atoi(r.Header.Get(headerHops)) // A gateway has set it.
		r.RemoteAddr = r.Header.Get(headerClient)
		p.serve(own, w, r, hops)
	}))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !strings.HasPrefix(r.URL.Path, prefix+"/"):
			next.ServeHTTP(w, r)
		case identity.PeerOf(*r.TLS).Role != proof.RoleGateway:
			http.Error(w, "only a gateway may pass requests on", http.StatusForbidden)
		default:
			passedOn.ServeHTTP(w, r)
		}
	})
}

func (p *Proxy) serve(own http.Handler, w http.ResponseWriter, r *http.Request, hops int) {
	channel, isSender := p.channelOf(r)
	cell, elsewhere := p.registry.FindElsewhere(r.Context(), channel)
	switch {
	case !elsewhere:
		own.ServeHTTP(w, r)
	case hops >= maxHops:
		refuse(w, errors.New("the channel is moving to another cell"))
	default:
		passed.Inc()
		p.pass(w, r, &trip{proxy: p, channel: channel, cell: cell, isSender: isSender}, hops+1)
	}
}

func (p *Proxy) pass(w http.ResponseWriter, r *http.Request, t *trip, hops int) {
	connection := http.NewResponseController(w)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	download := p.memory.Download()
	defer download.End()
	if t.isSender {
		_ = connection.SetReadDeadline(time.Now().Add(passLimit)) // It fails only if the client has left.
	}
	// HTTP/1 would hold an early answer back until the rest of the body had come.
	closeIfEarly := func(header http.Header) {
		if r.ProtoMajor == 1 && r.ContentLength != 0 && !t.bodyEnded.Load() {
			header.Set("Connection", "close")
		}
	}
	proxy := httputil.ReverseProxy{
		Transport: t, BufferPool: buffers, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		Rewrite: func(pr *httputil.ProxyRequest) {
			if pr.Out.URL.Scheme, pr.Out.URL.Path = "https", prefix+r.URL.Path; r.URL.RawPath != "" {
				pr.Out.URL.RawPath = prefix + r.URL.RawPath
			}
			pr.Out.Header["X-Forwarded-For"], pr.Out.Header["X-Forwarded-Proto"] = r.Header["X-Forwarded-For"], r.Header["X-Forwarded-Proto"]
			pr.Out.Header.Set(headerClient, r.RemoteAddr)
			pr.Out.Header.Set(headerHops, strconv.Itoa(hops))
			if !t.isSender {
				pr.Out.Body, pr.Out.ContentLength = nil, 0
			}
		},
		ModifyResponse: func(answer *http.Response) error {
			if closeIfEarly(answer.Header); t.isSender {
				return nil
			}
			if download.Admit(readAhead(answer)) != nil {
				return errFull
			}
			if err := p.admit(r, t.channel, int(min(max(answer.ContentLength, 0), proof.MaxSourceBytes))); err != nil {
				return err
			}
			download.Sending(func() { cancel(); _ = connection.SetWriteDeadline(time.Now()) })
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			slog.Debug("a request was not passed on", "channel", t.channel, "cell", t.cell, "error", err)
			closeIfEarly(w.Header())
			if !errors.Is(err, errFull) {
				err = fmt.Errorf("the channel is in cell %d, and no answer came from there", t.cell)
			}
			refuse(w, err)
		},
	}
	proxy.ServeHTTP(patientWriter{w, connection, ctx.Done()}, r.WithContext(ctx))
}

var errFull = errors.New("this gateway has no memory for more viewers of other cells' channels; try again, or try a gateway that `channel show` names")

// readAhead returns the memory that an answer can take. A small one fits what is allowed for its connection.
func readAhead(answer *http.Response) int {
	switch size := answer.ContentLength; {
	case size < 0:
		return windowBytes + bufferBytes
	case size <= bufferBytes || answer.Request.Method == http.MethodHead:
		return 0
	default:
		return int(min(size, windowBytes)) + bufferBytes
	}
}

// refuse suits both viewers and senders.
func refuse(w http.ResponseWriter, cause error) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Retry-After", "1")
	ingest.WriteRefusal(w, fmt.Errorf("%w: %w", ingest.ErrUnavailable, cause), "")
}

// A patientWriter gives a client passLimit for each write, so that a long download may go on for as long as it moves.
type patientWriter struct {
	http.ResponseWriter
	connection *http.ResponseController
	cut        <-chan struct{}
}

func (w patientWriter) Write(data []byte) (int, error) {
	_ = w.connection.SetWriteDeadline(time.Now().Add(passLimit)) // It fails only if the client has left.
	select {
	case <-w.cut: // What was read ahead would still come.
		return 0, context.Canceled
	default:
		return w.ResponseWriter.Write(data)
	}
}

func (w patientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
