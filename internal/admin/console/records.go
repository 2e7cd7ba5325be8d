package console

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// This file asks the ledger for what the summary lacks, of one channel or operator.

// askTimeout is within the page's own, and outlasts a change's wait for a gateway that has just gone down.
const askTimeout = 9 * time.Second

// ask replies with the result of a call of the ledger, or with its cause.
func (c *Console) ask(w http.ResponseWriter, r *http.Request, call func(context.Context) (any, error)) {
	ctx, cancel := context.WithTimeout(r.Context(), askTimeout)
	defer cancel()
	result, err := call(ctx)
	switch answer, _ := errors.AsType[*connect.Error](err); {
	case err == nil:
		reply(w, result)
	case errors.As(err, new(*money.Refusal)):
		http.Error(w, err.Error(), http.StatusConflict)
	case client.Refused(err):
		http.Error(w, answer.Message(), http.StatusConflict)
	default:
		http.Error(w, describeFailure(err), http.StatusServiceUnavailable)
	}
}

// describeFailure leaves out what each silent node's socket said. The alerts name those nodes.
func describeFailure(err error) string {
	if outage, ok := errors.AsType[*client.Outage](err); ok {
		return outage.Who() + ", so try again"
	}
	return "no answer came, so try again: " + err.Error()
}

func (c *Console) serveSettings(w http.ResponseWriter, r *http.Request) {
	c.ask(w, r, func(ctx context.Context) (_ any, err error) {
		var page struct {
			Channel manage.Channel `json:"channel"`
			manage.Moderations
			MayResume bool `json:"may_resume"`
		}
		if page.Channel, err = c.ledger.Channel(ctx, "", r.PathValue("name")); err == nil {
			page.Moderations, err = c.ledger.Moderations(ctx, r.PathValue("name"))
			page.MayResume = page.Suspended
		}
		return page, err
	})
}

func (c *Console) serveBroadcasts(w http.ResponseWriter, r *http.Request) {
	c.ask(w, r, func(ctx context.Context) (any, error) {
		return c.ledger.Broadcasts(ctx, "", r.PathValue("name"), manage.Page{After: r.FormValue("after"), Limit: pageRows})
	})
}

func (c *Console) serveStatement(w http.ResponseWriter, r *http.Request) {
	c.ask(w, r, func(ctx context.Context) (any, error) { return c.ledger.Statement(ctx, r.PathValue("name")) })
}
