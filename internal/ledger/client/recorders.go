package client

import (
	"net/http"

	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

// Recorders returns a client of the recorders' service, which retries at one node after another. Keep it, since it remembers which answers.
func (c *Client) Recorders() tombolav1connect.RecorderServiceClient {
	return tombolav1connect.NewRecorderServiceClient(newRouter(c.transport, c.Nodes), "https://ledger", options()...)
}

// RecordersAt returns one that makes one attempt, at the node with this host:port.
func (c *Client) RecordersAt(address string) tombolav1connect.RecorderServiceClient {
	return tombolav1connect.NewRecorderServiceClient(&http.Client{Transport: c.transport}, "https://"+address, options()...)
}
