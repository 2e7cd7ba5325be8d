// Package client calls the ledger's API on whichever node can answer.
package client

import (
	"cmp"
	"errors"
	"hash/maphash"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// LeaderHeader carries the leader's address in the answer of a node that does not lead.
const LeaderHeader = "Tombola-Leader"

// SilentHeader is set in every attempt of a call but the first. It names the nodes that have not answered the call, with spaces between.
// A node that knows of no other leader waits a moment for one, so that the caller need not ask again and again.
const SilentHeader = "Tombola-Silent"

// UnconfirmedHeader is set in the answer to a change that is made, but that too few gateways have confirmed. The client does not try again.
const UnconfirmedHeader = "Tombola-Unconfirmed"

// Unconfirmed reports whether a call got such an answer.
func Unconfirmed(err error) bool {
	answer, ok := errors.AsType[*connect.Error](err)
	return ok && answer.Meta().Get(UnconfirmedHeader) != ""
}

// A Client finds the leader, and retries each call until its context ends. A refusal comes
// back at once, as a connect error. It fills in an empty request_id, and is safe for concurrent use.
type Client struct {
	tombolav1connect.LedgerServiceClient
	tombolav1connect.PlaybackServiceClient
	Enrolment tombolav1connect.EnrolmentServiceClient
	Payouts   tombolav1connect.PayoutServiceClient
	// Cell finds the cell's leader. Reports is for that leader's calls of the money group.
	Cell    tombolav1connect.CellServiceClient
	Reports tombolav1connect.ReportServiceClient
	// History finds the money group's leader.
	History tombolav1connect.AudienceServiceClient
	// Standby and StandbyFunds are the same two for standby money.
	Standby      tombolav1connect.CellStandbyServiceClient
	StandbyFunds tombolav1connect.StandbyFundsServiceClient
	LostCells    tombolav1connect.LostCellServiceClient
	transport    *http.Transport
	// calls is the call link for a gateway, and transport for any other key.
	calls   http.RoundTripper
	network *identity.Network
	// caller is set for a key with a role.
	caller *transport.Caller
	id     *identity.Identity
	// cellNodes calls the nodes of this client's cell. It is the client itself until InCell.
	cellNodes               *Client
	cells                   *cellClients
	moneyRouter, cellRouter *router
	lastDate                *atomic.Pointer[heardDate]
}

// New makes a client that calls as id. It dials a node when it first needs it.
func New(network *identity.Network, id *identity.Identity) *Client {
	h2 := &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     id.ClientTLS(network.Key, network.NodeRole(), "h2"),
		TLSHandshakeTimeout: 5 * time.Second,
		Protocols:           new(http.Protocols),
		MaxConnsPerHost:     1,
		IdleConnTimeout:     30 * time.Second,
		HTTP2: &http.HTTP2Config{
			StrictMaxConcurrentRequests: true,
			// Longer than a round, so that a worker's polls are all that its connection carries.
			SendPingTimeout: 3 * time.Second,
			PingTimeout:     3 * time.Second,
		},
	}
	h2.Protocols.SetHTTP2(true)
	c := &Client{transport: h2, calls: h2, network: network, id: id, lastDate: new(atomic.Pointer[heardDate])}
	c.cellNodes, c.cells = c, &cellClients{byNumber: map[uint32]*Client{network.Cell(): c}}
	if id.Certificate != nil {
		c.caller = transport.NewCaller(id.ClientTLS(network.Key, network.NodeRole(), transport.Family(transport.CallProtocol).Names()...))
		// Gateways make most of the ledger's calls.
		if id.Certificate.Role == proof.RoleGateway {
			c.calls = c.caller
		}
	}
	// An order of its own spreads a fleet's polls over the nodes, also after a rolling restart.
	seed := maphash.MakeSeed()
	shuffled := func() []string {
		return slices.SortedFunc(slices.Values(network.Nodes()), func(a, b string) int { return cmp.Compare(maphash.String(seed, a), maphash.String(seed, b)) })
	}
	leader := newRouter(c.calls, shuffled)
	settings := options()
	// Nodes are written to work beside the last release. Staff and owners can ask for anything.
	if id.Certificate == nil || id.Certificate.Role == proof.RoleAdmin {
		settings = append(settings, connect.WithInterceptors(connect.UnaryInterceptorFunc(avoidOldNodes), hearDates(c.lastDate)))
	}
	c.LedgerServiceClient = tombolav1connect.NewLedgerServiceClient(leader, "https://ledger", settings...)
	c.PlaybackServiceClient = tombolav1connect.NewPlaybackServiceClient(leader, "https://ledger", settings...)
	c.Enrolment = tombolav1connect.NewEnrolmentServiceClient(leader, "https://ledger", settings...)
	c.Payouts = tombolav1connect.NewPayoutServiceClient(leader, "https://ledger", settings...)
	c.History = tombolav1connect.NewAudienceServiceClient(leader, "https://ledger", settings...)
	c.Reports = tombolav1connect.NewReportServiceClient(leader, "https://ledger", options()...)
	cellLeader := newRouter(c.calls, shuffled)
	c.moneyRouter, c.cellRouter = leader, cellLeader
	leader.cell, cellLeader.cell = network.Cell(), network.Cell()
	c.Cell = tombolav1connect.NewCellServiceClient(cellLeader, "https://ledger", options()...)
	c.Standby = tombolav1connect.NewCellStandbyServiceClient(cellLeader, "https://ledger", options()...)
	c.LostCells = tombolav1connect.NewLostCellServiceClient(leader, "https://ledger", options()...)
	c.StandbyFunds = tombolav1connect.NewStandbyFundsServiceClient(leader, "https://ledger", options()...)
	return c
}

// Node returns a client that makes one attempt, at the node with this host:port.
func (c *Client) Node(address string) tombolav1connect.LedgerServiceClient {
	return nodeAt(c.transport, address)
}

func nodeAt(via http.RoundTripper, address string) tombolav1connect.LedgerServiceClient {
	return tombolav1connect.NewLedgerServiceClient(&http.Client{Transport: via}, "https://"+address, options()...)
}

// Restored reports whether a call was refused because the ledger has been restored since the life that it named.
// Its caller must then forget all that it has learnt from the ledger.
func Restored(err error) bool { return connect.CodeOf(err) == connect.CodeAborted }

// Refused reports whether the ledger gave an answer that asking again would not change.
func Refused(err error) bool {
	return slices.Contains([]connect.Code{
		connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists, connect.CodePermissionDenied, connect.CodeFailedPrecondition,
	}, connect.CodeOf(err))
}

func options() []connect.ClientOption {
	return []connect.ClientOption{
		connect.WithAcceptCompression("gzip", nil, nil), // Keys, seeds and signatures do not shrink.
		connect.WithInterceptors(
			connect.UnaryInterceptorFunc(timeCall),
			connect.UnaryInterceptorFunc(fillRequestID), connect.UnaryInterceptorFunc(markTenant), connect.UnaryInterceptorFunc(fence), connect.UnaryInterceptorFunc(explainOutage),
		),
	}
}
