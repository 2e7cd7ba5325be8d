package api

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/money"
)

type newToken struct {
	Name    name       `json:"name"`
	Scopes  []string   `json:"scopes" minItems:"1" enum:"read,channels,moderate,accounts,money,tokens" doc:"The calling token must have each of them."`
	Account name       `json:"account,omitempty" doc:"The only account that it reaches, which must exist. It can then have only read and channels."`
	Expires *time.Time `json:"expires,omitempty" nullable:"false" required:"false" doc:"It is refused from then on. It expires no later than the calling token."`
}

func (s *Server) routeTokens() {
	route(s, call{"createToken", "POST /v1/tokens", ScopeTokens, "Make a token, and show it once", http.StatusCreated}, s.createToken)
	route(s, call{"listTokens", "GET /v1/tokens", ScopeTokens, "List tokens, without their secrets", 0},
		func(context.Context, Token, *struct{}) (TokenList, error) { return s.config.Tokens.List() })
	routeDeletion(s, call{"revokeToken", "DELETE /v1/tokens/{name}", ScopeTokens, "Revoke a token, and all that descend from it", 0},
		func(_ context.Context, _ Token, in *Named) error {
			descendants, err := s.config.Tokens.Revoke(in.Name)
			if len(descendants) > 0 {
				slog.Info("revoked tokens with their maker", "maker", in.Name, "tokens", descendants)
			}
			return err
		})
}

func (s *Server) createToken(ctx context.Context, maker Token, in *body[newToken]) (Token, error) {
	token := Token{Name: string(in.Body.Name), Scopes: in.Body.Scopes, Account: string(in.Body.Account), Maker: maker.Name, makerID: maker.id}
	if maker.makers == maxMakers {
		return Token{}, money.Refuse(money.Full, "token %q ends a chain of %d tokens that made each other, which is the limit; use one that is nearer its start", maker.Name, maxMakers+1)
	}
	if at := in.Body.Expires; at != nil && at.IsZero() { // In a Token, that would mean never.
		return Token{}, money.Refuse(money.Invalid, "the token would have expired in the year 1; give a time in the future")
	} else if at != nil {
		token.Expires = *at
	}
	for _, scope := range token.Scopes {
		if !slices.Contains(maker.Scopes, scope) {
			return Token{}, money.Refuse(money.Denied, "token %q lacks the scope %s, so it cannot give it", maker.Name, scope)
		}
	}
	if token.Expires.IsZero() || !maker.Expires.IsZero() && token.Expires.After(maker.Expires) {
		token.Expires = maker.Expires
	}
	return s.config.Tokens.Grant(ctx, s.admin, token)
}
