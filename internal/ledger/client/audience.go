package client

import (
	"net/http"

	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

// AudienceNode is Node, for viewers' counts and the history of broadcasts.
func (c *Client) AudienceNode(address string) tombolav1connect.AudienceServiceClient {
	return tombolav1connect.NewAudienceServiceClient(&http.Client{Transport: c.calls}, "https://"+address, options()...)
}

// MoneyNodes returns the addresses of the money group, whatever the client's cell.
func (c *Client) MoneyNodes() []string { return c.network.Nodes() }
