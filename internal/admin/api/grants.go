package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/money"
)

type newToken struct {
	Name    string   `json:"name" maxLength:"64"`
	Scopes  []string `json:"scopes" enum:"read,channels,moderate,accounts,tokens" doc:"The calling token must have each of them."`
	Account string   `json:"account,omitempty" maxLength:"64" doc:"The only account that it reaches. It can then have only read and channels."`
}

func (s *Server) routeTokens() {
	route(s, call{"createToken", "POST /v1/tokens", ScopeTokens, "Make a token, and show it once", http.StatusCreated},
		func(_ context.Context, token Token, in *body[newToken]) (Token, error) {
			for _, scope := range in.Body.Scopes {
				if !slices.Contains(token.Scopes, scope) {
					return Token{}, money.Refuse(money.Denied, "token %q lacks the scope %s, so it cannot give it", token.Name, scope)
				}
			}
			return s.config.Tokens.Create(in.Body.Name, in.Body.Account, in.Body.Scopes)
		})
	route(s, call{"listTokens", "GET /v1/tokens", ScopeTokens, "List tokens, without their secrets", 0},
		func(context.Context, Token, *struct{}) (TokenList, error) { return s.config.Tokens.List() })
	routeDeletion(s, call{"revokeToken", "DELETE /v1/tokens/{name}", ScopeTokens, "Revoke a token", 0},
		func(_ context.Context, _ Token, in *Named) error { return s.config.Tokens.Revoke(in.Name) })
}
