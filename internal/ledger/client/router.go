package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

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
	calls     chan struct{}
	// leader and reader are the nodes that last answered a call for the leader, and a poll.
	leader, reader atomic.Pointer[string]
}

type attempt struct {
	node     string
	response *http.Response
	// err says why the node gave no answer, and hint whom it takes for the leader.
	err  error
	hint string
}

// Do implements connect.HTTPClient.
func (r *router) Do(request *http.Request) (*http.Response, error) {
	nodes := r.nodes()
	if len(nodes) == 0 {
		return nil, errors.New("the network file names no ledger node")
	}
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
	preferred, wait, pause := &r.leader, hedgeDelay, minPause
	poll := request.URL.Path == tombolav1connect.LedgerServicePollProcedure
	// The node that told of a draw has applied it, and so has the receipts of its lodged wins.
	if poll || request.URL.Path == tombolav1connect.LedgerServiceRedeemProcedure {
		preferred, wait, pause = &r.reader, workerHedgeDelay, workerPause
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()

	var (
		began    = time.Now()
		header   = request.Header.Clone() // An attempt can outlast the call, and fence changes the original.
		first    = *preferred.Load()
		cursor   = slices.Index(nodes, first)
		open     = map[string]bool{}
		ended    = make(chan attempt)
		timer    = time.NewTimer(hedgeDelay)
		cause    = first + " is silent"
		followed string
	)
	defer timer.Stop()
	ask := func(node string) {
		open[node] = true
		timer.Reset(wait)
		wait = hedgeDelay
		go func() {
			select {
			case ended <- r.try(ctx, node, request, header, body):
			case <-ctx.Done():
			}
		}()
	}
	for ask(first); ; {
		select {
		case <-ctx.Done():
			err := fmt.Errorf("no ledger node answered (%s): %w", cause, ctx.Err())
			ctx.Value(outageKey{}).(*atomic.Pointer[error]).Store(&err)
			return nil, err
		case <-timer.C:
			followed, nodes = "", r.nodes()
			timer.Reset(maxPause) // If all are being asked, the network file may yet name another.
			for range nodes {
				if cursor = (cursor + 1) % len(nodes); !open[nodes[cursor]] {
					ask(nodes[cursor])
					break
				}
			}
		case a := <-ended:
			if a.err == nil {
				// Only the leader refuses a poll or pays a ticket, which is no reason to send it all later polls.
				if preferred == &r.leader || poll && a.response.StatusCode == http.StatusOK {
					preferred.Store(&a.node)
				}
				return a.response, nil
			}
			delete(open, a.node)
			if ctx.Err() == nil {
				cause = fmt.Sprintf("%s: %v", a.node, a.err)
			}
			// One hint per pause, or two nodes that point at each other would spin the caller.
			if a.hint != "" && followed == "" && !open[a.hint] {
				followed = a.hint
				ask(a.hint)
			} else {
				timer.Reset(min(max(time.Since(began)/20, pause), maxPause))
			}
		}
	}
}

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
	request, err := http.NewRequestWithContext(ctx, original.Method, "https://"+node+original.URL.Path, bytes.NewReader(body))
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
	if response.StatusCode >= statusCancelled && response.StatusCode != http.StatusNotImplemented {
		return attempt{node: node, err: errors.New(string(answer)), hint: response.Header.Get(LeaderHeader)}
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
