package client

import (
	"net/http"

	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

// Nodes returns the addresses that the network file now names.
func (c *Client) Nodes() []string { return c.network.Nodes() }

// Dockets returns a maker of clients of a node's docket. Their connections are their own, so that no other call waits behind evidence.
func (c *Client) Dockets() func(address string) tombolav1connect.DocketServiceClient {
	return (&Client{transport: c.transport.Clone()}).docket
}

func (c *Client) docket(address string) tombolav1connect.DocketServiceClient {
	return tombolav1connect.NewDocketServiceClient(&http.Client{Transport: c.transport}, "https://"+address, options()...)
}
