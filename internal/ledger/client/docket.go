package client

import (
	"net/http"

	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/identity"
)

// Dockets returns a client of each node's docket. Their connections are their own, so that no other call waits behind evidence.
func (c *Client) Dockets() (nodes []tombolav1connect.DocketServiceClient) {
	transport := c.transport.Clone()
	for i := range c.network.Nodes() {
		nodes = append(nodes, tombolav1connect.NewDocketServiceClient(place{c.network, i, transport}, "https://ledger", options()...))
	}
	return nodes
}

// A place calls whichever node has it in the network file, so one that is replaced is followed by its successor.
type place struct {
	network   *identity.Network
	index     int
	transport http.RoundTripper
}

// Do implements connect.HTTPClient.
func (p place) Do(request *http.Request) (*http.Response, error) {
	nodes, request := p.network.Nodes(), request.Clone(request.Context())
	request.URL.Host = nodes[p.index%len(nodes)]
	return p.transport.RoundTrip(request)
}
