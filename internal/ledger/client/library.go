package client

import "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"

// Library returns a client of that service, which retries at one node after another. Keep it, since it remembers which answers.
func (c *Client) Library() tombolav1connect.LibraryServiceClient {
	return tombolav1connect.NewLibraryServiceClient(newRouter(c.transport, c.Nodes), "https://ledger", options()...)
}
