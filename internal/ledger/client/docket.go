package client

import (
	"net/http"

	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

// Dockets returns a client of each node's docket. Their connections are their own, so that no other call waits behind evidence.
func (c *Client) Dockets() (nodes []tombolav1connect.DocketServiceClient) {
	transport := c.transport.Clone()
	for _, address := range c.nodes {
		nodes = append(nodes, tombolav1connect.NewDocketServiceClient(&http.Client{Transport: transport}, "https://"+address, options()...))
	}
	return nodes
}
