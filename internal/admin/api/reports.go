package api

import (
	"context"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

var errNoOperators = money.Refuse(money.Denied, "a token for one account reaches no operator")

type usageQuery struct {
	Channel string    `query:"channel" maxLength:"64"`
	Account string    `query:"account" maxLength:"64"`
	From    time.Time `query:"from" doc:"The first hour."`
	To      time.Time `query:"to" doc:"The hour after the last."`
	Paged

	to *time.Time
}

// Resolve tells the year 1 from no time at all.
func (q *usageQuery) Resolve(ctx huma.Context) []error {
	if ctx.Query("to") != "" {
		q.to = &q.To
	}
	return nil
}

func (s *Server) routeReports() {
	route(s, call{"getHealth", "GET /v1/channels/{name}/health", ScopeRead, "Show a channel's input, waits, troubles and slow segments", 0},
		func(ctx context.Context, token Token, in *Named) (manage.Health, error) {
			health, err := s.admin.Health(ctx, s.gateways, token.Account, in.Name)
			if token.Account != "" {
				for i := range health.Incidents {
					health.Incidents[i].Runs = nil // A customer may also be an operator.
				}
			}
			return health, err
		})
	route(s, call{"getUsage", "GET /v1/usage", ScopeRead, "Show the time and the price of what was listed, by channel and hour", 0},
		func(ctx context.Context, token Token, in *usageQuery) (manage.Usage, error) {
			account, err := token.reach(in.Account)
			if err != nil {
				return manage.Usage{}, err
			}
			return s.admin.Usage(ctx, manage.UsageQuery{Account: account, Channel: in.Channel, From: in.From, To: in.to, Page: manage.Page(in.Paged)})
		})
	route(s, call{"listOperators", "GET /v1/operators", ScopeRead, "List operators by name, with what they have withdrawn", 0},
		func(ctx context.Context, token Token, in *Paged) (manage.Operators, error) {
			if token.Account != "" {
				return manage.Operators{}, errNoOperators
			}
			return s.admin.Operators(ctx, manage.Page(*in))
		})
	route(s, call{"getStatement", "GET /v1/operators/{name}/statement", ScopeRead, "Account for all of an operator's money", 0},
		func(ctx context.Context, token Token, in *Named) (manage.Statement, error) {
			if token.Account != "" {
				return manage.Statement{}, errNoOperators
			}
			return s.admin.Statement(ctx, in.Name)
		})
}
