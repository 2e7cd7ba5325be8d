// Package vitals lets an admin ask a gateway how it is doing, on the port that the ledger already names.
package vitals

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport/tcp"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof"
)

const (
	path           = "/vitals/1"
	maxReportBytes = 8 << 20
)

// A Report is one gateway's answer.
type Report struct {
	// Run changes when the gateway restarts, and Total then starts again.
	Incarnation proof.Key `json:"run"`
	zones.Location
	// Problem says why it cannot serve, if it cannot.
	Problem string `json:"problem"`
	// Avoided says why it is sending its channels and viewers to other gateways, if it is.
	Avoided string `json:"avoided,omitempty"`
	// Refusing counts the channels that it refuses, by the resource that is short.
	Refusing map[string]int `json:"refusing,omitempty"`
	// MoneySilentMs is how long ago it last read the money group. Leased says that it may work all the same, if only on the cell's word.
	MoneySilentMs int64 `json:"money_silent_ms"`
	Leased        bool  `json:"leased"`
	// Linked has the keys of the workers and referees that are connected, less those that have stopped answering.
	Linked []proof.Key `json:"linked"`
	// RefereeNames has the names of those referees.
	RefereeNames []string `json:"referee_names,omitempty"`
	// Engines has the engine of each.
	Engines map[proof.Key]string `json:"engines,omitempty"`
	// Releases has what each says that it runs.
	Releases  map[proof.Key]string `json:"releases,omitempty"`
	Workers   int                  `json:"workers"`
	Referees  int                  `json:"referees"`
	HeldBytes uint64               `json:"held_bytes"`
	Total     Traffic              `json:"total"`
	// Recent covers about the last minute.
	Recent Traffic `json:"recent"`
	// Troubles has the channels that had a gap or a refusal here in the last 10 minutes.
	Troubles map[string]Trouble `json:"troubles,omitempty"`
	// EarlierTroubles has the newest of each other kind that those channels had.
	EarlierTroubles map[string][]Trouble `json:"earlier_troubles,omitempty"`
	// Feeds has the channels that had a segment decided here in the last minute.
	Feeds map[string]FeedSummary `json:"feeds,omitempty"`
	// Stopped has the other channels that had one in the last day, each with the position after its newest.
	Stopped map[string]proof.Position `json:"stopped,omitempty"`
	// Unspent has the part of each account's escrow that is in this gateway's books, and in no ticket.
	Unspent map[string]uint64 `json:"unspent,omitempty"`
	// Ingests has the ingest processes that have lately checked in here.
	Ingests []Ingest `json:"ingests,omitempty"`
}

// A FeedSummary is as much of a Feed as a summary of every channel needs.
type FeedSummary struct {
	// Next is the position after the newest that was decided here.
	Next    proof.Position `json:"next"`
	StallMs int64          `json:"stall_ms,omitempty"`
	// Held counts the positions before Next since that one's broadcast came to this gateway.
	Held uint64 `json:"held,omitempty"`
	// AgeMs is since that one's last byte came.
	AgeMs int64 `json:"age_ms"`
	// Price is that of what was listed, and Ms its length.
	Price uint64 `json:"price"`
	Ms    uint64 `json:"ms"`
	// PausedMs is how long the gateway did not run, if it had the channel then. Resumed says that video has since come as usual.
	PausedMs int64 `json:"paused_ms,omitempty"`
	Resumed  bool  `json:"resumed,omitempty"`
	// PausedIngest names the channel's ingest process, if the pause was that one's.
	PausedIngest string `json:"paused_ingest,omitempty"`
}

// A Trouble is the newest cause of a channel's gaps or refusals.
type Trouble struct {
	// Kind is "gap", "late-input", "damage", "broke-off", "ingest-lost", "paused" or "ingest-paused" for what came of a pause, or the code of a refusal.
	Kind  string `json:"kind"`
	Cause string `json:"cause"`
	// Count is how often it has happened since the cause was another.
	Count int   `json:"count"`
	AgeMs int64 `json:"age_ms"`
	// Before, if it is known, is a position after any gap that it made.
	Before proof.Position `json:"before_position,omitempty"`
}

// Handler serves reports to admins. Its server must use Identity.ServerTLS.
func Handler(report func() Report) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+path, answer(proof.RoleAdmin, "only an admin may read a gateway's vitals", report))
	return mux
}

func answer[T any](role proof.Role, refusal string, read func() T) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if identity.PeerOf(*r.TLS).Role != role {
			http.Error(w, refusal, http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(read()) // It fails only if the caller has left.
	}
}

// A Client asks gateways for reports, and keeps its connections between calls.
type Client struct {
	transport *http.Transport
	// open ends with Close.
	open  context.Context
	close context.CancelFunc
}

const (
	// A connection is kept for idleFor, which is a little less than a link port does.
	idleFor = 55 * time.Second
	// A request that its caller gives up goes on for lingerFor. To end it would close its connection, and so make a handshake of each request to a busy gateway.
	lingerFor = 3 * time.Second
)

// NewClient returns a client that calls as id.
func NewClient(network proof.Key, id *identity.Identity) *Client {
	c := &Client{transport: &http.Transport{
		DialContext:         tcp.With(net.Dialer{}),
		TLSClientConfig:     id.ClientTLS(network, proof.RoleGateway, "http/1.1"),
		TLSHandshakeTimeout: 5 * time.Second, IdleConnTimeout: idleFor, MaxConnsPerHost: 1,
	}}
	c.open, c.close = context.WithCancel(context.Background())
	return c
}

// Close drops the connections.
func (c *Client) Close() {
	c.close()
	c.transport.CloseIdleConnections()
}

// Ask returns the report of the gateway with this link address.
func (c *Client) Ask(ctx context.Context, address string) (*Report, error) {
	return get[Report](ctx, c, address, path)
}

func get[T any](ctx context.Context, c *Client, address, path string) (*T, error) {
	return call[T](ctx, c, http.MethodGet, address, path, nil)
}

func call[T any](ctx context.Context, c *Client, method, address, path string, content io.Reader) (*T, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	lingering, stop := context.WithCancel(context.WithoutCancel(ctx))
	var connected atomic.Bool
	lingering = httptrace.WithClientTrace(lingering, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	var report *T
	ended := make(chan error, 1)
	go func() {
		defer stop()
		var err error
		report, err = exchange[T](lingering, c, method, address, path, content)
		ended <- err
	}()
	select {
	case err := <-ended:
		return report, err
	case <-ctx.Done():
	}
	if !connected.Load() {
		stop()
		return nil, context.Cause(ctx)
	}
	go func() {
		defer stop()
		select {
		case <-lingering.Done():
		case <-c.open.Done():
		case <-time.After(lingerFor):
		}
	}()
	return nil, context.Cause(ctx)
}

func exchange[T any](ctx context.Context, c *Client, method, address, path string, content io.Reader) (*T, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, content)
	if err != nil {
		return nil, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the gateway answered %s", response.Status)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReportBytes))
	if err != nil {
		return nil, err
	}
	var report T
	if err := json.Unmarshal(body, &report); err != nil {
		return nil, fmt.Errorf("read the gateway's report: %w", err)
	}
	return &report, nil
}
