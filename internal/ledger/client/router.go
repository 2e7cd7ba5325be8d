package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

const (
	// hedgeDelay is how long a node has to itself before the others are asked too.
	hedgeDelay = 250 * time.Millisecond
	// Attempts slow down from minPause to maxPause as an outage lasts.
	minPause = 20 * time.Millisecond
	maxPause = 500 * time.Millisecond
	// Workers are thousands, and each node that one asks costs a handshake. So they sit out a brief stall or an election.
	workerHedgeDelay = 1500 * time.Millisecond
	workerPause      = maxPause
	// All calls of a client share one budget for searching the nodes. The burst covers an election.
	searchesPerSecond, searchBurst = 4, 16
	// From this status on, the fault is the node's: it is stopping, slow or not the leader.
	statusCancelled = 499
	// net/http deadlocks when more requests wait for one HTTP/2 connection than it has streams.
	maxCalls = 64
)

// A router sends a request to one node after another until one answers it.
//
// A silent node may be paused or merely busy, so its attempt stays open while others are asked.
// No node has two attempts of one call, which keeps retries from adding to a slow leader's load.
type router struct {
	transport http.RoundTripper
	nodes     func() []string
	// cell is that of the nodes, for errors.
	cell     uint32
	calls    chan struct{}
	searches *rate.Limiter
	// leader and reader are the nodes that last answered a call for the leader, and a poll.
	leader, reader atomic.Pointer[string]
	// heardLeader, if set, returns the node that is known to lead just now, or "".
	heardLeader func() string
}

func newRouter(transport http.RoundTripper, nodes func() []string) *router {
	return &router{transport: transport, nodes: nodes, calls: make(chan struct{}, maxCalls), searches: rate.NewLimiter(searchesPerSecond, searchBurst)}
}

type attempt struct {
	node     string
	response *http.Response
	// err says why the call must go on. If the node has answered all the same, hint is whom it takes for the leader.
	err      error
	answered bool
	hint     string
}

// A call is one request, with all of its attempts.
type call struct {
	*router
	request *http.Request
	header  http.Header
	body    []byte
	began   time.Time
	// preferred is the router's leader or reader. wait is how long the next attempt has to itself, and pause the least after a failure.
	preferred   *atomic.Pointer[string]
	wait, pause time.Duration
	timer       *time.Timer
	ended       chan attempt
	// open has the nodes that are being asked, and silent those that have given no answer since they were last asked.
	open, silent map[string]bool
	// known is what preferred held when it was last looked at. searched is the last node that was asked on no one's word.
	known    *string
	searched string
	// retried is set from the first attempt on, and followed if a hint has been followed since the last pause.
	retried, followed bool
}

// Do implements connect.HTTPClient.
func (r *router) Do(request *http.Request) (*http.Response, error) {
	all := r.nodes()
	if len(all) == 0 {
		return nil, errors.New("the network file names no ledger node, or none of that cell")
	}
	r.leader.CompareAndSwap(nil, &all[0])
	r.reader.CompareAndSwap(nil, &all[0])
	body, err := readAll(request.Body)
	if err != nil {
		return nil, err
	}
	select {
	case r.calls <- struct{}{}:
		defer func() { <-r.calls }()
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	c := &call{
		router: r, request: request, body: body, began: time.Now(), preferred: &r.leader, wait: hedgeDelay, pause: minPause,
		header: request.Header.Clone(), // An attempt can outlast the call, and fence changes the original.
		timer:  time.NewTimer(hedgeDelay), ended: make(chan attempt), open: map[string]bool{}, silent: map[string]bool{},
	}
	defer c.timer.Stop()
	// The node that told of a draw has applied it, and so has the receipts of its registered wins.
	if c.isPoll() || request.URL.Path == tombolav1connect.LedgerServiceRedeemProcedure {
		c.preferred, c.wait, c.pause = &r.reader, workerHedgeDelay, workerPause
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	return c.run(ctx)
}

func (c *call) isPoll() bool {
	return c.request.URL.Path == tombolav1connect.LedgerServicePollProcedure
}

func (c *call) run(ctx context.Context) (*http.Response, error) {
	c.known = c.preferred.Load()
	c.searched = *c.known
	cause := c.searched + " is silent"
	for c.ask(ctx, c.searched); ; {
		select {
		case <-ctx.Done():
			var err error = &Outage{c.cell, cause, ctx.Err()}
			ctx.Value(outageKey{}).(*atomic.Pointer[error]).Store(&err)
			return nil, err
		case <-c.timer.C:
			c.search(ctx)
		case a := <-c.ended:
			if a.err == nil {
				// Only the leader refuses a poll or pays a ticket, which is no reason to send it all later polls.
				if c.preferred == &c.leader || c.isPoll() && a.response.StatusCode == http.StatusOK {
					c.preferred.Store(&a.node)
				}
				return a.response, nil
			}
			if ctx.Err() == nil {
				cause = fmt.Sprintf("%s: %v", a.node, a.err)
			}
			c.failed(ctx, a)
		}
	}
}

func (c *call) ask(ctx context.Context, node string) {
	header := c.header
	if c.retried && c.preferred == &c.leader {
		header = header.Clone()
		header.Set(SilentHeader, strings.Join(slices.Sorted(maps.Keys(c.silent)), " "))
	}
	c.open[node], c.silent[node], c.retried = true, true, true
	c.timer.Reset(c.wait)
	c.wait = hedgeDelay
	go func() {
		select {
		case c.ended <- c.try(ctx, node, c.request, header, c.body):
		case <-ctx.Done():
		}
	}()
}

// failed follows one hint for each pause, or two nodes that point at each other would spin the caller.
func (c *call) failed(ctx context.Context, a attempt) {
	delete(c.open, a.node)
	if a.answered {
		delete(c.silent, a.node)
	}
	if a.hint != "" && !c.followed && !c.open[a.hint] {
		c.followed = true
		c.ask(ctx, a.hint)
		return
	}
	c.timer.Reset(min(max(time.Since(c.began)/20, c.pause), maxPause))
}

// search asks the node that has lately answered another call, or else the next in order, if the budget allows.
func (c *call) search(ctx context.Context) {
	c.followed = false
	if c.heardLeader != nil && c.open[c.heardLeader()] { // It is only slow, and any other node would name it.
		c.timer.Reset(hedgeDelay)
		return
	}
	if found := c.preferred.Load(); found != c.known && !c.open[*found] {
		c.known = found
		c.ask(ctx, *found)
		return
	}
	c.timer.Reset(hedgeDelay) // The budget refills, and the network file may name another node.
	nodes := c.nodes()
	after := slices.Index(nodes, c.searched) + 1
	for _, node := range slices.Concat(nodes[after:], nodes[:after]) {
		if c.open[node] {
			continue
		}
		if c.searches.Allow() {
			c.ask(ctx, node)
			c.searched = node
		}
		return
	}
}

// An Outage ends a call that no node answered in time.
type Outage struct {
	cell uint32
	// last is what the last attempt met.
	last  string
	ended error
}

// Who names the nodes, without what any of them said.
func (o *Outage) Who() string {
	if o.cell == 0 {
		return "no ledger node answered"
	}
	return fmt.Sprintf("no node of cell %d answered", o.cell)
}

func (o *Outage) Error() string { return fmt.Sprintf("%s (%s): %v", o.Who(), o.last, o.ended) }
func (o *Outage) Unwrap() error { return o.ended }

type outageKey struct{}

// explainOutage puts back the router's error, which connect replaces with the context's.
func explainOutage(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		var outage atomic.Pointer[error]
		response, err := next(context.WithValue(ctx, outageKey{}, &outage), request)
		if cause := outage.Load(); cause != nil {
			return nil, connect.NewError(connect.CodeOf(err), *cause)
		}
		return response, err
	}
}

// try reads the whole response, because a node can also stop halfway through one.
func (r *router) try(ctx context.Context, node string, original *http.Request, header http.Header, body []byte) attempt {
	request, err := http.NewRequestWithContext(ctx, original.Method, "https://"+node+prefixOf(ctx)+original.URL.Path, bytes.NewReader(body))
	if err != nil {
		return attempt{node: node, err: err}
	}
	request.Header = header
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return attempt{node: node, err: err}
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return attempt{node: node, err: err}
	}
	if response.StatusCode >= statusCancelled && response.StatusCode != http.StatusNotImplemented && response.Header.Get(UnconfirmedHeader) == "" {
		return attempt{node: node, err: errors.New(string(answer)), answered: true, hint: response.Header.Get(LeaderHeader)}
	}
	response.Body = io.NopCloser(bytes.NewReader(answer))
	return attempt{node: node, response: response}
}

func readAll(body io.ReadCloser) ([]byte, error) {
	if body == nil {
		return nil, nil
	}
	defer body.Close()
	return io.ReadAll(body)
}
