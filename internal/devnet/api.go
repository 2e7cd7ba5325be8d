package devnet

import (
	"github.com/tombola-live/tombola/internal/admin/api"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
)

// A ManifestAPI says where the HTTP API is. Its token has every scope, and is replaced at the next start.
type ManifestAPI struct {
	URL   string `json:"url"`
	Token string `json:"token"`
}

func openAPI(c *cluster.Cluster, address string) (*api.Server, ManifestAPI, error) {
	const tokenName = "dev"
	admin, err := identity.Load(c.AdminKey())
	if err != nil {
		return nil, ManifestAPI{}, err
	}
	tokens := api.Tokens(c.Tokens())
	// Revoking the last run's token would revoke those that it made.
	token, err := tokens.Rotate(tokenName)
	if err != nil {
		_, _ = tokens.Revoke(tokenName) // There is none, or it is damaged. If it stays, Create says so.
		token, err = tokens.Create(api.Token{Name: tokenName, Scopes: api.Scopes()})
	}
	if err != nil {
		return nil, ManifestAPI{}, err
	}
	server, err := api.Open(api.Config{Network: c.Network, Admin: admin, Tokens: tokens, AccountKey: c.AccountKey, Listen: address})
	if err != nil {
		return nil, ManifestAPI{}, err
	}
	return server, ManifestAPI{server.URL(), token.Secret}, nil
}
